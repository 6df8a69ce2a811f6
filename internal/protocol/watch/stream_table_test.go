package watch

import (
	"fmt"
	"slices"
	"testing"
)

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
	if len(table.subscribers) != 1 || !slices.Equal(table.subscribers[shared], []*stream{staying}) || len(table.prefixLengths) != 0 {
		t.Errorf("the table has %v and the prefix lengths %v, expected one subscriber of %q", table.subscribers, table.prefixLengths, shared.text)
	}
	if len(table.targetsByStream) != 1 {
		t.Errorf("the table lists the targets of %d streams, expected 1", len(table.targetsByStream))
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
	}
}
