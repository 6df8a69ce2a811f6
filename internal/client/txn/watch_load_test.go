package txn

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var errWatchTimeout = errors.New("the watch has delivered no frame for a minute")

// scriptedHub is the session server of one watch. During a load it sends one frame per page, as under steady
// writes, and like a real hub it requests the load again if the client leaves a whole window unreported.
type scriptedHub struct {
	engine  *Engine
	runtime *scriptedRuntime
	keys    []string // of the objects, sorted
	version uint64   // of every object
	// beforePage is called with the number of each read and scan.
	beforePage      func(pageNumber int)
	runConcurrently ConcurrentRunner // may be nil

	opened                                     *wire.WatchRequest
	position, reportedPosition, reloadPosition uint64
	pageCount                                  int
}

func newScriptedHub(t *testing.T, keys []string) *scriptedHub {
	h := &scriptedHub{keys: slices.Sorted(slices.Values(keys)), version: 1, beforePage: func(int) {}}
	h.engine, h.runtime = newScriptedEngine(t)
	h.runtime.intercept = h.answerRequest
	return h
}

func (h *scriptedHub) sendFrame(frame *wire.WatchFrame) {
	h.position++
	frame.Id, frame.Position = h.opened.Id, h.position
	h.engine.DeliverWatchFrames(&wire.ResponseBatch{WatchFrames: []*wire.WatchFrame{frame}})
}

func (h *scriptedHub) requestReload() {
	frame := &wire.WatchFrame{}
	for _, target := range slices.Concat(h.opened.Keys, h.opened.Prefixes) {
		frame.ReloadShards = append(frame.ReloadShards, keyspace.FindShard(target, testShardCount))
	}
	h.sendFrame(frame)
	h.reloadPosition = h.position
}

func (h *scriptedHub) answerRequest(request *wire.Request) (*wire.Response, error) {
	switch watch := request.GetWatch(); {
	case h.runtime.now > time.Minute:
		return nil, errWatchTimeout
	case watch == nil:
		return h.answerPage(request), nil
	case len(watch.Keys)+len(watch.Prefixes) > 0:
		h.opened, h.position, h.reportedPosition = watch, 0, 0
		h.requestReload()
	case h.position-h.reportedPosition >= wire.WatchWindow:
		h.reportedPosition = watch.Position
		h.requestReload()
	default:
		if h.reportedPosition = watch.Position; watch.LoadedPosition == h.reloadPosition {
			h.sendFrame(&wire.WatchFrame{Consistent: true})
		}
	}
	return &wire.Response{}, nil
}

// answerPage returns one item of a read, or up to the limit of a scan.
func (h *scriptedHub) answerPage(request *wire.Request) *wire.Response {
	h.runtime.now += 20 * time.Millisecond
	h.pageCount++
	if h.beforePage(h.pageCount); h.position-h.reportedPosition < wire.WatchWindow {
		h.sendFrame(&wire.WatchFrame{})
	}
	scan := request.GetScan()
	if scan == nil {
		return &wire.Response{Items: []*wire.Item{{Key: request.GetRead().Keys[0], Version: h.version}}}
	}
	return h.scanKeys(scan)
}

func (h *scriptedHub) scanKeys(scan *wire.ScanRequest) *wire.Response {
	start, _ := slices.BinarySearch(h.keys, scan.Start)
	end, _ := slices.BinarySearch(h.keys, scan.End)
	response := &wire.Response{Range: &wire.RangeRead{Start: scan.Start, End: scan.End}}
	if end > start+int(scan.Limit) {
		end = start + int(scan.Limit)
		response.Range.End = h.keys[end]
	}
	for _, key := range h.keys[start:end] {
		response.Items = append(response.Items, &wire.Item{Key: key, Version: h.version})
	}
	return response
}

// requireFirstFrame checks that the first frame has each object once, in its current version.
func (h *scriptedHub) requireFirstFrame(t *testing.T, options WatchOptions) *Watcher {
	t.Helper()
	watcher, err := h.engine.Watch(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	watcher.SetConcurrentRunner(h.runConcurrently)
	frame, err := watcher.Next(t.Context())
	isCurrent := func(object Object, key string) bool { return object.Key == key && object.version == h.version }
	if err != nil || !slices.EqualFunc(frame.Objects, h.keys, isCurrent) {
		t.Fatalf("got %d objects and %v, expected %d of version %d", len(frame.Objects), err, len(h.keys), h.version)
	}
	return watcher
}

func listTaggedKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("{%d}", index))
	}
	return keys
}

func TestLoadThatOutlastsTheWindowFinishes(t *testing.T) {
	keys := listTaggedKeys(3 * wire.WatchWindow)
	for _, options := range []WatchOptions{{Keys: keys}, {Prefixes: keys}} {
		hub := newScriptedHub(t, keys)
		if hub.requireFirstFrame(t, options); hub.pageCount != len(keys) {
			t.Errorf("the load took %d requests, expected %d", hub.pageCount, len(keys))
		}
	}
}

func TestReloadDuringALoadDiscardsItsEarlierReads(t *testing.T) {
	keys := listTaggedKeys(3 * wire.WatchWindow)
	for _, options := range []WatchOptions{{Keys: keys}, {Prefixes: keys}} {
		hub := newScriptedHub(t, keys)
		hub.beforePage = func(pageNumber int) {
			if pageNumber == wire.WatchWindow {
				hub.version++
				hub.requestReload()
			}
		}
		hub.requireFirstFrame(t, options)
	}
}

