package qgraph_test

import (
	"errors"
	"math"
	"sync"
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/dalmoor-freight/qgraph"
)

// startNest writes key inside Nest in a new goroutine, and returns a function that lets that Nest succeed.
func startNest(tx *qgraph.Tx, key string) (finishNest func()) {
	written, released := make(chan struct{}), make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		_ = tx.Nest(func(tx *qgraph.Tx) error {
			err := tx.Put(key, nil)
			close(written)
			<-released
			return err
		})
	})
	<-written
	return func() {
		close(released)
		group.Wait()
	}
}

func TestInterleavedNestsPreventTheCommit(t *testing.T) {
	f := newFixture(t)
	keys := f.listKeys(2)
	requireError(t, f.Update(f.ctx, func(tx *qgraph.Tx) error {
		var finishNest func()
		_ = tx.Nest(func(tx *qgraph.Tx) error {
			finishNest = startNest(tx, keys[0])
			return errors.New("undoes the write of the other goroutine")
		})
		finishNest()
		return tx.Put(keys[1], nil)
	}), qgraph.ErrInvalid)
	requireEqual(t, f.get(keys[1]).Exists, false)
}

func TestUnfinishedNestPreventsTheCommit(t *testing.T) {
	f := newFixture(t)
	key := f.formatKey("a")
	var finishNest func()
	err := f.Update(f.ctx, func(tx *qgraph.Tx) error {
		finishNest = startNest(tx, key)
		return nil
	})
	finishNest()
	requireError(t, err, qgraph.ErrInvalid)
	requireEqual(t, f.get(key).Exists, false)
}

func TestConcurrentCallsCommitAllWritesOrNone(t *testing.T) {
	f := newFixture(t)
	keys := f.listKeys(64)
	err := f.Update(f.ctx, func(tx *qgraph.Tx) error {
		var group sync.WaitGroup
		for _, key := range keys {
			group.Go(func() { _ = incrementNumber(key)(tx) })
		}
		group.Wait()
		return nil
	})
	if err != nil {
		requireError(t, err, qgraph.ErrInvalid)
	}
	for _, key := range keys {
		requireEqual(t, f.get(key).Exists, err == nil)
	}
}

func TestIgnoredEncodingErrorPreventsTheCommit(t *testing.T) {
	f := newFixture(t)
	keys := f.listKeys(2)
	for _, write := range []func(*qgraph.Tx) error{
		func(tx *qgraph.Tx) error { return qgraph.PutJSON(tx, keys[1], math.NaN()) },
		func(tx *qgraph.Tx) error { return qgraph.PutProto(tx, keys[1], wrapperspb.String("\xff")) },
		func(tx *qgraph.Tx) error {
			return qgraph.ModifyJSON(tx, keys[0], func(number *float64) error { *number = math.NaN(); return nil })
		},
	} {
		requireError(t, f.Update(f.ctx, func(tx *qgraph.Tx) error {
			err := qgraph.PutJSON(tx, keys[0], 1)
			_ = write(tx)
			return err
		}), qgraph.ErrInvalid)
	}
	requireEqual(t, f.get(keys[0]).Exists, false)
}
