package connlimit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

type testConnection struct {
	t        *testing.T
	slot     *Slot
	pinCount int
	usedAt   time.Time
	isClosed bool
}

func (c *testConnection) Close() error {
	if idleTime := time.Since(c.usedAt); c.pinCount > 0 || idleTime < evictionGracePeriod {
		c.t.Errorf("evicted a connection with %d pins, %v after its last use", c.pinCount, idleTime)
	}
	if c.slot.Pin() == nil {
		c.t.Error("pinned an evicted connection")
	}
	c.isClosed = true
	return nil
}

func TestRandomOperationsKeepTheLimits(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const capacity = 8
		limiter, random := New(capacity), rand.New(rand.NewPCG(1, 2))
		var open []*testConnection
		refusalCount := 0
		for range 20_000 {
			if len(open) == 0 || random.IntN(4) == 0 {
				added := &testConnection{t: t}
				added.slot = limiter.Admit(added)
				added.usedAt, open = time.Now(), append(open, added)
			}
			switch chosen, operation := open[random.IntN(len(open))], random.IntN(10); {
			case chosen.isClosed, operation == 0:
				chosen.slot.Release()
				chosen.isClosed = true
			case operation < 5 && chosen.pinCount > 0:
				chosen.slot.Unpin()
				chosen.pinCount, chosen.usedAt = chosen.pinCount-1, time.Now()
			case chosen.slot.Pin() == nil:
				chosen.pinCount++
			default:
				refusalCount++
				pinned := slices.DeleteFunc(slices.Clone(open), func(c *testConnection) bool { return c.pinCount == 0 })
				if len(pinned) != limiter.GetMaxPinnedCount() {
					t.Fatalf("Pin failed with %d pinned connections", len(pinned))
				}
			}
			open = slices.DeleteFunc(open, func(c *testConnection) bool { return c.isClosed })
			if len(open) > capacity {
				t.Fatalf("%d connections are open, expected at most %d", len(open), capacity)
			}
		}
		if refusalCount == 0 || limiter.GetEvictionCount() == 0 {
			t.Errorf("got %d refusals and %d evictions, expected both", refusalCount, limiter.GetEvictionCount())
		}
	})
}
