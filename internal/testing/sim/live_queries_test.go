package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// newLiveIndexScenario is newIndexScenario on a quiet cluster with several shards.
func newLiveIndexScenario(script func(*simulation, *indexAdministration)) scenario {
	quiet := newIndexScenario(script)
	quiet.configure = func(c *config) {
		configureQuietReplicaSet(c)
		configureSize(5, 1, 8)(c)
	}
	return quiet
}

// followQuery passes each frame to handleFrame. The result returns the error that has ended the watch, or nil.
func (s *simulation) followQuery(query txn.Query, handleFrame func(txn.Frame)) (getError func() error) {
	return s.followLiveQuery(txn.WatchOptions{Query: &query, Interval: time.Millisecond}, handleFrame)
}

// followLiveQuery is followQuery for any options.
func (s *simulation) followLiveQuery(options txn.WatchOptions, handleFrame func(txn.Frame)) (getError func() error) {
	var err error
	c := s.addClient(0)
	c.startTask(func(t *task) {
		var watcher *txn.Watcher
		if watcher, err = c.engine.Watch(t, options); err != nil {
			return
		}
		defer watcher.Close()
		for !s.isLoadEnding && !t.isStopped {
			t.deadline = s.now + time.Second
			if frame, nextErr := watcher.Next(t); nextErr == nil {
				handleFrame(frame)
			} else if t.Err() == nil {
				err = nextErr
				return
			}
		}
	})
	return func() error { return err }
}

// Each member is edited a few commits after it has joined, which is sooner than its page can be read.
func TestLiveQueryProgressesWhileNewMembersKeepChanging(t *testing.T) {
	t.Parallel()
	const editDistance, expectedFrameCount = 3, 10
	formatValue := func(number int, isEdited bool) string {
		return fmt.Sprintf(`{"slot":%d,"edited":%t}`, number, isEdited)
	}
	formatKey := func(number int) string { return fmt.Sprint("slot/", number) }
	newLiveIndexScenario(func(s *simulation, _ *indexAdministration) {
		values, frameCount := map[string]string{}, 0
		s.followQuery(txn.Query{Index: "slot", Start: 0, Reverse: true, Limit: 2 * editDistance}, func(frame txn.Frame) {
			for _, object := range frame.Objects {
				values[object.Key] = string(object.Value)
			}
			var newest int
			for i, key := range frame.Members {
				if i == 0 {
					_, _ = fmt.Sscanf(key, "slot/%d", &newest) // the comparison below fails if this does
				}
				if expected := formatValue(newest-i, i >= editDistance); values[key] != expected {
					s.failf("member %d of %q is %s, expected %s", i, frame.Members, values[key], expected)
				}
			}
			frameCount++
		})
		writer := s.addClient(0)
		writer.startTask(func(t *task) {
			for number := 0; frameCount < expectedFrameCount && !t.isStopped; number++ {
				if err := writer.engine.Run(t, txn.Options{}, func(tx *txn.Tx) error {
					return errors.Join(tx.Put(formatKey(number), []byte(formatValue(number, false))),
						tx.Put(formatKey(number-editDistance), []byte(formatValue(number-editDistance, true))))
				}); err != nil && !t.isStopped {
					s.failf("write %d: %w", number, err)
				}
			}
		})
		s.waitUntil("the frames", 3*time.Second, func() error {
			if frameCount < expectedFrameCount {
				return fmt.Errorf("got %d, expected %d", frameCount, expectedFrameCount)
			}
			return nil
		})
	}).run(t)
}

// A slow link delays a commit's decision at one of its partitions, whose leader meanwhile closes later times.
func TestLiveRangeWaitsForUndecidedEntries(t *testing.T) {
	t.Parallel()
	const pairCount = 30
	newLiveIndexScenario(func(s *simulation, _ *indexAdministration) {
		memberCount := 0
		s.followQuery(txn.Query{Index: "slot"}, func(frame txn.Frame) {
			if memberCount = len(frame.Members); memberCount%2 != 0 {
				s.failf("the members %q have half of a transaction", frame.Members)
			}
		})
		for pair := range pairCount {
			slowed := s.getLink(drawElement(s.random, s.servers[:2]...).id, drawElement(s.random, s.servers[2:]...).id)
			slowed.extraLatency = 80 * time.Millisecond
			err := s.runTransaction(s.servers[:2], livenessTimeout, func(tx *txn.Tx) error {
				return errors.Join(putSlot(tx, fmt.Sprint("slot/{t}a", pair), 2*pair), putSlot(tx, fmt.Sprint("slot/{t}b", pair), 2*pair+1))
			})
			if err != nil {
				s.failf("pair %d: %w", pair, err)
			}
			s.runFor(200 * time.Millisecond)
			slowed.extraLatency = 0
		}
		s.waitUntil("the last pair", livenessTimeout, func() error {
			if memberCount != 2*pairCount {
				return fmt.Errorf("the query has %d members, expected %d", memberCount, 2*pairCount)
			}
			return nil
		})
	}).run(t)
}

