package qgraphtest_test

import (
	"errors"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
	"github.com/dalmoor-freight/qgraph/qgraphtest"
)

// The updates contend for one object, so that some commit in batches.
func TestUpdatesWithACallerCommit(t *testing.T) {
	client := qgraphtest.NewClient(t)
	var group errgroup.Group
	for index := range 32 {
		name := strconv.Itoa(index)
		group.Go(func() error {
			return client.Update(t.Context(), func(tx *qgraph.Tx) error {
				if caller := function.GetCaller(tx); caller != name {
					t.Errorf("GetCaller returned %q, expected %q", caller, name)
				}
				_, err := tx.GetMany("hot")
				return errors.Join(err, tx.Put("hot", []byte(name)))
			}, function.WithCaller(name))
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}
