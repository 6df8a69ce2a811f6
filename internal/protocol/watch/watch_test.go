package watch

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

const (
	testServer   = 1
	tickInterval = 10 * time.Millisecond
)

// harness is one server that is the session server of every watch, and leads every shard through fake Leaders.
// Client n has the watch with ID n.
type harness struct {
	*Hub
	publisher        *Publisher
	locks            map[string]uint64
	movedObjects     map[string]*movedObject
	isUnconfirmed    bool
	frames           []*wire.WatchFrame
	isSlowClient     bool
	sentItemCount    int
	versions         map[string]uint64            // of the stored objects, other than those of movedObjects
	lastChanges      map[string]*wire.WatchChange // by key
	versionReadCount int
	pageValue        string // of every key
	lastRound        uint64
	pageCount        int
	linkDelay        time.Duration // each way between the hub and the leaders
	sentBatches      []sentBatch
	editBatch        func(*wire.PeerBatch) // or nil
	pageLoadTime     time.Duration
	pageReadyAt      map[string]time.Duration // by key; needed if pageLoadTime is set
}

// isPageLoading reports whether the first request for the page of key is more recent than pageLoadTime.
func (h *harness) isPageLoading(key string) bool {
	if _, isRequested := h.pageReadyAt[key]; !isRequested && h.pageLoadTime > 0 {
		h.pageReadyAt[key] = h.Process.Now + h.pageLoadTime
	}
	return h.Process.Now < h.pageReadyAt[key]
}

type sentBatch struct {
	*wire.PeerBatch
	sentAt time.Duration
}

// takeArrivedBatch returns the next batch that was sent at least linkDelay ago, or nil.
func (h *harness) takeArrivedBatch() (batch *wire.PeerBatch) {
	if sent := h.Links.TakeLocalBatch(); sent != nil {
		h.sentBatches = append(h.sentBatches, sentBatch{sent.CloneVT(), h.Process.Now})
	}
	if len(h.sentBatches) > 0 && h.Process.Now-h.sentBatches[0].sentAt >= h.linkDelay {
		batch, h.sentBatches = h.sentBatches[0].PeerBatch, h.sentBatches[1:]
	}
	return batch
}

func (*harness) HandleLinkChange(uint32, bool)  {}
func (*harness) IsServing(uint32) bool          { return true }
func (*harness) GetInheritedTime(uint32) uint64 { return 0 }
func (h *harness) getTime() uint64              { return h.Process.GetClusterTime() }
func (h *harness) publishNow(key, value string) { h.publish(key, value, h.getTime(), 0) }

func (h *harness) CloseTime(_ uint32, proposed uint64, _ bool, done func(closed uint64)) {
	if h.isUnconfirmed {
		proposed = 0
	}
	done(proposed)
}

func (h *harness) startWatch(client uint32, r *wire.WatchRequest) *wire.Failure {
	r.Id = uint64(client)
	return h.HandleRequest(client, r)
}

func (h *harness) VisitLockedKeys(shard uint32, visit func(string, uint64, bool)) {
	for key, time := range h.locks {
		if h.findShard(key) == shard {
			visit(key, time, false)
		}
	}
}

