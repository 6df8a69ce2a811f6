package watch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func (h *harness) startLiveQuery(client uint32, roots ...string) *wire.Failure {
	return h.startWatch(client, &wire.WatchRequest{Query: &wire.LiveQuery{Roots: roots}})
}

func (h *harness) publishVersion(key, value string, version uint64) {
	item := &wire.Item{Key: key, Content: []byte(value), Version: version}
	h.publisher.PublishChange(h.findShard(key), &wire.WatchChange{Item: item, Time: h.getTime()})
}

func TestEqualLiveQueriesShareTheirPages(t *testing.T) {
	h := newHarness(1 << 20)
	h.pageValue = "page"
	h.startLiveQuery(1, "{a}", "{b}")
	h.expectFrames(t, "1:{a}=page 1:{b}=page 1:consistent")
	usedBytes := h.CountQueryBytes()
	h.startLiveQuery(2, "{a}", "{b}")
	h.expectFrames(t, "2:{a}=page 2:{b}=page 2:consistent")
	if h.pageCount != 2 || h.CountQueryBytes() != usedBytes {
		t.Fatalf("two watchers use %d pages and %d bytes, expected 2 and %d", h.pageCount, h.CountQueryBytes(), usedBytes)
	}
	h.CloseClient(1)
	h.publishVersion("{b}", "edit", 2)
	h.expectFrames(t, "2:{b}=edit 2:consistent")
}

func TestLiveQueriesBeyondTheServersLimitAreRefused(t *testing.T) {
	const limitBytes = 1 << 20
	h := newHarness(limitBytes)
	h.pageValue = strings.Repeat("x", limitBytes/16)
	var failure *wire.Failure
	for client := uint32(1); client < 20 && failure == nil; client++ {
		if failure = h.startLiveQuery(client, fmt.Sprintf("{%d}", client)); failure == nil {
			h.expectFrames(t, fmt.Sprintf("%[1]d:{%[1]d}=xxxxxxxx %[1]d:consistent", client))
		}
	}
	if failure.GetCode() != wire.Code_CODE_OVERLOADED || h.CountQueryBytes() > limitBytes {
		t.Fatalf("the last query has the failure %v at %d bytes, expected an overload within %d", failure, h.CountQueryBytes(), limitBytes)
	}
	h.publishVersion("{1}", "edit", 2)
	h.expectFrames(t, "1:{1}=edit 1:consistent")
}

func TestLiveQueryOfABlockedClientDropsItsChangesAndLoadsAgain(t *testing.T) {
	const limitBytes = 1 << 20
	h := newHarness(limitBytes)
	h.isSlowClient = true
	h.startLiveQuery(1, "{a}")
	for version := range uint64(1000) {
		h.publishVersion("{a}", strings.Repeat("x", limitBytes/64), 2+version)
		if h.tick(); h.CountQueryBytes() > limitBytes {
			t.Fatalf("the query uses %d bytes, expected at most %d", h.CountQueryBytes(), limitBytes)
		}
	}
	position := h.frames[len(h.frames)-1].Position
	for range limitBytes >> 12 { // the last changes overflow the limit, whatever the backlog was
		h.publishVersion("{a}", strings.Repeat("x", limitBytes/64), 2000)
	}
	h.pageValue = "current"
	h.expectFrames(t, "")
	h.HandleRequest(1, &wire.WatchRequest{Id: 1, Position: position})
	h.expectFrames(t, "1:{a}=current 1:consistent")
}

// Each cut waits a round trip for a new member, so its result is over maxFrontierLag old when it is published.
// The longest of the round trips also exceed holdTimeout.
func TestLiveQueryWithSlowCutsKeepsSendingFrames(t *testing.T) {
	const duration, minFrameCount = 20 * time.Second, 4
	for delay := 250 * time.Millisecond; delay <= 600*time.Millisecond; delay += 50 * time.Millisecond {
		h := newHarness(16 << 20)
		h.linkDelay = delay
		h.startWatch(1, &wire.WatchRequest{Query: &wire.LiveQuery{Roots: []string{"{a}"}, Depth: 1}})
		for version := uint64(2); h.Process.Now < duration; version++ {
			h.publishVersion("{a}", encodeChildReference(fmt.Sprint("{a}/", version)), version)
			h.tick()
		}
		if len(h.frames) < minFrameCount {
			t.Errorf("got %d frames in %v with a link delay of %v, expected at least %d", len(h.frames), duration, delay, minFrameCount)
		}
	}
}

func encodeChildReference(key string) string {
	return string(wire.Encode(&wire.Content{Refs: []*wire.Ref{{Label: "child", Key: key}}}))
}

