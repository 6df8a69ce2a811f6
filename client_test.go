package qgraph_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/dalmoor-freight/qgraph"
)

func TestReadsSeeOwnWritesAndNeverAliasTheCache(t *testing.T) {
	f := newFixture(t)
	key, ref, value := f.formatKey("a"), qgraph.Ref{Label: "next", Key: "b"}, []byte("value")
	stats := f.update(func(tx *qgraph.Tx) error {
		_, err := tx.Get(key)
		requireError(t, err, qgraph.ErrNotFound)
		requireError(t, tx.Put(key, value, ref), nil)
		clear(value)
		object, err := tx.Get(key)
		requireEqual(t, string(object.Value), "value")
		clear(object.Value)
		return err
	})
	for range 2 {
		object := f.get(key)
		requireEqual(t, []any{string(object.Value), object.Refs, object.Clock()}, []any{"value", []qgraph.Ref{ref}, stats.Clock})
		requireEqual(t, object.Version(), f.connectPeer().get(key).Version())
		clear(object.Value)
		clear(object.Refs)
	}
	f.update(func(tx *qgraph.Tx) error { return tx.Delete(key) })
	requireEqual(t, f.get(key).Exists, false)
}

func TestOwnWriteIsCachedWithItsVersion(t *testing.T) {
	f := newFixture(t)
	key := f.formatKey("a")
	f.update(func(tx *qgraph.Tx) error { return tx.Put(key, nil) })
	stats := f.update(func(tx *qgraph.Tx) error {
		_, err := tx.Get(key)
		return errors.Join(err, tx.Put(key, []byte("second")))
	})
	requireEqual(t, []int{stats.Attempts, stats.CacheHits}, []int{1, 1})
}

func TestCacheServesReadsAndNeverAStaleResult(t *testing.T) {
	f := newFixture(t)
	key, other := f.formatKey("a"), f.connectPeer()
	f.put(key, "0")
	requireEqual(t, f.update(incrementNumber(key)).CacheHits, 1)
	for i := range 50 {
		other.update(incrementNumber(key))
		requireEqual(t, string(f.get(key).Value), i+2)
	}
	uncached := f.connect(qgraph.Config{Addresses: addresses, CacheBytes: -1})
	uncached.update(incrementNumber(key))
	requireEqual(t, uncached.update(incrementNumber(key)).CacheHits, 0)
}

// runConcurrently calls step stepCount times on each of clientCount new clients.
func (f *fixture) runConcurrently(clientCount, stepCount int, step func(client *fixture, index int) error) {
	var group sync.WaitGroup
	for i := range clientCount {
		client := f.connectPeer()
		group.Go(func() {
			for j := range stepCount {
				if err := step(client, i*stepCount+j); err != nil {
					f.t.Error(err)
				}
			}
		})
	}
	group.Wait()
}

func TestContendedUpdatesLoseNothing(t *testing.T) {
	f := newFixture(t)
	keys := f.listKeys(2)
	f.runConcurrently(16, 25, func(client *fixture, index int) error {
		return client.Update(f.ctx, func(tx *qgraph.Tx) error {
			return errors.Join(incrementNumber(keys[index%2])(tx), incrementNumber(keys[1-index%2])(tx))
		})
	})
	requireEqual(t, []string{string(f.get(keys[0]).Value), string(f.get(keys[1]).Value)}, []int{400, 400})
}

