package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

const (
	slowLinkKeyCount, slowLinkValueBytes = 500, 1000
	slowLinkBytesPerTick                 = slowLinkKeyCount * slowLinkValueBytes / int(time.Second/tickInterval) // all objects in 1 s
)

// download is a frame, or the objects of the reload that a frame has requested.
type download struct {
	frame          *wire.WatchFrame
	isReload       bool
	remainingBytes int
}

// slowLinkClient is the client of watch 1. It receives slowLinkBytesPerTick, in order, and reports each frame at once.
type slowLinkClient struct {
	downloads            []download
	report               wire.WatchRequest
	consistentFrameCount int
}

func (c *slowLinkClient) receiveFrames(h *harness) {
	for _, frame := range h.frames {
		c.downloads = append(c.downloads, download{frame: frame, remainingBytes: frame.SizeVT()})
	}
	h.frames = nil
	for availableBytes := slowLinkBytesPerTick; len(c.downloads) > 0; c.downloads = c.downloads[1:] {
		next := &c.downloads[0]
		if next.remainingBytes > availableBytes {
			next.remainingBytes -= availableBytes
			return
		}
		availableBytes -= next.remainingBytes
		switch frame := next.frame; {
		case next.isReload:
			c.report.LoadedPosition = frame.Position
		case len(frame.ReloadShards) > 0:
			c.downloads = append(c.downloads, download{frame, true, slowLinkKeyCount * slowLinkValueBytes})
		case frame.Consistent:
			c.consistentFrameCount++
		}
		c.report.Id, c.report.Position = 1, max(c.report.Position, next.frame.Position)
		h.HandleRequest(1, &c.report)
	}
}

func TestWatchOnALinkSlowerThanItsChangesGetsConsistentFrames(t *testing.T) {
	const period = 30 * time.Second
	checkFrames := func(writesPerTick int) error {
		h, c := newHarness(1<<30), new(slowLinkClient)
		keys, value := listTaggedKeys("watched", slowLinkKeyCount), strings.Repeat("x", slowLinkValueBytes)
		h.isSlowClient = true
		h.startWatch(1, &wire.WatchRequest{Keys: keys})
		writeCount := 0
		for range 2 { // only the second period counts
			c.consistentFrameCount = 0
			for range period / tickInterval {
				for range writesPerTick {
					h.publishNow(keys[writeCount%len(keys)], value)
					writeCount++
				}
				h.tick()
				c.receiveFrames(h)
			}
		}
		if c.consistentFrameCount == 0 {
			return fmt.Errorf("with %d writes per tick, no consistent frame arrived in %v; the watch has reloaded %d times",
				writesPerTick, period, h.Process.Counters.WatchReloads)
		}
		return nil
	}
	if err := checkFrames(3); err != nil {
		t.Fatalf("the control failed: %v", err)
	}
	if err := checkFrames(15); err != nil {
		t.Error(err)
	}
}

// The response to a transaction of the same client waits behind the frames that are on the link. One that has all
// objects takes 1 s. In the control, the changes need 60% of the link.
func TestFramesDelayOtherResponsesOnASlowLinkByAtMostOneReload(t *testing.T) {
	const period, maxDelay = 10 * time.Second, time.Second
	checkDelay := func(writesPerTick int) error {
		h, c := newHarness(1<<30), new(slowLinkClient)
		keys, value := listTaggedKeys("watched", slowLinkKeyCount), strings.Repeat("x", slowLinkValueBytes)
		h.isSlowClient = true
		h.startWatch(1, &wire.WatchRequest{Keys: keys})
		for tick := range int(2 * period / tickInterval) {
			for index := range writesPerTick {
				h.publishNow(keys[(tick*writesPerTick+index)%len(keys)], value)
			}
			h.tick()
			c.receiveFrames(h)
			queuedBytes := 0
			for _, queued := range c.downloads {
				queuedBytes += queued.remainingBytes
			}
			delay := time.Duration(queuedBytes/slowLinkBytesPerTick) * tickInterval
			if tick > int(period/tickInterval) && delay > maxDelay {
				return fmt.Errorf("with %d writes per tick a response would wait %v, expected at most %v", writesPerTick, delay, maxDelay)
			}
		}
		return nil
	}
	if err := checkDelay(3); err != nil {
		t.Fatalf("the control failed: %v", err)
	}
	knownbug.ExpectFailure(t, checkDelay(30))
}

// Key a changes before and after b. Its first change is omitted, and then a lock moves the frontier back between the two.
func TestNoSnapshotAmongTheChangesThatACompactionHasOmitted(t *testing.T) {
	h := startWatches(t)
	w, firstTime := h.clients[1][1], h.getTime()
	h.CloseWatch(2, 2)
	w.position += wire.WatchWindow
	h.publish("a", "first", firstTime, 0)
	h.publish("b", "second", firstTime+1, 0)
	h.publish("a", "third", firstTime+3, 0)
	h.expectFrames(t, "")
	h.compactBacklog(w)
	h.locks = map[string]uint64{"b": firstTime + 2}
	h.expectFrames(t, "")
	h.HandleRequest(1, &wire.WatchRequest{Id: 1, Position: w.position})
	h.expectFrames(t, "1:b=second")
	h.locks = nil
	h.expectFrames(t, "1:a=third 1:consistent")
	if h.backlogBytes != 0 {
		t.Errorf("the backlogs have %d bytes, expected none", h.backlogBytes)
	}
}
