package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

var errInjected = errors.New("injected failure")

// faultyStore is one Writer's access to a store. Some of its uploads fail, before or after they take effect.
type faultyStore struct {
	objectstore.Store
	putCount   atomic.Int64
	hasCrashed atomic.Bool
}

func (s *faultyStore) Put(ctx context.Context, name string, content io.Reader) error {
	number := s.putCount.Add(1)
	if s.hasCrashed.Load() || number%7 == 0 {
		return errInjected
	}
	if err := s.Store.Put(ctx, name, content); err != nil || number%11 != 0 {
		return err
	}
	return errInjected
}

// state describes each object and index entry by its key.
type state map[string]string

func (s state) addObjects(objects ...*wire.SnapshotObject) error {
	for _, object := range objects {
		if strings.HasPrefix(object.Key, keyspace.SystemPrefix) && !index.IsEntryKey(object.Key) {
			continue
		} else if s[object.Key] != "" {
			return fmt.Errorf("the key %q is repeated", object.Key)
		}
		s[object.Key] = fmt.Sprintf("%q %v, group %d", object.Content, object.Counters, object.Placement.GetGroup())
	}
	return nil
}

func (s state) requireEqual(t *testing.T, expected state, cursor string) {
	t.Helper()
	for _, keys := range []state{expected, s} {
		for key := range keys {
			if s[key] != expected[key] {
				t.Fatalf("as of %s, %q is %s, expected %s", cursor, key, s[key], expected[key])
			}
		}
	}
}

// captureState reads the servers' stored objects, so it does not depend on the change feed.
func captureState(ctx context.Context, connected *session.Session) (captured state, cursor string, _ error) {
	captured = state{}
	err := backup.WithCapture(ctx, connected, func(capture *backup.Capture) (err error) {
		cursor = capture.FormatCursor()
		for shard := 0; shard < capture.CountShards() && err == nil; shard++ {
			err = capture.ReadShard(ctx, shard, func(object *wire.SnapshotObject) error { return captured.addObjects(object) })
		}
		return err
	})
	return captured, cursor, err
}

// changeTrucks creates, deletes, moves and counts, or swaps two unique values.
func changeTrucks(tx *txn.Tx, random *rand.Rand) error {
	keys := []string{fmt.Sprint("truck/", random.IntN(200)), fmt.Sprint("truck/", 200+random.IntN(200))}
	trucks, err := tx.GetMany(keys...)
	if err != nil {
		return err
	}
	newValue := fmt.Appendf(nil, `{"plate":"%x","depot":%d,"notes":"%200d"}`, random.Uint64(), random.IntN(5), 0)
	switch operation, side := random.IntN(8), random.IntN(2); {
	case !trucks[side].Exists:
		return tx.Put(keys[side], newValue)
	case operation == 0:
		return tx.Delete(keys[side])
	case operation == 1:
		return errors.Join(tx.Delete(keys[side]), tx.Put(keys[side], newValue))
	case operation == 2:
		return tx.SetGroup(keys[side], fmt.Sprint("depot", random.IntN(5)))
	case trucks[1-side].Exists:
		return errors.Join(tx.Put(keys[0], trucks[1].Value), tx.Put(keys[1], trucks[0].Value), tx.Add(keys[0], "loads", 1), tx.Add(keys[1], "loads", -1))
	}
	return nil
}

// faultRun has a cluster under load, its Writer, and the states that it has had.
type faultRun struct {
	t           *testing.T
	cluster     *devcluster.Cluster
	archive     *Archive
	observer    *session.Session
	commitCount atomic.Int64
	states      map[string]state // by cursor
	lastCursor  string
	crashWriter func()
}

func (r *faultRun) connect() *session.Session {
	connected, err := session.Connect(r.t.Context(), session.Config{Addresses: r.cluster.GetAddresses()})
	requireNoError(r.t, err)
	r.t.Cleanup(connected.Close)
	return connected
}

// startWriter has ranges of a few transactions, so that it reads many at once.
func (r *faultRun) startWriter() {
	store := &faultyStore{Store: r.archive.Store}
	w := &Writer{Archive: &Archive{Store: store}, Session: r.connect(), FullInterval: 4 * time.Second, RangeBytes: 2 << 10, Report: func(string) {}}
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil { // a start fails during a failover
			r.t.Logf("the writer has ended: %v", w.Run(ctx))
		}
	})
	r.crashWriter = sync.OnceFunc(func() {
		store.hasCrashed.Store(true)
		cancel()
		w.Session.Close()
		running.Wait()
	})
}

