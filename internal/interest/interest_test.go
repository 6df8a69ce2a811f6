package interest

import (
	"slices"
	"testing"
)

func TestWriterKeepsItsSubscriptionAndOthersAreNotifiedOnce(t *testing.T) {
	var notified []uint32
	table := NewTable(10, func(subscriber uint32, _, _ uint64) { notified = append(notified, subscriber) })
	table.Subscribe(1, 42, 5)
	table.Subscribe(1, 42, 5)
	table.Subscribe(2, 42, 6)
	table.Invalidate(42, 6)
	table.Invalidate(42, 6)
	table.Invalidate(42, 7)
	if !slices.Equal(notified, []uint32{1, 2}) {
		t.Fatalf("notified %v, expected [1 2]", notified)
	}
}

func TestFullTableInvalidatesWhatItEvicts(t *testing.T) {
	isNotified := map[uint64]bool{}
	table := NewTable(8, func(_ uint32, hash, _ uint64) { isNotified[hash] = true })
	for hash := range uint64(100) {
		table.Subscribe(1, hash, 1)
	}
	if len(table.subscriptions) != 8 || len(table.heads)+len(isNotified) != 100 {
		t.Fatalf("%d slots, %d keys kept and %d invalidated; expected 8 slots and 100 keys", len(table.subscriptions), len(table.heads), len(isNotified))
	}
}