func newHarness(limitBytes int) *harness {
	layout := &wire.Layout{ClusterVersion: wire.BinaryVersion, Shards: make([]*wire.ReplicaSet, 1024)}
	for shard := range layout.Shards {
		layout.Shards[shard] = &wire.ReplicaSet{}
	}
	h, state := &harness{movedObjects: map[string]*movedObject{}, versions: map[string]uint64{}}, nodestate.NewState(testServer, 1, layout)
	h.lastChanges = map[string]*wire.WatchChange{}
	links := link.NewTable(state, h)
	h.publisher = NewPublisher(state, links, h)
	h.Hub = NewHub(HubConfig{
		GetMemberFilter: func(uint32) *MemberFilter { return nil },
		Process:         state, Links: links, Routes: route.NewTable(state, links), TargetBytes: limitBytes, BacklogBytes: limitBytes,
		QueryBytes: limitBytes, CanRead: func(uint32, string) bool { return true },
		SendFrame: func(_ uint32, frame *wire.WatchFrame) { h.frames = append(h.frames, frame) },
		IsLoading: func(uint32) bool { return false }, IsCongested: func(uint32) bool { return false },
		ChooseShard: h.chooseHintedShard, LocateKey: h.locateKey, Scan: h.scanVersions, RecordLeader: func(uint32, uint32) {},
	})
	for shard := range layout.Shards {
		h.Routes.HandleRoute(testServer, &wire.Route{Shard: uint32(shard), Leader: testServer, Round: 1})
	}
	return h
}

func (h *harness) scanVersions(request *wire.ScanRequest, done func(*wire.Response)) {
	response := &wire.Response{Range: &wire.RangeRead{Start: request.Start, End: request.End}}
	for key, version := range h.versions {
		if request.Start <= key && key < request.End {
			response.Items = append(response.Items, &wire.Item{Key: key, Version: version})
		}
	}
	done(response)
}

// changeLeader starts a gap on the shard of key.
func (h *harness) changeLeader(key string) {
	h.lastRound++
	h.Routes.HandleRoute(testServer, &wire.Route{Shard: h.findShard(key), Leader: testServer, Round: 1 + h.lastRound})
}

func (h *harness) publish(key, value string, time, latestTime uint64) {
	h.versions[key]++
	item := &wire.Item{Key: key, Content: []byte(value), Version: h.versions[key]}
	h.lastChanges[key] = &wire.WatchChange{Item: item, Time: time, LatestTime: latestTime}
	h.publisher.PublishChange(h.findShard(key), h.lastChanges[key])
}

// tick acts as the clients too: each loads at once, and reports every frame.
func (h *harness) tick() {
	h.Process.Now += tickInterval
	start := len(h.frames)
	h.publisher.Flush() // first, so that closing a time takes a tick
	h.publisher.Tick()
	h.Tick()
	h.Flush()
	for batch := h.takeArrivedBatch(); batch != nil; batch = h.takeArrivedBatch() {
		if h.editBatch != nil {
			h.editBatch(batch)
		}
		h.publisher.HandleBatch(testServer, batch)
		h.HandleBatch(testServer, batch)
	}
	for _, frame := range h.frames[start:] {
		h.sentItemCount += len(frame.Items)
		if !h.isSlowClient && (len(frame.ReloadShards) > 0 || frame.Position%(wire.WatchWindow/2) == 0) {
			h.HandleRequest(uint32(frame.Id), &wire.WatchRequest{Id: frame.Id, Position: frame.Position, LoadedPosition: frame.Position})
		}
	}
}

// expectFrames runs for 300 ms, and compares a description of the frames with expected.
func (h *harness) expectFrames(t *testing.T, expected string) {
	t.Helper()
	h.frames = nil
	for range 30 {
		h.tick()
	}
	var words []string
	for _, frame := range h.frames {
		for _, item := range frame.Items {
			words = append(words, fmt.Sprintf("%d:%s=%.8s", frame.Id, item.Key, item.Content))
		}
		if len(frame.ReloadKeys) > 0 {
			words = append(words, fmt.Sprintf("%d:reload%v", frame.Id, frame.ReloadKeys))
		} else if len(frame.ReloadShards) > 0 {
			words = append(words, fmt.Sprintf("%d:reload(%d)", frame.Id, len(frame.ReloadShards)))
		}
		if frame.Consistent {
			words = append(words, fmt.Sprintf("%d:consistent", frame.Id))
		}
	}
	if actual := strings.Join(words, " "); actual != expected {
		t.Fatalf("got frames %q, expected %q", actual, expected)
	}
}