func (r *faultRun) waitUntil(goal string, check func() error) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			r.t.Fatalf("waiting for %s: %v", goal, err)
		}
	}
}

// recordState waits for further commits, and captures the state while they go on.
func (r *faultRun) recordState() {
	expectedCount := r.commitCount.Load() + 300
	r.waitUntil("a state", func() error {
		if count := r.commitCount.Load(); count < expectedCount {
			return fmt.Errorf("%d commits, expected %d", count, expectedCount)
		}
		captured, cursor, err := captureState(r.t.Context(), r.observer)
		if err == nil {
			r.states[cursor], r.lastCursor = captured, cursor
		}
		return err
	})
}

func (r *faultRun) findPoint(cursor string) (point *Point) {
	r.waitUntil("the archive to have "+cursor, func() (err error) {
		point, err = r.archive.FindPoint(r.t.Context(), Selector{Cursor: cursor})
		return err
	})
	return point
}

func (r *faultRun) injectFaults() {
	requireNoError(r.t, r.cluster.Kill(0))
	r.recordState()
	r.crashWriter()
	r.recordState()
	requireNoError(r.t, r.cluster.Restart(0))
	r.startWriter()
	r.recordState()
	requireNoError(r.t, r.cluster.WaitUntilReady(r.t.Context()))
	requireNoError(r.t, r.cluster.Pause(1))
	r.recordState()
	requireNoError(r.t, r.cluster.Resume(1))
	lostAfter := r.lastCursor
	r.recordState()
	r.findPoint(r.lastCursor)
	r.crashWriter()
	deleteFiles(r.t, r.archive, changesDirectory, lostAfter, r.lastCursor)
	r.recordState()
	r.startWriter()
	r.recordState()
}

func TestEveryRestoredCutIsTheStateOfTheSourceDespiteFaults(t *testing.T) {
	config := devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 8}
	r := &faultRun{t: t, cluster: clustertest.Start(t, config), archive: openArchive(t, t.TempDir()), states: map[string]state{}}
	r.observer = r.connect()
	for _, field := range []string{"plate", "depot"} {
		definition := &wire.IndexDefinition{Name: field, Prefix: "truck/", Fields: []string{field}, IsUnique: field == "plate"}
		_, err := r.observer.Engine.CreateIndex(t.Context(), definition, nil)
		requireNoError(t, err)
	}
	loadCtx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	for worker, client := range []*session.Session{r.connect(), r.connect(), r.connect(), r.connect()} {
		load.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(worker))); loadCtx.Err() == nil; {
				if client.Engine.Run(loadCtx, txn.Options{}, func(tx *txn.Tx) error { return changeTrucks(tx, random) }) == nil {
					r.commitCount.Add(1)
				}
			}
		})
	}
	r.startWriter()
	defer func() { r.crashWriter() }()
	r.findPoint("")
	r.injectFaults()
	stopLoad()

	for cursor, expected := range r.states {
		objects := maps.Clone(expected)
		maps.DeleteFunc(objects, func(key, _ string) bool { return index.IsEntryKey(key) })
		for _, memoryBytes := range []int{DefaultMemoryBytes, 20_000} {
			actual, replay := state{}, &Replay{Point: r.findPoint(cursor), MemoryBytes: memoryBytes, Progress: backup.SilentProgress{}}
			requireNoError(t, replay.ReadObjects(t.Context(), "", "", func(objects []*wire.SnapshotObject) error { return actual.addObjects(objects...) }))
			actual.requireEqual(t, objects, cursor)
		}
	}

	var file bytes.Buffer
	requireNoError(t, (&Replay{Point: r.findPoint(r.lastCursor), MemoryBytes: 20_000, Progress: backup.SilentProgress{}}).WriteBackup(t.Context(), &file))
	target := startSmallCluster(t)
	_, err := backup.Restore(t.Context(), target, bytes.NewReader(file.Bytes()), backup.SilentProgress{})
	requireNoError(t, err)
	restored, _, err := captureState(t.Context(), target)
	requireNoError(t, err)
	restored.requireEqual(t, r.states[r.lastCursor], r.lastCursor)
}
