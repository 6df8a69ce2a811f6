package commitcost

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The proportions and sizes are those of `qgraph bench regional`.
const (
	trucksPerDepot    = 12
	shipmentsPerTruck = 8
	valueBytes        = 200
	positionBatchSize = 1000
)

type object struct {
	key     string
	content []byte // an encoded wire.Content
	group   uint64
	shard   uint32
	version uint64 // of the last read
	isInUse bool
}

// editValue changes 16 bytes of the value, as a reassignment changes a number and a time.
func (o *object) editValue(bits uint64) {
	const offset, digits = 24, "0123456789abcdef"
	for index := range 16 {
		o.content[offset+index] = digits[bits>>(4*index)&15]
	}
}

// fleet has the objects of each depot in one range of each slice.
type fleet struct {
	depots, trucks, shipments []*object
	random                    *rand.Rand
}

func findGroupShard(group uint64) uint32 { return keyspace.FindGroupShard(group, shardCount) }

// createFleet stores all objects. With hasGroups, those of a depot share a shard.
func createFleet(c *cluster, depotCount int, hasGroups bool) *fleet {
	f := &fleet{random: rand.New(rand.NewPCG(1, 2))}
	var group uint64
	var unstored []*object
	addObject := func(list *[]*object, kind, referentKind string, firstReferent, referentCount int) {
		content := &wire.Content{Value: bytes.Repeat([]byte{'x'}, valueBytes)}
		for index := range referentCount {
			content.Refs = append(content.Refs, &wire.Ref{Label: referentKind, Key: formatKey(referentKind, firstReferent+index)})
		}
		key := formatKey(kind, len(*list))
		o := &object{key: key, content: wire.Encode(content), group: group, shard: keyspace.FindShard(key, shardCount)}
		*list, unstored = append(*list, o), append(unstored, o)
	}
	for depot := range depotCount {
		if hasGroups {
			group = keyspace.HashGroup(formatKey("depot", depot))
		}
		addObject(&f.depots, "depot", "truck", len(f.trucks), trucksPerDepot)
		for range trucksPerDepot {
			addObject(&f.trucks, "truck", "shipment", len(f.shipments), shipmentsPerTruck)
			for range shipmentsPerTruck {
				addObject(&f.shipments, "shipment", "truck", len(f.trucks)-1, 1)
			}
		}
	}
	// A commit creates objects of one shard, or those of one depot if that shard only has their forwarding records.
	const maxCreatedCount = 1 + trucksPerDepot*(1+shipmentsPerTruck)
	var batches [][]*object
	if hasGroups {
		batches = slices.Collect(slices.Chunk(unstored, maxCreatedCount))
	} else {
		byShard := make([][]*object, shardCount)
		for _, o := range unstored {
			byShard[o.shard] = append(byShard[o.shard], o)
		}
		batches = slices.DeleteFunc(byShard, func(objects []*object) bool { return len(objects) == 0 })
	}
	const concurrency = 8
	newClient(c, concurrency, func(t *transaction) bool {
		if len(batches) == 0 {
			return false
		}
		t.objects, t.isCreation, batches = batches[0], true, batches[1:]
		return true
	}).runCommits(len(batches))
	return f
}

func formatKey(kind string, index int) string { return fmt.Sprintf("bench/%s/%d", kind, index) }

// chooseReassignment reads two trucks and their depot, and then a shipment of the first truck.
func (f *fleet) chooseReassignment(t *transaction) bool {
	depot := f.random.IntN(len(f.depots))
	for f.depots[depot].isInUse {
		depot = f.random.IntN(len(f.depots))
	}
	f.depots[depot].isInUse = true
	oldTruck := f.random.IntN(trucksPerDepot)
	newTruck := (oldTruck + 1 + f.random.IntN(trucksPerDepot-1)) % trucksPerDepot
	oldTruck, newTruck = depot*trucksPerDepot+oldTruck, depot*trucksPerDepot+newTruck
	shipment := oldTruck*shipmentsPerTruck + f.random.IntN(shipmentsPerTruck)
	t.objects = append(t.objects[:0], f.trucks[oldTruck], f.trucks[newTruck], f.depots[depot], f.shipments[shipment])
	t.readEnds = append(t.readEnds[:0], 3, 4)
	return true
}

// choosePositionBatch writes positionBatchSize shipments without reading them.
func (f *fleet) choosePositionBatch(t *transaction) bool {
	for t.objects = t.objects[:0]; len(t.objects) < positionBatchSize; {
		if o := f.shipments[f.random.IntN(len(f.shipments))]; !o.isInUse {
			o.isInUse, t.objects = true, append(t.objects, o)
		}
	}
	return true
}
