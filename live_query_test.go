package qgraph_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

// requireLiveFrame compares the next frame, as text, with expected.
func (f *fixture) requireLiveFrame(watcher *replica, expected string) {
	f.t.Helper()
	frame, err := watcher.Next(f.ctx)
	requireError(f.t, err, nil)
	text := fmt.Sprintf("members %v, objects [%s], counters %v, removed %v", frame.Members, joinKeys(frame.Objects, f.prefix), frame.Counters, frame.Removed)
	requireEqual(f.t, strings.ReplaceAll(text, f.prefix, ""), expected)
}

func TestWatchFollowsATraversalAndItsCounters(t *testing.T) {
	f := newFixture(t)
	depot, truck, load := f.formatKey("depot"), f.formatKey("truck"), f.formatKey("load")
	f.update(func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put(depot, nil, qgraph.Ref{Key: truck}), tx.Put(truck, nil), tx.Put(load, nil), tx.Add(load, "kg", 7))
	})
	r := f.watch(qgraph.WatchOptions{
		Traversal: &qgraph.Traversal{Roots: []string{depot}, Depth: 2}, Counters: []string{"kg"}, Interval: time.Millisecond,
	})
	f.requireLiveFrame(r, "members [depot truck], objects [depot truck], counters [{depot kg 0} {truck kg 0}], removed []")
	f.update(func(tx *qgraph.Tx) error {
		return errors.Join(tx.AddRef(truck, qgraph.Ref{Key: load}), tx.Add(depot, "kg", 7))
	})
	f.requireLiveFrame(r, "members [depot truck load], objects [load truck], counters [{depot kg 7} {load kg 7}], removed []")
	f.put(load, "edited")
	f.requireLiveFrame(r, "members [depot truck load], objects [load], counters [], removed []")
	f.update(func(tx *qgraph.Tx) error { return tx.Delete(depot) })
	f.requireLiveFrame(r, "members [depot], objects [depot], counters [{depot kg 0}], removed [load truck]")
}

func TestLiveQueryPastItsLimitFails(t *testing.T) {
	f := newFixture(t)
	root := f.formatKey("root")
	var refs []qgraph.Ref
	for _, key := range f.listKeys(10_000) {
		refs = append(refs, qgraph.Ref{Key: key})
	}
	f.update(func(tx *qgraph.Tx) error { return tx.Put(root, nil, refs...) })
	_, err := f.watch(qgraph.WatchOptions{Traversal: &qgraph.Traversal{Roots: []string{root}, Depth: 1}}).Next(f.ctx)
	requireError(t, err, qgraph.ErrTooLarge)
	frame, err := f.watch(qgraph.WatchOptions{Traversal: &qgraph.Traversal{Roots: []string{root}, Depth: 1, Limit: 10_000}}).Next(f.ctx)
	requireEqual(t, []any{err, len(frame.Members), len(frame.Objects)}, []any{nil, 10_000, 10_000})
}

func TestWatchFollowsTheFirstObjectsOfAnIndex(t *testing.T) {
	f := newFixture(t)
	const indexName = "live-due"
	requireError(t, f.CreateIndex(f.ctx, qgraph.Index{Name: indexName, Prefix: f.prefix, Fields: []string{"due"}, Partitions: 2}), nil)
	setDue := func(tx *qgraph.Tx, number, due int) error {
		return qgraph.PutJSON(tx, f.formatKey(fmt.Sprint(number)), map[string]int{"due": due})
	}
	f.update(func(tx *qgraph.Tx) (err error) {
		for number := range 100 {
			err = errors.Join(err, setDue(tx, number, 10*number))
		}
		return err
	})
	r := f.watch(qgraph.WatchOptions{Query: &qgraph.Query{Index: indexName, Start: 5, Limit: 2}, Interval: time.Millisecond})
	f.requireLiveFrame(r, "members [1 2], objects [1 2], counters [], removed []")
	f.update(func(tx *qgraph.Tx) error { return setDue(tx, 99, 15) })
	f.requireLiveFrame(r, "members [1 99], objects [99], counters [], removed [2]")
	f.update(func(tx *qgraph.Tx) error { return setDue(tx, 1, 16) })
	f.requireLiveFrame(r, "members [99 1], objects [1], counters [], removed []")
	f.update(func(tx *qgraph.Tx) (err error) { // more than the server holds
		for number := range 97 {
			err = errors.Join(err, tx.Delete(f.formatKey(fmt.Sprint(number))))
		}
		return err
	})
	f.requireLiveFrame(r, "members [99 97], objects [97], counters [], removed [1]")
	requireError(t, f.DropIndex(f.ctx, indexName), nil)
	_, err := r.Next(f.ctx)
	requireError(t, err, qgraph.ErrInvalid)
}

func TestWatchOfAnEmptyRangeHasOneFrame(t *testing.T) {
	f := newFixture(t)
	r := f.watch(qgraph.WatchOptions{Query: &qgraph.Query{Prefix: "{t}", Start: "{t}b", End: "{t}a"}})
	f.requireLiveFrame(r, "members [], objects [], counters [], removed []")
}