// The first page of each partition has only some of its entries, and all of those leave.
func TestLiveCountWithALimitReadsPastItsFirstPages(t *testing.T) {
	t.Parallel()
	const objectCount = 400
	newLiveIndexScenario(func(s *simulation, _ *indexAdministration) {
		changeObjects := func(count int, change func(tx *txn.Tx, key string, number int) error) {
			if err := s.runTransaction(nil, livenessTimeout, func(tx *txn.Tx) (err error) {
				for number := range count {
					err = errors.Join(err, change(tx, fmt.Sprint("slot/", number), number))
				}
				return err
			}); err != nil {
				s.failf("%w", err)
			}
		}
		var counts []int
		waitForCounts := func(expected ...int) {
			s.waitUntil("a frame", livenessTimeout, func() error {
				if !slices.Equal(counts, expected) {
					return fmt.Errorf("the counts are %v, expected %v", counts, expected)
				}
				return nil
			})
		}
		changeObjects(objectCount, putSlot)
		s.runFor(time.Second)
		s.followLiveQuery(txn.WatchOptions{Query: &txn.Query{Index: "slot", Limit: 2}, Count: true}, func(frame txn.Frame) {
			counts = append(counts, frame.Totals.Count)
		})
		waitForCounts(2)
		changeObjects(objectCount-1, func(tx *txn.Tx, key string, _ int) error { return tx.Delete(key) })
		waitForCounts(2, 1)
	}).run(t)
}

func TestDropEndsALiveQueryBeforeItsEntriesAreDeleted(t *testing.T) {
	t.Parallel()
	newLiveIndexScenario(func(s *simulation, indexes *indexAdministration) {
		if err := s.runTransaction(nil, livenessTimeout, func(tx *txn.Tx) error { return putSlot(tx, "slot/a", 1) }); err != nil {
			s.failf("%w", err)
		}
		getError := s.followQuery(txn.Query{Index: "slot"}, func(frame txn.Frame) {
			if len(frame.Removed) > 0 {
				s.failf("the live query has lost %q, which is unchanged", frame.Removed)
			}
		})
		s.runFor(time.Second)
		indexes.runToCompletion("the drop", &wire.IndexRequest{Drop: new("slot")})
		s.waitUntil("the end of the watch", 3*time.Second, func() error {
			if err := getError(); !errors.Is(err, txn.ErrInvalid) {
				return fmt.Errorf("its error is %v, expected %v", err, txn.ErrInvalid)
			}
			return nil
		})
	}).run(t)
}

// Each commit adds an object to the traversal, and edits the one that was added three commits earlier.
// In the control, the commit that adds an object also writes it.
func TestLiveTraversalProgressesWhileItGainsIdleObjectsThatAreEdited(t *testing.T) {
	t.Parallel()
	const editDistance, duration, minFrameCount = 3, 2 * time.Second, 8
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isIdle bool) error {
		s, keys := startShardedClusterWithCache(t, 64<<20, 8), listNumberedKeys("load/", 2000)
		for chunk := range slices.Chunk(keys, 500) {
			s.mustCommit(t, applyToKeys(chunk, func(tx *txn.Tx, key string) error { return tx.Put(key, nil) }))
		}
		frameCount, traversal := 0, &txn.Traversal{Roots: []string{"truck"}, Depth: 1}
		getError := s.followLiveQuery(txn.WatchOptions{Traversal: traversal, Interval: time.Millisecond}, func(txn.Frame) { frameCount++ })
		s.runFor(time.Second)
		frameCount = 0
		for index, end := 2*editDistance, s.now+duration; s.now < end; index++ {
			err := s.runTransaction(nil, livenessTimeout, func(tx *txn.Tx) (err error) {
				var refs []txn.Ref
				for _, key := range keys[index-2*editDistance : index+1] {
					refs = append(refs, txn.Ref{Label: "load", Key: key})
				}
				if !isIdle {
					err = tx.Put(keys[index], []byte("added"))
				}
				return errors.Join(err, tx.Put("truck", nil, refs...), tx.Put(keys[index-editDistance], []byte("edited")))
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		if err := getError(); err != nil {
			t.Fatal(err)
		}
		if t.Logf("isIdle=%t: %d frames", isIdle, frameCount); frameCount < minFrameCount {
			return fmt.Errorf("the traversal got %d frames in %v, expected at least %d", frameCount, duration, minFrameCount)
		}
		return nil
	}))
}