// countingRunner counts the round trips that concurrent calls would save.
type countingRunner struct{ savedCount, maxFunctionCount int }

func (r *countingRunner) runConcurrently(count int, function func(index int)) {
	r.savedCount, r.maxFunctionCount = r.savedCount+count-1, max(r.maxFunctionCount, count)
	for index := range count {
		function(count - 1 - index)
	}
}

// Every 300th request is refused, and the prefix {1} has three pages.
func TestLoadScansPrefixesConcurrentlyUnlessTheirPagesAreLarge(t *testing.T) {
	prefixes := listTaggedKeys(1000)
	for valueBytes, expectedMaxCount := range map[int]int{0: maxConcurrentScans, maxScanRoundBytes: 1} {
		hub := newScriptedHub(t, append(listNumberedKeys("{1}/", 2*keyspace.MaxKeysPerRead), prefixes...))
		runner, content := new(countingRunner), encodeContent(make([]byte, valueBytes), nil)
		if valueBytes > 0 {
			hub.keys = hub.keys[:8]
		}
		hub.runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
			if request.GetScan() == nil {
				return hub.answerRequest(request)
			} else if len(hub.runtime.requests)%300 == 0 {
				return &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_OVERLOADED, IsSaturated: true}}, nil
			}
			response := hub.scanKeys(request.GetScan())
			for _, item := range response.Items {
				item.Content = content
			}
			return response, nil
		}
		options := WatchOptions{Prefixes: prefixes}
		if hub.runConcurrently = runner.runConcurrently; valueBytes > 0 {
			options.Prefixes = hub.keys
		}
		hub.requireFirstFrame(t, options)
		if roundTripCount := len(hub.runtime.requests) - runner.savedCount; roundTripCount > 60 || max(runner.maxFunctionCount, 1) != expectedMaxCount {
			t.Errorf("values of %d bytes: %d round trips with up to %d scans, expected at most 60 with up to %d",
				valueBytes, roundTripCount, runner.maxFunctionCount, expectedMaxCount)
		}
	}
}

func TestOverlappingTargetsCountEachObjectOnce(t *testing.T) {
	keys := listNumberedKeys("{a}/open/", keyspace.MaxReadObjects)
	newScriptedHub(t, keys).requireFirstFrame(t, WatchOptions{Keys: keys[:2], Prefixes: []string{"{a}/open/", "{a}/", "{a}/open/0"}})
}

func TestWatchEndsOnceItGrowsPastTheLimit(t *testing.T) {
	hub := newScriptedHub(t, listNumberedKeys("{a}/", keyspace.MaxReadObjects))
	watcher := hub.requireFirstFrame(t, WatchOptions{Prefixes: []string{"{a}/"}})
	hub.sendFrame(&wire.WatchFrame{Consistent: true, Items: []*wire.Item{{Key: "{a}/first", Version: 2}, {Key: hub.keys[0], Absent: true}}})
	if _, err := watcher.Next(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, item := range []*wire.Item{{Key: "{a}/second", Version: 3}, {Key: hub.keys[1], Absent: true}} { // no frame may follow an omitted one
		hub.sendFrame(&wire.WatchFrame{Consistent: true, Items: []*wire.Item{item}})
		if frame, err := watcher.Next(t.Context()); !errors.Is(err, ErrTooLarge) {
			t.Errorf("got %v and %v, expected ErrTooLarge", frame, err)
		}
	}
}

func TestWatchSurvivesAStoppingSessionServer(t *testing.T) {
	hub, refusalCount := newScriptedHub(t, []string{"a"}), 0
	hub.runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if request.GetWatch().GetLoadedPosition() != 0 && refusalCount < 3 {
			refusalCount++
			return newFailureResponse(wire.Code_CODE_RETRY), nil
		}
		return hub.answerRequest(request)
	}
	hub.requireFirstFrame(t, WatchOptions{Keys: hub.keys})
}

func TestFrameFromBeforeAnOutageDoesNotMakeTheWatcherCurrent(t *testing.T) {
	hub := newScriptedHub(t, []string{"a"})
	watcher := hub.requireFirstFrame(t, WatchOptions{Keys: hub.keys})
	hub.sendFrame(&wire.WatchFrame{Consistent: true, Items: []*wire.Item{{Key: "a", Version: 2}}})
	hub.runtime.now += 10 * time.Second
	hub.runtime.intercept = func(*wire.Request) (*wire.Response, error) {
		return newFailureResponse(wire.Code_CODE_UNAVAILABLE), nil
	}
	if frame, err := watcher.Next(t.Context()); err != nil || len(frame.Objects) != 1 || watcher.IsCurrent() {
		t.Fatalf("got %v, %v and IsCurrent %t, expected the earlier frame and false", frame, err, watcher.IsCurrent())
	}
}

func TestInvalidNestedPrefixIsRefused(t *testing.T) {
	engine, _ := newScriptedEngine(t)
	_, err := engine.Watch(t.Context(), WatchOptions{Prefixes: []string{"{a}", "{a}" + strings.Repeat("k", keyspace.MaxKeyBytes)}})
	if !errors.Is(err, ErrTooLarge) {
		t.Fatalf("got %v, expected ErrTooLarge", err)
	}
}
