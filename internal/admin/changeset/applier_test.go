package changeset_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/changeset"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startCluster returns the addresses of a cluster with a unique index on the member plate.
func startCluster(t *testing.T, shardCount int) []string {
	addresses := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: shardCount}).GetAddresses()
	definition := &wire.IndexDefinition{Name: "plate", Prefix: "truck/", Fields: []string{"plate"}, IsUnique: true}
	_, err := connect(t, session.Config{Addresses: addresses}).Engine.CreateIndex(t.Context(), definition, nil)
	requireNoError(t, err)
	return addresses
}

func connect(t *testing.T, config session.Config) *session.Session {
	connected, err := session.Connect(t.Context(), config)
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

// readState describes each object and index entry. It omits automatic groups, which each cluster may choose for itself.
func readState(t *testing.T, connected *session.Session) map[string]string {
	state := map[string]string{}
	addObject := func(object *wire.SnapshotObject) error {
		if strings.HasPrefix(object.Key, changeset.StateKey+"/") {
			return fmt.Errorf("the part %q of a redo log remains", object.Key)
		} else if strings.HasPrefix(object.Key, keyspace.SystemPrefix) && !index.IsEntryKey(object.Key) {
			return nil
		}
		state[object.Key] = fmt.Sprintf("%q %v", object.Content, object.Counters)
		if object.Placement.GetIsDeclared() {
			state[object.Key] += fmt.Sprint(" group ", object.Placement.Group)
		}
		return nil
	}
	requireNoError(t, backup.WithCapture(t.Context(), connected, func(captured *backup.Capture) (err error) {
		for shard := range captured.CountShards() {
			err = errors.Join(err, captured.ReadShard(t.Context(), shard, addObject))
		}
		return err
	}))
	return state
}

func requireEqualStates(t *testing.T, actual, expected map[string]string) {
	t.Helper()
	for _, state := range []map[string]string{expected, actual} {
		for key := range maps.Keys(state) {
			if actual[key] != expected[key] {
				t.Fatalf("%q is %s, expected %s", key, actual[key], expected[key])
			}
		}
	}
}

// source is a cluster with a random workload.
type source struct {
	*session.Session
	random     *rand.Rand
	cursor     string
	plateCount int
}

const truckCount = 60

func startSource(t *testing.T) *source {
	s := &source{Session: connect(t, session.Config{Addresses: startCluster(t, 5)}), random: rand.New(rand.NewPCG(1, 2))}
	requireNoError(t, s.SetChangeRetention(t.Context(), &wire.ChangeRetention{MaxAgeMs: 3_600_000, MaxBytes: 1 << 30}))
	s.cursor = feedcursor.Latest
	s.readChanges(t)
	return s
}

// changeTruck applies the operation with the given number.
func (s *source) changeTruck(tx *txn.Tx, operation int, key, otherKey string) error {
	objects, err := tx.GetMany(key, otherKey)
	if err != nil {
		return err
	}
	newValue := fmt.Appendf(nil, `{"plate":%d}`, s.plateCount)
	if s.plateCount%5 < 2 { // the redo log omits such a content unless it changes
		newValue = append(newValue, strings.Repeat(" ", 2000)...)
	}
	switch {
	case !objects[0].Exists || operation == 0:
		return tx.Put(key, newValue)
	case operation == 1:
		return tx.Delete(key)
	case operation == 2:
		return errors.Join(tx.Delete(key), tx.Put(key, newValue), tx.Add(key, "loads", 1))
	case operation == 3 && s.plateCount%2 == 0:
		return errors.Join(tx.Put(key, newValue), tx.SetGroup(key, "hull"))
	case operation == 3:
		return tx.SetGroup(key, []string{"", "leeds", "york"}[s.plateCount%3])
	case operation == 4:
		return tx.Add(key, []string{"trips", "loads"}[s.plateCount%2], int64(s.plateCount%7-3))
	case operation == 5: // two of these sum to a delta that exceeds int64
		value, err := tx.GetCounter(key, "extreme")
		return errors.Join(err, tx.Add(key, "extreme", map[bool]int64{true: math.MaxInt64, false: -math.MaxInt64}[value <= 0 && (value < 0 || s.plateCount%2 == 0)]))
	case objects[1].Exists:
		return errors.Join(tx.Put(key, objects[1].Value), tx.Put(otherKey, objects[0].Value))
	}
	return nil
}

// runWorkload returns the changes of transactionCount transactions.
func (s *source) runWorkload(t *testing.T, transactionCount int) *changeset.Set {
	for range transactionCount {
		s.plateCount++
		operation, key, otherKey := s.random.IntN(8), fmt.Sprint("truck/", s.random.IntN(truckCount)), fmt.Sprint("truck/", s.random.IntN(truckCount))
		requireNoError(t, s.Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error { return s.changeTruck(tx, operation, key, otherKey) }))
	}
	return s.readChanges(t)
}

