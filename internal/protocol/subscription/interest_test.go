package subscription

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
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
	if table.copies.Len() != 8 || table.copies.Len()+len(isNotified) != 100 {
		t.Fatalf("%d keys kept and %d invalidated; expected 8 and 92", table.copies.Len(), len(isNotified))
	}
}

func TestTableAgreesWithMapWhenHashesCollide(t *testing.T) {
	compareWithMap(t, 5, 16)
}

func TestTableAgreesWithMapWhenSubscribersOverflow(t *testing.T) {
	compareWithMap(t, 4*maxSlotsPerHash, 2)
}

// compareWithMap uses three hashes for each of the highPartCount values of their upper halves.
func compareWithMap(t *testing.T, subscriberLimit uint32, highPartCount uint64) {
	type pair struct {
		hash       uint64
		subscriber uint32
	}
	random, expected := rand.New(rand.NewPCG(1, 2)), map[pair]uint64{}
	table := NewTable(1000, func(subscriber uint32, hash, version uint64) {
		if cached, found := expected[pair{hash, subscriber}]; !found || cached >= version {
			t.Fatalf("subscriber %d was notified of version %d of %x without an older copy", subscriber, version, hash)
		}
		delete(expected, pair{hash, subscriber})
	})
	for range 50_000 {
		hash, version := (random.Uint64N(highPartCount)-8)<<32|random.Uint64N(3), random.Uint64N(10)
		if subscriber := random.Uint32N(subscriberLimit); subscriber != 0 {
			table.Subscribe(subscriber, hash, version)
			expected[pair{hash, subscriber}] = max(expected[pair{hash, subscriber}], version)
			continue
		}
		table.Invalidate(hash, version)
		for key, cached := range expected {
			if key.hash == hash && cached < version || table.count != len(expected) {
				t.Fatalf("%v at version %d survived version %d, or %d subscriptions are not %d", key, cached, version, table.count, len(expected))
			}
		}
	}
}

func TestSubscribersOfOneKeyShareABoundedNumberOfSlots(t *testing.T) {
	const capacity = 5000
	notifiedCount := 0
	table := NewTable(capacity, func(uint32, uint64, uint64) { notifiedCount++ })
	for subscriber := range uint32(capacity) {
		table.Subscribe(1+subscriber, 42, 1)
	}
	if count := table.copies.Len(); count > maxSlotsPerHash+1 {
		t.Errorf("%d subscribers of one key use %d slots, expected at most %d", capacity, count, maxSlotsPerHash+1)
	}
	if table.Subscribe(1, 43, 1); notifiedCount != capacity || table.count != 1 {
		t.Errorf("an eviction notified %d subscribers and left %d, expected %d and 1", notifiedCount, table.count, capacity)
	}
}

func TestSweepRemovesOnlyClosedSubscribersInBoundedSteps(t *testing.T) {
	const subscriberCount, openSubscriber = 100, 50
	for _, keyCount := range []uint64{100, 1000} {
		notifiedCount := uint64(0)
		table := NewTable(1<<20, func(uint32, uint64, uint64) { notifiedCount++ })
		for subscriber := range uint32(subscriberCount) {
			for hash := range keyCount {
				table.Subscribe(1+subscriber, hash, 0)
			}
		}
		table.RequestSweep()
		for table.isSweepRequested || table.sweepIndex > 0 {
			callCount := 0
			table.Sweep(func(subscriber uint32) bool {
				callCount++
				return subscriber != openSubscriber
			})
			if callCount > sweepStepCount+subscriberCount {
				t.Fatalf("one sweep inspected %d subscriptions, expected about %d", callCount, sweepStepCount)
			}
		}
		for hash := range keyCount {
			table.Invalidate(hash, 1)
		}
		if notifiedCount != keyCount || table.count+table.copies.Len()+len(table.overflows) != 0 {
			t.Errorf("%d subscriptions were notified and %d remain, expected %d and 0", notifiedCount, table.count, keyCount)
		}
	}
}

func TestQueueKeepsOrderAcrossFlushes(t *testing.T) {
	var notified, expected []uint64
	queue := NewQueue(1000, func(_ uint32, hash, _ uint64) { notified = append(notified, hash) })
	for hash := range uint64(3 * prefetch.Window) {
		queue.Invalidate(hash, 2) // precedes the subscription, so it notifies nobody
		queue.Subscribe(1, hash, 1)
		if hash%2 == 0 {
			queue.Invalidate(hash, 2)
			expected = append(expected, hash)
		}
	}
	if queue.Flush(); !slices.Equal(notified, expected) {
		t.Fatalf("notified %v, expected %v", notified, expected)
	}
}