func TestCounters(t *testing.T) {
	f := newFixture(t)
	key := f.formatKey("depot")
	requireError(t, f.Update(f.ctx, func(tx *qgraph.Tx) error { return tx.Add(key, "n", 1) }), qgraph.ErrNotFound)
	requireCounter := func(expected int64, change func(*qgraph.Tx) error) {
		t.Helper()
		for _, function := range []func(*qgraph.Tx) error{change, func(*qgraph.Tx) error { return nil }} {
			var actual int64
			f.update(func(tx *qgraph.Tx) (err error) {
				changeError := function(tx)
				actual, err = tx.GetCounter(key, "n")
				return errors.Join(changeError, err)
			})
			requireEqual(t, actual, expected)
		}
	}
	requireCounter(30, func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put(key, nil), tx.Add(key, "n", 40), tx.Add(key, "n", -10))
	})
	requireCounter(30, func(tx *qgraph.Tx) error { return tx.Put(key, []byte("keeps counters")) })
	requireError(t, f.Update(f.ctx, func(tx *qgraph.Tx) error {
		return errors.Join(tx.Add(key, "n", 10, qgraph.Max(39)), tx.Add(key, "n", -10))
	}), qgraph.ErrBound)
	var refusedCount atomic.Int32
	f.runConcurrently(8, 5, func(client *fixture, _ int) error {
		err := client.Update(f.ctx, func(tx *qgraph.Tx) error { return tx.Add(key, "n", -1, qgraph.Min(0)) })
		if errors.Is(err, qgraph.ErrBound) {
			refusedCount.Add(1)
			return nil
		}
		return err
	})
	requireEqual(t, refusedCount.Load(), 10)
	requireCounter(7, func(tx *qgraph.Tx) error { return tx.Add(key, "n", 7) })
	requireCounter(2, func(tx *qgraph.Tx) error { return errors.Join(tx.Delete(key), tx.Put(key, nil), tx.Add(key, "n", 2)) })
	requireCounter(0, func(tx *qgraph.Tx) error { return tx.Delete(key) })
}

func TestRefEdits(t *testing.T) {
	f := newFixture(t)
	key := f.formatKey("truck")
	a, b, c := qgraph.Ref{Label: "load", Key: "a"}, qgraph.Ref{Label: "load", Key: "b"}, qgraph.Ref{Label: "load", Key: "c"}
	requireError(t, f.Update(f.ctx, func(tx *qgraph.Tx) error { return tx.AddRef(key, a) }), qgraph.ErrNotFound)
	f.update(func(tx *qgraph.Tx) error { return errors.Join(tx.Put(key, []byte("value"), a), tx.AddRef(key, b)) })
	var own qgraph.Object
	f.update(func(tx *qgraph.Tx) (err error) {
		editError := errors.Join(tx.RemoveRef(key, a), tx.AddRef(key, c), tx.AddRef(key, b))
		own, err = tx.Get(key)
		return errors.Join(editError, err)
	})
	for _, object := range []qgraph.Object{own, f.get(key)} {
		requireEqual(t, []any{string(object.Value), object.Refs}, []any{"value", []qgraph.Ref{b, c}})
	}
	f.runConcurrently(8, 5, func(client *fixture, index int) error {
		return client.Update(f.ctx, func(tx *qgraph.Tx) error { return tx.AddRef(key, qgraph.Ref{Key: fmt.Sprint(index)}) })
	})
	requireEqual(t, len(f.get(key).Refs), 42)
}

func joinKeys(objects []qgraph.Object, prefix string) string {
	var names []string
	for _, object := range objects {
		names = append(names, strings.TrimPrefix(object.Key, prefix))
	}
	return strings.Join(names, " ")
}

func TestTraverse(t *testing.T) {
	f := newFixture(t)
	newRef := func(label, name string) qgraph.Ref { return qgraph.Ref{Label: label, Key: f.formatKey(name)} }
	f.put(f.formatKey("depot"), "", newRef("truck", "t1"), newRef("truck", "t2"))
	f.put(f.formatKey("t1"), "", newRef("load", "s1"), newRef("depot", "depot"))
	f.put(f.formatKey("t2"), "", newRef("load", "s1"), newRef("load", "dangling"))
	f.put(f.formatKey("s1"), "")
	for expected, traversal := range map[string]qgraph.Traversal{
		"depot":                   {},
		"depot t1 t2 s1 dangling": {Depth: 100},
		"depot t1 t2":             {Depth: 100, Labels: []string{"truck"}},
		"depot t1 t2 s1":          {Depth: 2, Limit: 4},
	} {
		traversal.Roots = []string{f.formatKey("depot")}
		f.connectPeer().update(func(tx *qgraph.Tx) error {
			objects, err := tx.Traverse(traversal)
			requireEqual(t, joinKeys(objects, f.prefix), expected)
			return err
		})
	}
	f.connectPeer().update(func(tx *qgraph.Tx) error {
		writeError := errors.Join(tx.Delete(f.formatKey("t2")), tx.AddRef(f.formatKey("t1"), newRef("load", "s2")))
		objects, err := tx.Traverse(qgraph.Traversal{Roots: []string{f.formatKey("depot")}, Depth: 2})
		requireEqual(t, joinKeys(objects, f.prefix), "depot t1 t2 s1 s2")
		return errors.Join(writeError, err)
	})
}

