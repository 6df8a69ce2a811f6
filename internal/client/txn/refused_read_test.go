package txn

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func discardResult[T any](_ T, err error) error { return err }

func listNumberedKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%06d", prefix, index))
	}
	return keys
}

var refusedReads = map[string]struct {
	read     func(*Tx) error
	expected error
}{
	"empty key":      {func(tx *Tx) error { return discardResult(tx.Get("")) }, ErrInvalid},
	"long key":       {func(tx *Tx) error { return discardResult(tx.GetMany("b", strings.Repeat("k", 2000))) }, ErrTooLarge},
	"counter key":    {func(tx *Tx) error { return discardResult(tx.GetCounter("", "n")) }, ErrInvalid},
	"counter name":   {func(tx *Tx) error { return discardResult(tx.GetCounter("b", "")) }, ErrInvalid},
	"scan prefix":    {func(tx *Tx) error { return discardResult(tx.Scan("b", ScanOptions{})) }, ErrInvalid},
	"scan start":     {func(tx *Tx) error { return discardResult(tx.Scan("{b}", ScanOptions{After: "\xff"})) }, ErrInvalid},
	"scan limit":     {func(tx *Tx) error { return discardResult(tx.Scan("{b}", ScanOptions{Limit: -1})) }, ErrInvalid},
	"traversal root": {func(tx *Tx) error { return discardResult(tx.Traverse(Traversal{Roots: []string{""}})) }, ErrInvalid},
	"negative depth": {func(tx *Tx) error { return discardResult(tx.Traverse(Traversal{Depth: -1})) }, ErrInvalid},
	"query value":    {func(tx *Tx) error { return discardResult(tx.Query(Query{Start: math.NaN()})) }, ErrInvalid},
	"count limit":    {func(tx *Tx) error { return discardResult(tx.Count(Query{Limit: -1})) }, ErrInvalid},
	"unknown index":  {func(tx *Tx) error { return discardResult(tx.Query(Query{Index: "unknown"})) }, ErrInvalid},
	"large scan":     {func(tx *Tx) error { return discardResult(tx.Scan("{b}", ScanOptions{})) }, ErrTooLarge},
	"large read": {
		func(tx *Tx) error {
			return discardResult(tx.GetMany(listNumberedKeys("b", keyspace.MaxReadObjects)...))
		}, ErrTooLarge,
	},
}

// answerRefusedRead is the server of refusedReads. Its range has more objects than a transaction may read.
func answerRefusedRead(request *wire.Request) *wire.Response {
	if request.GetQuery() != nil {
		return newFailureResponse(wire.Code_CODE_INVALID)
	}
	scan := request.GetScan()
	if scan == nil {
		return nil
	}
	response := &wire.Response{Range: &wire.RangeRead{Start: scan.Start}}
	for _, key := range listNumberedKeys(strings.TrimSuffix(scan.Start, "\x00"), int(scan.Limit)) {
		response.Items, response.Range.End = append(response.Items, &wire.Item{Key: key, Version: 1}), key+"\x00"
	}
	return response
}

func TestIgnoredReadErrorPreventsTheCommit(t *testing.T) {
	for name, test := range refusedReads {
		t.Run(name, func(t *testing.T) {
			engine, runtime := newScriptedEngine(t)
			runtime.intercept = func(request *wire.Request) (*wire.Response, error) { return answerRefusedRead(request), nil }
			err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
				_, _, _ = discardResult(tx.Get("a")), tx.Put("a", nil), tx.Nest(test.read)
				return nil
			})
			if commits := collectRequests(runtime, (*wire.Request).GetCommit); !errors.Is(err, test.expected) || len(commits) > 0 {
				t.Fatalf("got %v and %d commits, expected %v and none", err, len(commits), test.expected)
			}
		})
	}
}

// newStaleCacheEngine caches an old version of the key "a", which only a validation or a read reveals.
func newStaleCacheEngine(t *testing.T, answer func(*wire.Request) *wire.Response) *Engine {
	engine, runtime := newScriptedEngine(t)
	runtime.sessionServer.Cache.storeItems([]*wire.Item{runtime.setObject("a", "stale", 1)})
	current := runtime.setObject("a", "current", 2)
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		for _, part := range request.GetValidate().GetParts() {
			if slices.ContainsFunc(part.Reads, func(read *wire.Read) bool { return read.Key == "a" && read.Version == 1 }) {
				return &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_STALE, Items: []*wire.Item{current}}}, nil
			}
		}
		return answer(request), nil
	}
	return engine
}

func continueIfStale(operation func(*Tx) error) func(*Tx) error {
	return func(tx *Tx) error {
		if object, err := tx.Get("a"); err != nil || string(object.Value) == "current" {
			return err
		}
		return operation(tx)
	}
}

func TestReadErrorOfStaleCopyNeverReachesCaller(t *testing.T) {
	for name, test := range refusedReads {
		for _, isReadOnly := range []bool{false, true} {
			engine := newStaleCacheEngine(t, answerRefusedRead)
			if err := engine.Run(t.Context(), Options{ReadOnly: isReadOnly}, continueIfStale(test.read)); err != nil {
				t.Errorf("%s with ReadOnly %t: got %v, expected a rerun with the current copy", name, isReadOnly, err)
			}
		}
	}
}

func TestCommitRefusalOfStaleCopyNeverReachesCaller(t *testing.T) {
	for _, code := range []wire.Code{wire.Code_CODE_PERMISSION_DENIED, wire.Code_CODE_TOO_LARGE, wire.Code_CODE_INVALID} {
		engine := newStaleCacheEngine(t, func(request *wire.Request) *wire.Response {
			if request.GetCommit() == nil {
				return nil
			}
			return newFailureResponse(code)
		})
		if err := engine.Run(t.Context(), Options{}, continueIfStale(func(tx *Tx) error { return tx.Put("b", nil) })); err != nil {
			t.Errorf("%s: got %v, expected a rerun with the current copy", code, err)
		}
	}
}

func TestStaleCopyThatNamesAnUnavailableKeyIsDropped(t *testing.T) {
	engine := newStaleCacheEngine(t, func(request *wire.Request) *wire.Response {
		if !slices.Contains(request.GetRead().GetKeys(), "b") {
			return nil
		}
		return newFailureResponse(wire.Code_CODE_UNAVAILABLE)
	})
	function := continueIfStale(func(tx *Tx) error { return discardResult(tx.Get("b")) })
	for _, expected := range []error{ErrUnavailable, nil} {
		if err := engine.Run(t.Context(), Options{}, function); !errors.Is(err, expected) {
			t.Fatalf("got %v, expected %v", err, expected)
		}
	}
}

func TestIgnoredCounterOverflowPreventsTheCommit(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.items["a"] = &wire.Item{Key: "a", Counter: "n", Version: 1, CounterValue: math.MaxInt64}
	err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
		_, _, _ = tx.Add("a", "n", 1), discardResult(tx.GetCounter("a", "n")), tx.Add("a", "n", -1)
		return nil
	})
	if !errors.Is(err, ErrBound) {
		t.Fatalf("got %v, expected ErrBound", err)
	}
}