func TestLiveQueryWhoseMembersLoadForOverFourSecondsSendsFrames(t *testing.T) {
	const duration, minFrameCount = 5 * time.Minute, 4
	for _, loadTime := range []time.Duration{4100 * time.Millisecond, 6 * time.Second, 15 * time.Second} {
		h := newHarness(16 << 20)
		h.pageLoadTime, h.pageReadyAt = loadTime, map[string]time.Duration{}
		h.startWatch(1, &wire.WatchRequest{Query: &wire.LiveQuery{Roots: []string{"{a}"}, Depth: 1}})
		for version := uint64(2); h.Process.Now < duration; version++ {
			h.publishVersion("{a}", encodeChildReference(fmt.Sprint("{a}/", version)), version)
			for range 10 {
				h.tick()
			}
		}
		if len(h.frames) < minFrameCount {
			t.Errorf("got %d frames in %v with a load time of %v, expected at least %d", len(h.frames), duration, loadTime, minFrameCount)
		}
	}
}

// Every cut has a new member. The client sends a keepalive after each second without a frame.
func TestLiveQueryThatKeepsSendingFramesIsNotUnavailable(t *testing.T) {
	const duration, minFrameCount = time.Minute, 4
	checkKeepalives := func(t *testing.T, loadTime time.Duration) (violation error) {
		t.Helper()
		h := newHarness(16 << 20)
		h.pageLoadTime, h.pageReadyAt = loadTime, map[string]time.Duration{}
		h.startWatch(1, &wire.WatchRequest{Query: &wire.LiveQuery{Roots: []string{"{a}"}, Depth: 1}})
		var contactAt time.Duration
		for version := uint64(2); h.Process.Now < duration; version++ {
			frameCount := len(h.frames)
			h.publishVersion("{a}", encodeChildReference(fmt.Sprint("{a}/", version)), version)
			for range 10 {
				h.tick()
			}
			if len(h.frames) > frameCount {
				contactAt = h.Process.Now
			} else if h.Process.Now-contactAt >= time.Second {
				contactAt = h.Process.Now
				if failure := h.HandleRequest(1, &wire.WatchRequest{Id: 1}); failure != nil {
					violation = fmt.Errorf("the keepalive after frame %d has the failure %v, expected none", frameCount, failure)
				}
			}
		}
		frameCount := len(h.frames)
		h.frames = slices.DeleteFunc(h.frames, func(frame *wire.WatchFrame) bool { return !frame.Consistent })
		if len(h.frames) < minFrameCount {
			t.Fatalf("got %d consistent frames in %v, expected at least %d", len(h.frames), duration, minFrameCount)
		}
		if isReported := frameCount > len(h.frames); isReported != (loadTime > maxFrontierLag+stallTimeout) {
			t.Errorf("%d frames say that the watch is not current, with pages that take %v", frameCount-len(h.frames), loadTime)
		}
		return violation
	}
	for _, loadTime := range []time.Duration{time.Second, 4 * time.Second} {
		if err := checkKeepalives(t, loadTime); err != nil {
			t.Errorf("with pages that take %v: %v", loadTime, err)
		}
	}
}

func TestLiveQueryResumesSoonAfterItDropsAnUnreachableMember(t *testing.T) {
	const outageDuration, maxDelay = time.Minute, 5 * time.Second
	h := newHarness(16 << 20)
	h.Routes.HandleNotLeader(testServer, h.findShard("{b}"))
	h.startWatch(1, &wire.WatchRequest{Query: &wire.LiveQuery{Roots: []string{"{a}"}, Depth: 1}})
	h.expectFrames(t, "1:{a}= 1:consistent")
	h.frames = nil
	for h.publishVersion("{a}", encodeChildReference("{b}"), 2); h.Process.Now < outageDuration; {
		h.tick()
	}
	if len(h.frames) > 0 {
		t.Fatalf("got the frames %v, expected none while a member has no leader", h.frames)
	}
	for h.publishVersion("{a}", "", 3); h.Process.Now < outageDuration+maxDelay; {
		h.tick()
	}
	if len(h.frames) == 0 {
		t.Errorf("got no frame within %v of the member's removal", maxDelay)
	}
}

func TestFrameOfALiveQueryHasTheHighestCommitTime(t *testing.T) {
	const commitTime = 1000
	h := newHarness(1 << 20)
	h.Process.CommitClock.ObserveCommit(commitTime)
	h.startLiveQuery(1, "{a}")
	h.expectFrames(t, "1:{a}= 1:consistent")
	if actual := h.frames[0].HighestCommitTime; actual != commitTime {
		t.Errorf("got the commit time %d, expected %d", actual, commitTime)
	}
}