func TestScanMergesOwnWritesAndPages(t *testing.T) {
	f := newFixture(t)
	prefix := f.formatKey("{d}/")
	for _, name := range []string{"a", "c", "d", "e"} {
		f.put(prefix+name, "")
	}
	f.put(f.formatKey("{d}0"), "outside the prefix")
	var pages []string
	f.update(func(tx *qgraph.Tx) error {
		pages = nil
		requireError(t, errors.Join(tx.Put(prefix+"b", nil), tx.Delete(prefix+"c"), tx.Put(prefix+"d", nil), tx.Put(prefix+"f", nil)), nil)
		for options := (qgraph.ScanOptions{Limit: 2}); ; {
			page, err := tx.Scan(prefix, options)
			if pages = append(pages, joinKeys(page, prefix)); err != nil || len(page) < options.Limit {
				return err
			}
			options.After = page[len(page)-1].Key
		}
	})
	requireEqual(t, strings.Join(pages, "|"), "a b|d e|f")
}

func TestScanPreventsPhantoms(t *testing.T) {
	f := newFixture(t)
	prefix := f.formatKey("{d}/")
	f.runConcurrently(8, 4, func(client *fixture, index int) error {
		return client.Update(f.ctx, func(tx *qgraph.Tx) error {
			if objects, err := tx.Scan(prefix, qgraph.ScanOptions{}); err != nil || len(objects) >= 10 {
				return err
			}
			return tx.Put(fmt.Sprint(prefix, index), nil)
		})
	})
	f.update(func(tx *qgraph.Tx) error {
		objects, err := tx.Scan(prefix, qgraph.ScanOptions{})
		requireEqual(t, len(objects), 10)
		return err
	})
}

func TestLargestTransactions(t *testing.T) {
	f := newFixture(t)
	root, prefix := f.formatKey("root"), f.formatKey("{d}/")
	var refs []qgraph.Ref
	for i := range qgraph.MaxWrittenObjects {
		refs = append(refs, qgraph.Ref{Key: fmt.Sprint(prefix, i)})
	}
	f.put(root, "", refs...)
	f.update(func(tx *qgraph.Tx) (err error) {
		for _, ref := range refs {
			err = errors.Join(err, tx.Put(ref.Key, make([]byte, 1600)))
		}
		return err
	})
	var scanned, reached, absent []qgraph.Object
	keys := f.listKeys(qgraph.MaxReadObjects - len(refs) - 1)
	requireError(t, f.connectPeer().View(f.ctx, func(tx *qgraph.Tx) error {
		var errs [3]error
		reached, errs[0] = tx.Traverse(qgraph.Traversal{Roots: []string{root}, Depth: 1})
		scanned, errs[1] = tx.Scan(prefix, qgraph.ScanOptions{})
		absent, errs[2] = tx.GetMany(keys...)
		return errors.Join(errs[:]...)
	}), nil)
	requireEqual(t, []int{len(scanned), len(reached), len(absent)}, []int{len(refs), len(refs) + 1, len(keys)})
	f.put(root, strings.Repeat("x", qgraph.MaxObjectBytes-4))
	requireError(t, f.Update(f.ctx, func(tx *qgraph.Tx) error { return tx.AddRef(root, refs[0]) }), qgraph.ErrTooLarge)
}

