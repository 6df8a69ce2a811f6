package txn

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestNothingPointsIntoReusedMemory(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	var objects []Object
	var ended *Tx
	for i := range 50 {
		read, written := fmt.Sprint("read", i), fmt.Sprint("written", i)
		runtime.setObject(read, read, 1)
		err := engine.Run(t.Context(), Options{}, func(tx *Tx) (err error) {
			if ended != nil && !errors.Is(ended.Put(read, nil), ErrTxDone) {
				t.Error("a transaction that has ended accepts a write")
			}
			err = tx.Put(written, []byte(written))
			found, readErr := tx.GetMany(read, written)
			objects, ended = append(objects, found...), tx
			return errors.Join(err, readErr)
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, object := range objects {
		cached, _ := runtime.sessionServer.Cache.lookUp(object.Key, keyspace.HashKey(object.Key), nil)
		if string(object.Value) != object.Key || string(cached.content) != string(encodeContent(object.Value, nil)) {
			t.Fatalf("object %q has the value %q, and the cached content %q", object.Key, object.Value, cached.content)
		}
	}
}

// TestEndedTxFailsEveryCall calls each method while a later transaction has the same memory.
func TestEndedTxFailsEveryCall(t *testing.T) {
	engine, _ := newScriptedEngine(t)
	var ended *Tx
	_ = engine.Run(t.Context(), Options{}, func(tx *Tx) error { ended = tx; return nil })
	arguments := []any{"key", Query{Index: "index"}, &wire.GroupChange{Key: "key"}, Object{Value: make([]byte, committedRecordBytes)}}
	err := engine.Run(t.Context(), Options{}, func(*Tx) error {
		for method, function := range reflect.ValueOf(ended).Methods() {
			var values []reflect.Value
			for parameter := range function.Type().Ins() {
				value := reflect.Zero(parameter)
				if index := slices.IndexFunc(arguments, func(a any) bool { return reflect.TypeOf(a) == parameter }); index >= 0 {
					value = reflect.ValueOf(arguments[index])
				}
				values = append(values, value)
			}
			if function.Type().IsVariadic() {
				values = values[:len(values)-1]
			}
			results := function.Call(values)
			if err, _ := results[len(results)-1].Interface().(error); !errors.Is(err, ErrTxDone) {
				t.Errorf("%s returned %v, expected ErrTxDone", method.Name, err)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestRepeatedWritesKeepBoundedMemory(t *testing.T) {
	engine, _ := newScriptedEngine(t)
	value := make([]byte, 10<<10)
	err := engine.Run(t.Context(), Options{}, func(tx *Tx) (err error) {
		for range 2 * maxArenaBytes / len(value) {
			err = errors.Join(err, tx.Put("a", value))
		}
		if keptBytes := tx.memory.arena.CountBytes(); keptBytes > maxArenaBytes {
			t.Errorf("the transaction keeps %d bytes for one value of %d", keptBytes, len(value))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestCachedBodyOutlivesItsReplacement(t *testing.T) {
	for _, size := range []int{100, maxReusedBytes - 1, maxReusedBytes, 3 * maxReusedBytes} {
		cache, contents := NewCache(1<<20), [][]byte{bytes.Repeat([]byte{1}, size), bytes.Repeat([]byte{2}, size)}
		var found [2]body
		for i, content := range contents {
			cache.store("a", body{content: content, version: uint64(i + 1)}, false)
			found[i], _ = cache.lookUp("a", keyspace.HashKey("a"), nil)
		}
		if !bytes.Equal(found[0].content, contents[0]) || !bytes.Equal(found[1].content, contents[1]) {
			t.Errorf("a body of %d bytes has changed after its lookup", size)
		}
	}
}

func TestDeferredStoreKeepsNoStaleCopy(t *testing.T) {
	for _, isInvalidated := range []bool{false, true} {
		engine, runtime := newScriptedEngine(t)
		runtime.setObject("a", "stale", 1)
		runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
			if request.GetCommit() == nil {
				return nil, nil
			}
			runtime.intercept = nil
			if runtime.setObject("a", "current", 2); isInvalidated {
				runtime.sessionServer.Cache.invalidateHash(keyspace.HashKey("a"), 2)
				return newFailureResponse(wire.Code_CODE_LOCKED), nil
			}
			return &wire.Response{Failure: &wire.Failure{Code: wire.Code_CODE_STALE, StaleKeys: []string{"a"}}}, nil
		}
		var object Object
		err := engine.Run(t.Context(), Options{}, func(tx *Tx) (err error) {
			object, err = tx.Get("a")
			return errors.Join(err, tx.Put("b", nil))
		})
		if err != nil || string(object.Value) != "current" {
			t.Fatalf("the rerun read %q with error %v (invalidated: %t)", object.Value, err, isInvalidated)
		}
	}
}

func TestCopyIsNotUsedWhileItsClientOverwritesIt(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	cache := runtime.sessionServer.Cache
	cache.storeItems([]*wire.Item{runtime.setObject("a", "", 1)})
	commitCount := 0
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if _, isCached := cache.lookUp("a", keyspace.HashKey("a"), nil); isCached || request.GetCommit() == nil {
			t.Errorf("got the request %v with a usable copy: %t; expected a commit without one", request, isCached)
		}
		commitCount++
		if commitCount == 1 { // the rerun may use the copy again
			return newFailureResponse(wire.Code_CODE_RETRY), nil
		}
		return nil, nil
	}
	if err := engine.Run(t.Context(), Options{}, rewriteKeys("a")); err != nil || commitCount != 2 {
		t.Fatalf("got error %v after %d commits, expected success after 2", err, commitCount)
	}
}
