package watch

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestPrefixLoadsKeepTheirSlotsWhileTheirScansWait(t *testing.T) {
	const slotCount = maxLoadingTargets / prefixTargetCount
	h := newHarness(4 << 20)
	h.isSlowClient, h.IsLoading = true, func(uint32) bool { return true }
	for client := range uint32(4 * slotCount) {
		h.startWatch(1+client, &wire.WatchRequest{Prefixes: []string{"{t}/"}})
	}
	for _, expected := range []uint64{slotCount, 2 * slotCount} {
		for range maxLoadDuration / tickInterval {
			h.tick()
		}
		if count := h.Process.Counters.WatchReloads; count != expected {
			t.Fatalf("after %v, %d watchers were told to load, expected %d", h.Process.Now, count, expected)
		}
	}
}