func TestRefusedArguments(t *testing.T) {
	f := newFixture(t)
	marker := f.formatKey("marker")
	putMany := func(count, size int) func(*qgraph.Tx) error {
		return func(tx *qgraph.Tx) error {
			for _, key := range f.listKeys(count) {
				_ = tx.Put(key, make([]byte, size)) // an ignored error prevents the commit too
			}
			return nil
		}
	}
	for message, test := range map[string]struct {
		function func(*qgraph.Tx) error
		expected error
	}{
		"key is empty":    {func(tx *qgraph.Tx) error { return tx.Delete("") }, qgraph.ErrInvalid},
		"UTF-8":           {func(tx *qgraph.Tx) error { return tx.Delete("\xff") }, qgraph.ErrInvalid},
		"reserved prefix": {func(tx *qgraph.Tx) error { _, err := tx.Get("\x00layout"); return err }, qgraph.ErrInvalid},
		"reference":       {func(tx *qgraph.Tx) error { return tx.Put("a", nil, qgraph.Ref{}) }, qgraph.ErrInvalid},
		"counter name":    {func(tx *qgraph.Tx) error { return tx.Add("a", "", 1) }, qgraph.ErrInvalid},
		"{tag}":           {func(tx *qgraph.Tx) error { _, err := tx.Scan("a{b", qgraph.ScanOptions{}); return err }, qgraph.ErrInvalid},
		"read nothing":    {(*qgraph.Tx).Wait, qgraph.ErrInvalid},
		"limit is 1024":   {func(tx *qgraph.Tx) error { return tx.Delete(strings.Repeat("k", 1025)) }, qgraph.ErrTooLarge},
		"1 MiB":           {putMany(1, qgraph.MaxObjectBytes+1), qgraph.ErrTooLarge},
		"16 MiB":          {putMany(17, qgraph.MaxObjectBytes-10), qgraph.ErrTooLarge},
		"limit is 10000":  {putMany(qgraph.MaxWrittenObjects, 0), qgraph.ErrTooLarge},
		"limit is 100000": {func(tx *qgraph.Tx) error { _, err := tx.GetMany(f.listKeys(100_001)...); return err }, qgraph.ErrTooLarge},
	} {
		err := f.Update(f.ctx, func(tx *qgraph.Tx) error { return errors.Join(tx.Put(marker, nil), test.function(tx)) })
		if !errors.Is(err, test.expected) || !strings.Contains(err.Error(), message) {
			t.Errorf("got %v, expected %v that mentions %q", err, test.expected, message)
		}
	}
	requireError(t, f.View(f.ctx, func(tx *qgraph.Tx) error { return tx.Put(marker, nil) }), qgraph.ErrReadOnly)
	requireEqual(t, f.get(marker).Exists, false)
}

func TestFailedFunctionCommitsNothing(t *testing.T) {
	f := newFixture(t)
	key, failure := f.formatKey("a"), errors.New("the function's error")
	var leaked *qgraph.Tx
	requireError(t, f.Update(f.ctx, func(tx *qgraph.Tx) error { leaked = tx; return errors.Join(incrementNumber(key)(tx), failure) }), failure)
	requireError(t, leaked.Put(key, nil), qgraph.ErrTxDone)
	func() {
		defer func() { requireEqual(t, recover(), failure) }()
		f.update(func(tx *qgraph.Tx) error { _ = incrementNumber(key)(tx); panic(failure) })
	}()
	ctx, cancel := context.WithCancel(f.ctx)
	requireError(t, f.Update(ctx, func(tx *qgraph.Tx) error { cancel(); return tx.Put(key, nil) }), context.Canceled)
	requireEqual(t, f.get(key).Exists, false)
	requireError(t, f.Close(), nil)
	requireError(t, f.Update(f.ctx, incrementNumber(key)), qgraph.ErrClosed)
}