// startWatches returns a harness with watch 1 on keys a and b, and watch 2 on key b and a prefix.
func startWatches(t *testing.T) *harness {
	h := newHarness(4 << 20)
	h.startWatch(1, &wire.WatchRequest{Keys: []string{"a", "b"}})
	h.startWatch(2, &wire.WatchRequest{Keys: []string{"b"}, Prefixes: []string{"{t}/", "{t}/x"}})
	h.expectFrames(t, "1:reload(2) 2:reload(2) 1:consistent 2:consistent")
	return h
}

func TestFrameHasLastChangeOfEachMatchingKey(t *testing.T) {
	h := startWatches(t)
	for _, key := range []string{"a", "a", "c", "{t}/xy", "{t}"} {
		h.publishNow(key, "0")
	}
	h.publishNow("a", "last")
	h.expectFrames(t, "1:a=last 1:consistent 2:{t}/xy=0 2:consistent")
	h.expectFrames(t, "")
}

func TestUndecidedWriteDelaysOnlyWatchersOfItsKey(t *testing.T) {
	h := startWatches(t)
	commitTime := h.getTime()
	h.locks = map[string]uint64{"a": commitTime}
	h.publish("b", "1", commitTime, 0)
	h.expectFrames(t, "2:b=1 2:consistent")
	h.locks = nil
	h.publish("a", "1", commitTime, 0)
	h.expectFrames(t, "1:a=1 1:b=1 1:consistent")
}

func TestNoSnapshotWithinBoundsOfRecoveredCommit(t *testing.T) {
	h := startWatches(t)
	voteTime := h.getTime()
	h.locks = map[string]uint64{"b": voteTime + 10}
	h.publish("a", "1", voteTime, voteTime+20)
	h.expectFrames(t, "1:a=1")
	h.locks = nil
	h.publish("b", "1", voteTime+10, voteTime+30)
	h.expectFrames(t, "1:b=1 1:consistent 2:b=1 2:consistent")
}

func TestUnconfirmedLeaderStallsTheWatch(t *testing.T) {
	h := startWatches(t)
	h.isUnconfirmed = true
	h.publishNow("a", "1")
	var failure *wire.Failure
	for range 10 {
		h.expectFrames(t, "")
		failure = h.HandleRequest(1, &wire.WatchRequest{Id: 1})
	}
	if failure.GetCode() != wire.Code_CODE_UNAVAILABLE {
		t.Fatalf("got %v, expected CODE_UNAVAILABLE", failure)
	}
}

func TestBacklogsStayWithinTheirLimit(t *testing.T) {
	for _, isBlocked := range []bool{false, true} {
		h := startWatches(t)
		h.isSlowClient, h.isUnconfirmed = isBlocked, !isBlocked
		for range 200 {
			h.publishNow("a", strings.Repeat("x", 128<<10))
			if h.tick(); h.backlogBytes > h.BacklogBytes+pushBytes {
				t.Fatalf("the backlogs have %d bytes", h.backlogBytes)
			}
		}
		if h.CloseClient(1); h.sentItemCount > wire.WatchWindow || h.backlogBytes != 0 {
			t.Fatalf("%d changes were sent, and %d bytes remain", h.sentItemCount, h.backlogBytes)
		}
	}
}

func TestClosingAllWatchesFreesEverything(t *testing.T) {
	h := startWatches(t)
	keys := strings.Split(strings.Repeat(strings.Repeat("k", 1000)+" ", 5000), " ")
	if failure := h.startWatch(3, &wire.WatchRequest{Keys: keys}); failure.GetCode() != wire.Code_CODE_OVERLOADED {
		t.Fatalf("got %v, expected CODE_OVERLOADED", failure)
	}
	h.CloseWatch(1, 1)
	h.publishNow("b", "1")
	h.expectFrames(t, "2:b=1 2:consistent")
	h.CloseClient(2)
	h.expectFrames(t, "")
	if sum := len(h.watchers) + len(h.clients) + len(h.upstreams) + len(h.publisher.streams) + h.targetBytes; sum != 0 {
		t.Fatalf("state remains: %+v", h.Hub)
	}
}