func (s *source) readChanges(t *testing.T) *changeset.Set {
	set := changeset.NewSet()
	for hasMore := true; hasMore; {
		page, err := changefeed.Client{Runtime: s.Session}.ReadPage(t.Context(), &wire.ReadFeedRequest{After: s.cursor, IsComplete: true})
		requireNoError(t, err)
		for _, transaction := range page.Transactions {
			for _, change := range transaction.Changes {
				if !backup.IsClusterKey(change.Key) {
					set.Add(change)
				}
			}
		}
		s.cursor, hasMore = page.Cursor, page.HasMore
	}
	return set
}

// crashingRuntime cancels the Applier's context once remainingCommits have been sent.
type crashingRuntime struct {
	txn.Runtime
	remainingCommits atomic.Int64
	cancel           atomic.Pointer[context.CancelFunc]
}

func (r *crashingRuntime) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	response, sent, err := r.Runtime.Call(ctx, request, options)
	if request.GetCommit() != nil && r.remainingCommits.Add(-1) == 0 {
		(*r.cancel.Load())()
	}
	return response, sent, err
}

func (r *crashingRuntime) crashAfter(t *testing.T, commitCount int) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	r.cancel.Store(&cancel)
	r.remainingCommits.Store(int64(commitCount))
	return ctx
}

func TestTargetIsACutAfterEveryCrash(t *testing.T) {
	from, runtime := startSource(t), new(crashingRuntime)
	target := connect(t, session.Config{Addresses: startCluster(t, 7), WrapRuntime: func(inner txn.Runtime) txn.Runtime {
		runtime.Runtime = inner
		return runtime
	}})
	applier := &changeset.Applier{Session: target}
	cursor, err := applier.Recover(t.Context())
	requireNoError(t, err)
	states, completedCount := map[string]map[string]string{cursor: {}}, 0
	for _, commitCount := range []int{1000, 1, 2, 3, 5, 8, 11, 13, 15, 18, 22, 26, 1000} {
		set := from.runWorkload(t, 120)
		states[from.cursor] = readState(t, from.Session)
		applyErr := applier.Apply(runtime.crashAfter(t, commitCount), set, from.cursor)
		if applyErr != nil && commitCount == 1000 {
			t.Fatal(applyErr)
		}
		_, _ = applier.Recover(runtime.crashAfter(t, 1+from.random.IntN(12))) // it may be interrupted too
		cursor, err = applier.Recover(runtime.crashAfter(t, 1000))
		requireNoError(t, err)
		requireEqualStates(t, readState(t, target), states[cursor])
		if cursor != from.cursor {
			requireNoError(t, applier.Apply(t.Context(), set, from.cursor))
			requireEqualStates(t, readState(t, target), states[from.cursor])
		} else if applyErr != nil {
			completedCount++
		}
	}
	if completedCount == 0 {
		t.Error("Recover has completed no interrupted Apply")
	}
}

func TestRecoverFencesTheEarlierApplier(t *testing.T) {
	target := connect(t, session.Config{Addresses: startCluster(t, 7)})
	earlier, later := &changeset.Applier{Session: target}, &changeset.Applier{Session: target}
	_, err := earlier.Recover(t.Context())
	requireNoError(t, err)
	requireNoError(t, earlier.Apply(t.Context(), changeset.NewSet(), "first"))
	if cursor, err := later.Recover(t.Context()); cursor != "first" || err != nil {
		t.Fatalf("Recover returned %q and %v, expected the cursor of the empty set", cursor, err)
	}
	set := changeset.NewSet()
	set.Add(&wire.FeedChange{Key: "depot/1", IsWritten: true})
	if err := earlier.Apply(t.Context(), set, "second"); !errors.Is(err, changeset.ErrTakenOver) {
		t.Errorf("Apply returned %v, expected ErrTakenOver", err)
	}
	requireEqualStates(t, readState(t, target), nil)
}

func TestBacklogOfSeveralSegmentsIsWrittenOrRecovered(t *testing.T) {
	from, runtime := startSource(t), new(crashingRuntime)
	target := connect(t, session.Config{Addresses: startCluster(t, 7), WrapRuntime: func(inner txn.Runtime) txn.Runtime {
		runtime.Runtime = inner
		return runtime
	}})
	applier := &changeset.Applier{Session: target}
	_, err := applier.Recover(t.Context())
	requireNoError(t, err)
	for round := range 18 {
		var sets []*changeset.Set
		var cursors []string
		for range 6 {
			sets, cursors = append(sets, from.runWorkload(t, 12)), append(cursors, from.cursor)
		}
		written := make(chan error, 1)
		for index, set := range sets {
			_, err := applier.Append(t.Context(), set, cursors[index])
			requireNoError(t, err)
			if index == 2 { // the later segments are appended during this write
				go func() { _, err := applier.WriteBacklog(t.Context()); written <- err }()
			}
		}
		requireNoError(t, <-written)
		complete := applier.WriteBacklog
		if round%2 == 1 {
			_, _ = applier.WriteBacklog(runtime.crashAfter(t, round))
			complete = applier.Recover
		}
		if cursor, err := complete(runtime.crashAfter(t, math.MaxInt32)); err != nil || cursor != from.cursor {
			t.Fatalf("round %d returned %q and %v, expected the cursor %q", round, cursor, err, from.cursor)
		}
		requireEqualStates(t, readState(t, target), readState(t, from.Session))
	}
}