func TestNestedTransactionUndoesOnlyItsWrites(t *testing.T) {
	f := newFixture(t)
	keys, failure := f.listKeys(2), errors.New("nested failure")
	var counter int64
	f.update(func(tx *qgraph.Tx) (err error) {
		requireError(t, errors.Join(tx.Put(keys[0], []byte("outer")), tx.Add(keys[0], "n", 1)), nil)
		requireError(t, tx.Nest(func(tx *qgraph.Tx) error {
			inner := tx.Nest(func(tx *qgraph.Tx) error { return errors.Join(tx.Put(keys[1], nil), tx.Add(keys[0], "n", 10)) })
			return errors.Join(inner, tx.Delete(keys[0]), failure)
		}), failure)
		requireError(t, tx.Nest(func(tx *qgraph.Tx) error { return tx.Put("", nil) }), qgraph.ErrInvalid)
		requireError(t, tx.Nest(func(tx *qgraph.Tx) error { return tx.Add(keys[0], "n", 100) }), nil)
		counter, err = tx.GetCounter(keys[0], "n")
		return err
	})
	requireEqual(t, []any{string(f.get(keys[0]).Value), f.get(keys[1]).Exists, counter}, []any{"outer", false, 101})
}

func TestWaitEndsOnEachKindOfChange(t *testing.T) {
	f := newFixture(t)
	key, prefix, writer := f.formatKey("a"), f.formatKey("{d}/"), f.connectPeer()
	changes := []func(*qgraph.Tx) error{
		func(tx *qgraph.Tx) error { return tx.Put(key, nil) },
		func(tx *qgraph.Tx) error { return tx.Add(key, "n", 1) },
		func(tx *qgraph.Tx) error { return tx.Put(prefix+"a", nil) },
	}
	waitForChanges := func(expectedCount int, beforeWait func()) func(*qgraph.Tx) error {
		return func(tx *qgraph.Tx) error {
			object, _ := tx.Get(key)
			count, _ := tx.GetCounter(key, "n")
			scanned, err := tx.Scan(prefix, qgraph.ScanOptions{})
			if err != nil || (object.Exists && 1+int(count)+len(scanned) == expectedCount) {
				return err
			}
			beforeWait()
			return tx.Wait()
		}
	}
	for i, change := range changes {
		written := make(chan error, 1)
		f.update(waitForChanges(i+1, sync.OnceFunc(func() {
			time.AfterFunc(50*time.Millisecond, func() { written <- writer.Update(f.ctx, change) })
		})))
		requireError(t, <-written, nil)
	}
	ctx, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
	defer cancel()
	requireError(t, f.View(ctx, waitForChanges(-1, func() {})), context.DeadlineExceeded)
}

func TestIdempotencyKeyCommitsOnce(t *testing.T) {
	f := newFixture(t)
	key, option := f.formatKey("a"), qgraph.WithIdempotencyKey(f.formatKey("request"))
	requireError(t, f.Update(f.ctx, func(*qgraph.Tx) error { return qgraph.ErrBound }, option), qgraph.ErrBound)
	f.runConcurrently(8, 2, func(client *fixture, _ int) error { return client.Update(f.ctx, incrementNumber(key), option) })
	requireEqual(t, f.update(func(*qgraph.Tx) error { panic("a repeat ran its function") }, option).Replayed, true)
	requireEqual(t, string(f.get(key).Value), 1)
}

func TestTypedHelpers(t *testing.T) {
	f := newFixture(t)
	keys, ref := f.listKeys(2), qgraph.Ref{Label: "next", Key: "a"}
	var message wrapperspb.StringValue
	f.update(func(tx *qgraph.Tx) error {
		return errors.Join(
			qgraph.PutJSON(tx, keys[0], []int{1}, ref),
			qgraph.ModifyJSON(tx, keys[0], func(list *[]int) error { *list = append(*list, 2); return nil }),
			qgraph.PutProto(tx, keys[1], wrapperspb.String("text")),
			qgraph.GetProto(tx, keys[1], &message))
	})
	object := f.get(keys[0])
	requireEqual(t, []any{string(object.Value), object.Refs, message.Value}, []any{"[1,2]", []qgraph.Ref{ref}, "text"})
	if _, err := qgraph.DecodeJSON[int](f.get(keys[1])); err == nil || !strings.Contains(err.Error(), keys[1]) {
		t.Fatalf("got %v, expected an error that names the key", err)
	}
}

func TestClientDoesNotLinkTheStorageEngine(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", ".").Output()
	requireError(t, err, nil)
	requireEqual(t, slices.ContainsFunc(strings.Fields(string(output)), func(path string) bool { return strings.Contains(path, "pebble") }), false)
}
