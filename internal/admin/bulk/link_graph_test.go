package bulk

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

type testLink struct{ referrer, label, referent string }

// findAnchors returns the hash of the anchor of each key that is in a component.
func findAnchors(t *testing.T, links []testLink) map[string]uint64 {
	t.Helper()
	var graph linkGraph
	defer graph.arrays.close()
	for _, l := range links {
		graph.countReferrer()
		graph.countLink(l.label)
	}
	if err := graph.allocate(); err != nil {
		t.Fatal(err)
	}
	for _, l := range links {
		graph.addLink(l.referrer, l.label, l.referent)
	}
	graph.findComponents(1024)
	anchors := map[string]uint64{}
	for _, l := range links {
		for _, key := range []string{l.referrer, l.referent} {
			if _, anchor := graph.findMember(key); anchor != nil {
				anchors[key] = anchor.keyHash
			}
		}
	}
	return anchors
}

func TestLinkGraphFindsDepotsInAnyOrder(t *testing.T) {
	const depotCount, truckCount, shipmentCount = 40, 400, 3200
	random := rand.New(rand.NewPCG(1, 2))
	for _, kinds := range []string{"up", "down", "up down", "up tariff", "up tariff unlabelled", "up customer", "up down customer rareCustomer"} {
		var links []testLink
		addLink := func(kind, referrer, label, referent string) {
			if strings.Contains(kinds, "unlabelled") {
				label = ""
			}
			if slices.Contains(strings.Fields(kinds), kind) {
				links = append(links, testLink{referrer, label, referent})
			}
		}
		depots := map[string]int{}
		for index := range shipmentCount {
			shipment, truck, depot := fmt.Sprint("shipment/", index), fmt.Sprint("truck/", index%truckCount), fmt.Sprint("depot/", index%depotCount)
			depots[shipment], depots[truck], depots[depot] = index%depotCount, index%depotCount, index%depotCount
			if index < truckCount {
				addLink("up", truck, "depot", depot)
				addLink("down", depot, "trucks", truck)
			}
			addLink("up", shipment, "truck", truck)
			addLink("down", truck, "shipments", shipment)
			addLink("tariff", shipment, "tariff", fmt.Sprint("tariff/", random.IntN(3)))
			addLink("customer", shipment, "customer", fmt.Sprint("customer/", random.IntN(shipmentCount/20)))
			addLink("rareCustomer", shipment, "recipient", fmt.Sprint("recipient/", random.IntN(shipmentCount/3)))
		}
		anchors := findAnchors(t, links)
		for key, depot := range depots {
			if expected := anchors[fmt.Sprint("depot/", depot)]; anchors[key] != expected || expected == 0 {
				t.Fatalf("%s: %s has the anchor %x, expected that of its depot, %x", kinds, key, anchors[key], expected)
			}
		}
		if count := len(slices.Compact(slices.Sorted(maps.Values(anchors)))); count != depotCount {
			t.Errorf("%s: %d components, expected %d", kinds, count, depotCount)
		}
		random.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
		if !maps.Equal(findAnchors(t, links), anchors) {
			t.Errorf("%s: the anchors depend on the order of the links", kinds)
		}
	}
}

func TestLinkGraphAnchorsAComponentAtItsOnlySource(t *testing.T) {
	for _, c := range []struct {
		name           string
		extraLinks     []testLink
		expectedAnchor string
	}{
		{"one source", nil, "depot"},
		{"two sources", []testLink{{"driver", "trucks", "truck"}}, "truck"},
		{"an object that is only referred to", []testLink{{"depot", "region", "region"}}, "region"},
	} {
		links := append(c.extraLinks, testLink{"depot", "trucks", "truck"}, testLink{"truck", "shipments", "shipment"}, testLink{"shipment", "truck", "truck"})
		for index := range 8 * minComponentCount {
			links = append(links, testLink{fmt.Sprint("order/", index), "item", fmt.Sprint("item/", index)})
		}
		if anchor := findAnchors(t, links)["shipment"]; anchor != keyspace.HashKey(c.expectedAnchor) {
			t.Errorf("with %s the anchor is %x, expected that of %s", c.name, anchor, c.expectedAnchor)
		}
	}
}

func TestLinkGraphJoinsNothingWithoutLocality(t *testing.T) {
	const objectCount = 3000
	random := rand.New(rand.NewPCG(1, 2))
	var friendships, chain, tariffs []testLink
	for index := range objectCount {
		key := fmt.Sprint("object/", index)
		for range 3 {
			friendships = append(friendships, testLink{key, "friend", fmt.Sprint("object/", random.IntN(objectCount))})
		}
		chain = append(chain, testLink{key, "next", fmt.Sprint("object/", index+1)})
		tariffs = append(tariffs, testLink{key, "tariff", fmt.Sprint("tariff/", index%10)})
	}
	for _, links := range [][]testLink{friendships, chain, tariffs} {
		if anchors := findAnchors(t, links); len(anchors) > 0 {
			t.Errorf("the label %q joins %d objects, expected none", links[0].label, len(anchors))
		}
	}
}