// BenchmarkFanOut runs 30,000 watches of 100 out of 250,000 keys, with 80,000 writes a second, on one
// server and without a network. One iteration is one simulated second.
func BenchmarkFanOut(b *testing.B) {
	h, random := newHarness(1<<30), rand.New(rand.NewPCG(1, 1))
	keys := make([]string, 250_000)
	for i := range keys {
		keys[i] = fmt.Sprint("truck/", i)
	}
	for client := range uint32(30_000) {
		start := random.IntN(len(keys) - 100)
		h.startWatch(1+client, &wire.WatchRequest{Keys: keys[start : start+100], IntervalMs: 100})
	}
	frameCount := 0
	runSecond := func() {
		for range time.Second / tickInterval {
			for range 800 {
				h.publishNow(keys[random.IntN(len(keys))], "")
			}
			h.tick()
			frameCount, h.frames = frameCount+len(h.frames), h.frames[:0]
		}
	}
	runSecond()
	frameCount, h.sentItemCount = 0, 0
	for b.Loop() {
		runSecond()
	}
	b.ReportMetric(float64(frameCount)/float64(b.N), "frames/op")
	b.ReportMetric(float64(h.sentItemCount)/float64(b.N), "changes/op")
}

func TestFramesOfOneTickAreSpreadOverItsFlushes(t *testing.T) {
	const watchCount = 100
	h := newHarness(4 << 20)
	for client := range uint32(watchCount) {
		h.startWatch(1+client, &wire.WatchRequest{Keys: []string{"a"}})
	}
	for range 30 {
		h.tick()
	}
	for _, w := range h.watchers {
		w.isConsistent = false // so that it has a frame to send
		h.schedule(w)
	}
	h.frames = nil
	h.tick()
	for step := 1; step <= 10; step++ {
		h.Process.Now += tickInterval / 10
		if h.Flush(); len(h.frames) != min(firstServedCount+step*watchCount/10, watchCount) {
			t.Fatalf("%d frames were sent after %d tenths of a tick", len(h.frames), step)
		}
	}
}

// The client's load may have gone to the new leader, whose writes the old subscription lacks.
func TestNoSnapshotBetweenARouteChangeAndTheNextTick(t *testing.T) {
	h := startWatches(t)
	w := h.clients[1][1]
	w.isConsistent, h.frames = false, nil
	h.Routes.HandleRoute(testServer, &wire.Route{Shard: h.findShard("a"), Leader: testServer, Round: 2})
	if h.serveWatcher(w); len(h.frames) > 0 {
		t.Fatalf("got the frame %v, expected none", h.frames[0])
	}
}

func TestWatchersShareLimitedLoadSlots(t *testing.T) {
	const watchCount, keyCount = 12, maxLoadingTargets / 4
	for _, isSlowClient := range []bool{false, true} {
		h := newHarness(4 << 20)
		h.isSlowClient = isSlowClient
		keys := make([]string, keyCount)
		for i := range keys {
			keys[i] = fmt.Sprint(i)
		}
		for client := range uint32(watchCount) {
			h.startWatch(1+client, &wire.WatchRequest{Keys: keys})
		}
		for range 100 {
			previousCount := h.Process.Counters.WatchReloads
			if h.tick(); h.Process.Counters.WatchReloads-previousCount > 4 {
				t.Fatalf("%d watchers were told to load at once, expected at most 4", h.Process.Counters.WatchReloads-previousCount)
			}
		}
		if count := h.Process.Counters.WatchReloads; count != watchCount || h.loadingTargetCount+len(h.loading) != 0 {
			t.Fatalf("%d of %d watchers have had a turn, and %d keys are still loading", count, watchCount, h.loadingTargetCount)
		}
	}
}
