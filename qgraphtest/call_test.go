package qgraphtest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
	"github.com/dalmoor-freight/qgraph/qgraphtest"
)

func init() {
	function.Register("extend", func(tx *qgraph.Tx, key []byte) ([]byte, error) {
		objects, err := tx.GetMany(string(key))
		if err != nil {
			return nil, err
		}
		return objects[0].Value, tx.Put(string(key), append(objects[0].Value, 0))
	})
	function.Register("store", func(tx *qgraph.Tx, value []byte) ([]byte, error) { return value, tx.Put("stored", nil) })
	function.Register("wait", func(tx *qgraph.Tx, _ []byte) ([]byte, error) {
		_, err := tx.GetMany("absent")
		return nil, errors.Join(err, tx.Wait())
	})
}

func TestCallRunsARegisteredFunction(t *testing.T) {
	client := qgraphtest.NewClient(t)
	if result, err := client.Call(t.Context(), "store", "key", []byte("value")); string(result) != "value" {
		t.Fatalf("the call returned %q and %v, expected its argument", result, err)
	}
	if _, err := client.Call(t.Context(), "absent", "key", nil); function.GetCode(err) != function.CodeUnknownFunction {
		t.Fatalf("an unregistered function returned %v, expected the code %s", err, function.CodeUnknownFunction)
	}
}

func TestOneFunctionCannotOccupyAllCallSlots(t *testing.T) {
	client, refusals := qgraphtest.NewClient(t), make(chan error, 64)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	argument := make([]byte, function.MaxArgumentBytes/2)
	for range cap(refusals) {
		group.Go(func() {
			_, err := client.Call(ctx, "wait", "absent", argument)
			refusals <- err
		})
	}
	if err := <-refusals; !errors.Is(err, qgraph.ErrOverloaded) {
		t.Fatalf("a waiting call returned %v, expected ErrOverloaded", err)
	}
	if _, err := client.Call(ctx, "store", "key", nil); err != nil {
		t.Fatal(err)
	}
}

func TestRecentResultsAreBounded(t *testing.T) {
	client, value := qgraphtest.NewClient(t), bytes.Repeat([]byte{1}, function.MaxResultBytes)
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(32)
	for index := range 4000 {
		group.Go(func() error {
			_, err := client.Call(ctx, "store", fmt.Sprint(index), value)
			return err
		})
	}
	if err := group.Wait(); !errors.Is(err, qgraph.ErrOverloaded) || !strings.Contains(err.Error(), "results") {
		t.Fatalf("250 MiB of results gave %v, expected ErrOverloaded", err)
	}
}

func TestConcurrentCallsLoseNoUpdate(t *testing.T) {
	const callsPerKey, keyCount = 60, 20
	client := qgraphtest.NewClient(t)
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(48)
	for index := range callsPerKey * keyCount {
		key := fmt.Sprint("{shared}/", index%keyCount)
		group.Go(func() error {
			_, err := client.Call(ctx, "extend", key, []byte(key))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	for index := range keyCount {
		key := fmt.Sprint("{shared}/", index)
		if value, err := client.Call(t.Context(), "extend", key, []byte(key)); len(value) != callsPerKey {
			t.Errorf("%s has %d bytes (%v), expected %d", key, len(value), err, callsPerKey)
		}
	}
}
