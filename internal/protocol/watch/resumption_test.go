package watch

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestNewLeaderCausesNoFrameUnlessAnObjectHasChanged(t *testing.T) {
	h := startWatches(t)
	h.publishNow("a", "1")
	h.publishNow("{t}/1", "1")
	h.expectFrames(t, "1:a=1 1:consistent 2:{t}/1=1 2:consistent")
	for _, key := range []string{"a", "b", "{t}"} {
		h.changeLeader(key)
	}
	h.expectFrames(t, "")
}

func TestNewLeaderReloadsOnlyChangedKeys(t *testing.T) {
	h := startWatches(t)
	for _, key := range []string{"{t}/deleted", "{t}/edited", "{t}/kept"} {
		h.publishNow(key, "1")
	}
	h.expectFrames(t, "2:{t}/deleted=1 2:{t}/edited=1 2:{t}/kept=1 2:consistent")
	h.versions["a"], h.versions["{t}/created"], h.versions["{t}/edited"] = 5, 5, 5
	delete(h.versions, "{t}/deleted")
	for _, key := range []string{"a", "b", "{t}"} {
		h.changeLeader(key)
	}
	h.expectFrames(t, "2:reload[{t}/created {t}/deleted {t}/edited] 1:reload[a] 2:consistent 1:consistent")
}

// Key a is absent before and after the gap, but may have existed at the time of b's change.
func TestNoSnapshotWithinAGap(t *testing.T) {
	h := startWatches(t)
	changeTime := h.getTime()
	h.changeLeader("a")
	h.publish("b", "1", changeTime, 0)
	h.locks = map[string]uint64{"a": changeTime + 1}
	h.expectFrames(t, "2:b=1 2:consistent 1:b=1")
	h.locks = nil
	h.expectFrames(t, "1:consistent")
}

// The client's read may have seen a version that no leader has pushed.
func TestGapDuringALoadRepeatsIt(t *testing.T) {
	h := newHarness(4 << 20)
	h.isUnconfirmed = true
	h.startWatch(1, &wire.WatchRequest{Keys: []string{"a", "b"}})
	h.expectFrames(t, "1:reload(2)")
	h.isUnconfirmed = false
	h.changeLeader("a")
	h.expectFrames(t, "1:reload(1) 1:consistent")
}

func TestReopenedWatchLoadsOnlyWhatDiffers(t *testing.T) {
	h := newHarness(4 << 20)
	h.versions = map[string]uint64{"kept": 1, "edited": 2, "created": 1, "{t}/kept": 1, "{t}/edited": 2, "{t}/created": 1}
	held := &wire.HeldObjects{
		Keys: []string{"{t}/kept", "{t}/edited", "{t}/deleted", "kept", "edited", "deleted", "{u}/unwatched"}, Versions: []uint64{1, 1, 1, 1, 1, 1, 1},
	}
	h.startWatch(1, &wire.WatchRequest{Keys: []string{"absent", "created", "deleted", "edited", "kept"}, Prefixes: []string{"{t}/"}, Held: held})
	h.expectFrames(t, "1:reload[created deleted edited {t}/created {t}/deleted {t}/edited] 1:consistent")
	h.startWatch(2, &wire.WatchRequest{Keys: []string{"absent", "kept"}, Prefixes: []string{"{t}/k"}, Held: held})
	h.expectFrames(t, "2:consistent")
	h.CloseClient(1)
	if h.CloseClient(2); h.versionBytes != 0 || len(h.listings) != 0 {
		t.Errorf("%d listings and %d bytes of versions remain", len(h.listings), h.versionBytes)
	}
}

func TestPrefixPastTheMemoryForVersionsIsLoadedAgain(t *testing.T) {
	const limitBytes = 4 << 10
	h := newHarness(limitBytes)
	for i := range limitBytes / versionOverheadBytes {
		h.versions[fmt.Sprint("{t}/", i)] = 1
	}
	h.startWatch(1, &wire.WatchRequest{Prefixes: []string{"{t}/"}, Held: &wire.HeldObjects{}})
	h.expectFrames(t, "1:reload(1) 1:consistent")
	h.changeLeader("{t}")
	if h.expectFrames(t, "1:reload(1) 1:consistent"); h.versionBytes != 0 {
		t.Errorf("the versions have %d bytes, expected 0", h.versionBytes)
	}
}

// A prefix still needs the changes of a key that awaits its answer.
func TestPrefixGetsTheChangesOfANewlyWatchedKey(t *testing.T) {
	h := startWatches(t)
	h.startWatch(3, &wire.WatchRequest{Keys: []string{"{t}/1"}})
	h.publishNow("{t}/1", "1")
	h.expectFrames(t, "3:reload(1) 2:{t}/1=1 2:consistent 3:consistent")
}

// An unsent change from before the gap would override the newer version that the client reads.
func TestReloadDropsTheBacklogOfItsObjects(t *testing.T) {
	h := startWatches(t)
	h.locks = map[string]uint64{"a": h.getTime()}
	h.publishNow("a", "old")
	h.expectFrames(t, "")
	h.versions["a"]++
	h.locks = nil
	h.changeLeader("a")
	h.expectFrames(t, "1:reload[a] 1:consistent")

	h = newHarness(4 << 20)
	h.isUnconfirmed = true
	h.startWatch(1, &wire.WatchRequest{Keys: []string{"a", "b"}})
	h.expectFrames(t, "1:reload(2)")
	h.publishNow("a", "old")
	h.expectFrames(t, "")
	h.isUnconfirmed = false
	h.changeLeader("a")
	h.expectFrames(t, "1:reload(1) 1:consistent")
}
