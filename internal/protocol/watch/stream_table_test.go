package watch

import (
	"fmt"
	"slices"
	"testing"
)

func (x *streamTable) listMatches(key string) (streams []*stream) {
	x.visitMatches(key, func(s *stream) { streams = append(streams, s) })
	return streams
}

func TestRemovalOfAStreamKeepsTheOtherStreamsTargets(t *testing.T) {
	var table streamTable
	leaving, staying := &stream{}, &stream{}
	shared, prefix, removed := target{text: "shared"}, target{"{tag}/", true}, target{text: "removed"}
	for _, subscribed := range []target{shared, prefix, removed} {
		table.add(subscribed, leaving)
	}
	table.add(shared, staying)
	table.remove(removed, leaving)
	table.removeStream(leaving)
	for _, expectedCount := range []int{1, 1, 0} {
		if !slices.Equal(table.listMatches(shared.text), []*stream{staying}) || table.listMatches("{tag}/key") != nil {
			t.Fatalf("the table has %v, expected one subscriber of %q", table.byStream, shared.text)
		}
		if count := table.purgeTargets(1); count != expectedCount {
			t.Fatalf("%d targets were purged, expected %d", count, expectedCount)
		}
	}
	if table.remove(shared, staying); !table.isEmpty() || len(table.table.prefixLengths)+len(table.removed) != 0 || len(table.byStream) != 1 {
		t.Errorf("the table has %+v, expected one stream without targets", table)
	}
}

func TestPurgeKeepsTheTargetsOfAStreamThatHasReturned(t *testing.T) {
	var table streamTable
	s, subscribed := &stream{}, target{text: "key"}
	table.add(subscribed, s)
	table.removeStream(s)
	table.add(subscribed, s)
	if table.purgeTargets(10); !slices.Equal(table.listMatches(subscribed.text), []*stream{s}) {
		t.Errorf("%q has the subscribers %v, expected one", subscribed.text, table.listMatches(subscribed.text))
	}
}

// A shard has about 3,000 watched keys at the peak.
func BenchmarkBriefSubscriptionToABusyShard(b *testing.B) {
	var table streamTable
	for index := range 3000 {
		table.add(target{text: fmt.Sprint("shipment/", index)}, &stream{})
	}
	for visitor := new(stream); b.Loop(); {
		table.add(target{text: "moved"}, visitor)
		table.removeStream(visitor)
		table.purgeTargets(1)
	}
}
