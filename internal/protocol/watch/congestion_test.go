package watch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestWatchesOfACongestedClientWaitAndThenResume(t *testing.T) {
	h, isCongested := startWatches(t), true
	h.IsCongested = func(client uint32) bool { return isCongested && client != 2 }
	h.pageValue = "page"
	h.startLiveQuery(3, "{q}")
	h.publishNow("b", "edit")
	h.expectFrames(t, "2:b=edit 2:consistent")
	isCongested = false
	h.expectFrames(t, "3:{q}=page 3:consistent 1:b=edit 1:consistent")
}

func TestSlowClientGetsEachItemOfAnUnchangedResultOnce(t *testing.T) {
	h := newHarness(64 << 20)
	h.isSlowClient, h.pageValue = true, strings.Repeat("x", 600<<10)
	roots := []string{"{a}", "{b}", "{c}", "{d}"}
	h.startLiveQuery(1, roots...)
	for range roots {
		for range 2 * time.Minute / tickInterval {
			h.tick()
		}
		h.HandleRequest(1, &wire.WatchRequest{Id: 1, Position: h.frames[len(h.frames)-1].Position})
	}
	if h.sentItemCount != len(roots) || !h.frames[len(h.frames)-1].Consistent {
		t.Errorf("%d items were sent, expected a complete result of %d", h.sentItemCount, len(roots))
	}
}

// The result has six windows, and one member changes while each is being downloaded.
func TestSlowClientGetsAChangingResult(t *testing.T) {
	checkResult := func(downloadTime time.Duration) error {
		h := newHarness(64 << 20)
		h.isSlowClient, h.pageValue = true, strings.Repeat("x", 600<<10)
		roots := strings.Fields("{a} {b} {c} {d} {e} {f} {g} {h} {i} {j} {k} {l}")
		h.startLiveQuery(1, roots...)
		for version := range uint64(len(roots)) {
			h.publishVersion(roots[0], h.pageValue, 2+version)
			for range downloadTime / tickInterval {
				h.tick()
			}
			if slices.ContainsFunc(h.frames, (*wire.WatchFrame).GetConsistent) {
				return nil
			}
			h.HandleRequest(1, &wire.WatchRequest{Id: 1, Position: h.frames[len(h.frames)-1].Position})
		}
		return fmt.Errorf("with %v per window, %d items were sent without a complete result of %d", downloadTime, h.sentItemCount, len(roots))
	}
	if err := checkResult(updateTimeout / 2); err != nil {
		t.Fatalf("the control failed: %v", err)
	}
	knownbug.ExpectFailure(t, checkResult(2*updateTimeout))
}