func TestRecoverCompletesALogOfTheEarlierFormat(t *testing.T) {
	target := connect(t, session.Config{Addresses: startCluster(t, 7)})
	encoder, err := zstd.NewWriter(nil)
	requireNoError(t, err)
	log := &wire.RedoLog{Bodies: []*wire.SnapshotObject{{Key: "depot/1", Content: txn.EncodeContent([]byte("leeds"), nil)}}}
	requireNoError(t, target.Engine.Run(t.Context(), txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
		return errors.Join(
			tx.Put(changeset.StateKey, []byte(`{"owner":1,"cursor":"first","log_number":7,"part_count":1,"next_part_count":1}`)),
			tx.Put(changeset.StateKey+"/1/0", encoder.EncodeAll(wire.Encode(log), nil)), tx.Put(changeset.StateKey+"/0/0", []byte("unfinished")))
	}))
	if cursor, err := (&changeset.Applier{Session: target}).Recover(t.Context()); cursor != "first" || err != nil {
		t.Fatalf("Recover returned %q and %v, expected the stored cursor", cursor, err)
	}
	requireEqualStates(t, readState(t, target), map[string]string{"depot/1": fmt.Sprintf("%q []", log.Bodies[0].Content)})
}

func TestSegmentOmitsLargeUnchangedContentAndStopsAnEarlierRelease(t *testing.T) {
	target := connect(t, session.Config{Addresses: startCluster(t, 7)})
	applier := &changeset.Applier{Session: target}
	_, err := applier.Recover(t.Context())
	requireNoError(t, err)
	value := make([]byte, 500_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // it never fails
	content, puts, adds := txn.EncodeContent(value, nil), changeset.NewSet(), changeset.NewSet()
	puts.Add(&wire.FeedChange{Key: "photo/1", IsWritten: true, Content: content})
	adds.Add(&wire.FeedChange{Key: "photo/1", Adds: []*wire.CounterDelta{{Counter: "views", Delta: 1}}})
	requireNoError(t, applier.Apply(t.Context(), puts, "first"))
	_, err = applier.Append(t.Context(), adds, "second")
	requireNoError(t, err)

	var objects []txn.Object
	requireNoError(t, target.Engine.Run(t.Context(), txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) (err error) {
		objects, err = tx.GetMany(changeset.StateKey)
		return err
	}))
	state := objects[0].Value
	if partCount := gjson.GetBytes(state, "segments.0.part_count").Int(); partCount != 1 {
		t.Errorf("the segment of one add has %d parts, expected 1", partCount)
	}
	var earlierFormat struct {
		PartCount int `json:"part_count"`
	}
	if json.Unmarshal(state, &earlierFormat) == nil {
		t.Errorf("an earlier release reads %s as a state with %d parts", state, earlierFormat.PartCount)
	}
	_, err = applier.Recover(t.Context())
	requireNoError(t, err)
	if readState(t, target)["photo/1"] != fmt.Sprintf("%q %v", content, []*wire.SnapshotCounter{{Name: "views", Value: 1}}) {
		t.Error("the object lacks its content or its counter")
	}
}

func TestMergedWritesMayChangeMoreEntriesThanOneTransaction(t *testing.T) {
	target, key := connect(t, session.Config{Addresses: startCluster(t, 3)}), "load/"+strings.Repeat("k", 995)
	for _, name := range []string{"tags", "labels"} {
		_, err := target.Engine.CreateIndex(t.Context(), &wire.IndexDefinition{Name: name, Prefix: "load/", Fields: []string{"numbers[]"}}, nil)
		requireNoError(t, err)
	}
	applier := &changeset.Applier{Session: target}
	_, err := applier.Recover(t.Context())
	requireNoError(t, err)
	for _, first := range []int{10_000, 20_000} { // each value has about 24 MiB of entries
		numbers := make([]string, 6000)
		for i := range numbers {
			numbers[i] = fmt.Sprint(first + i)
		}
		value, set := fmt.Appendf(nil, `{"numbers": [%s]}`, strings.Join(numbers, ",")), changeset.NewSet()
		set.Add(&wire.FeedChange{Key: key, IsWritten: true, Content: txn.EncodeContent(value, nil)})
		requireNoError(t, applier.Apply(t.Context(), set, fmt.Sprint(first)))
		requireNoError(t, target.Engine.Run(t.Context(), txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
			object, err := tx.Get(key)
			if err == nil && string(object.Value) != string(value) {
				err = fmt.Errorf("the object has %.30q, expected %.30q", object.Value, value)
			}
			return err
		}))
	}
}
