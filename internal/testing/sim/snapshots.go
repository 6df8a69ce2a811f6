package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// maxSnapshotCount bounds the snapshots of a run, each of which costs a check of the whole history.
const maxSnapshotCount = 6

// capturedSnapshot serves a snapshot's objects to transactions. It implements checkload.Client and txn.Runtime.
type capturedSnapshot struct {
	*client
	startTime time.Duration
	endTime   time.Duration // of Capture
	objects   map[string]*wire.SnapshotObject
}

// startSnapshots takes snapshots during the faults, and one more after them, which must succeed.
func (s *simulation) startSnapshots() {
	if !s.config.takesSnapshots {
		return
	}
	c := s.addClient(0)
	s.snapshotTask = c.startTask(func(t *task) {
		for !t.isStopped {
			t.deadline = never // a fault may have cancelled the last call
			isLast := s.isLoadEnding
			if isLast || len(s.snapshots) < maxSnapshotCount {
				err := s.takeSnapshot(c, t)
				if errors.Is(err, snapshot.ErrInterrupted) {
					s.counters["sim_snapshots_interrupted"]++
					s.tracef("%v", err)
				} else if s.checkClientError(err); isLast && err == nil {
					return
				}
			}
			_ = t.sleep(s.random.drawAround(s.config.faultPhase / (2 * maxSnapshotCount))) // the loop checks isStopped
		}
	})
}

func (s *simulation) takeSnapshot(c *client, t *task) error {
	captured := &capturedSnapshot{client: c, startTime: s.now, objects: map[string]*wire.SnapshotObject{}}
	// Bursts of load and pauses between the shards put commits across the pins and the barrier.
	visitShards := func(ctx context.Context, count int, visit func(context.Context, int) error) error {
		for _, index := range s.random.Perm(count) {
			if s.isInjectingFaults && s.random.drawBool(0.5) {
				s.startBurst(0.5)
				_ = t.sleep(s.random.drawAround(4 * (s.config.networkLatency + s.config.diskLatency + s.config.clientLatency))) // visit checks Err
			}
			if err := visit(ctx, index); err != nil {
				return err
			}
		}
		return nil
	}
	taken, err := snapshot.New(t, snapshot.Config{Runtime: c, ForEach: visitShards})
	if err != nil {
		return err
	}
	defer taken.Release(t)
	if err := taken.Capture(t); err != nil {
		return err
	}
	captured.endTime = s.now
	err = visitShards(t, taken.CountShards(), func(ctx context.Context, shard int) error {
		return taken.ReadShard(ctx, shard, func(object *wire.SnapshotObject) error {
			if captured.objects[object.Key] != nil {
				s.failf("a snapshot has the key %q twice", object.Key)
			}
			captured.objects[object.Key] = object
			return nil
		})
	})
	if err == nil {
		s.snapshots = append(s.snapshots, captured)
		s.counters["sim_snapshots"]++
	}
	return err
}

func (s *simulation) waitForLastSnapshot() {
	s.waitUntil("a snapshot", livenessTimeout+wire.SnapshotExpiry, func() error {
		if s.snapshotTask != nil && !s.snapshotTask.isFinished {
			return errors.New("none has succeeded since the faults stopped")
		}
		return nil
	})
}

// Run implements checkload.Client.
func (c *capturedSnapshot) Run(options txn.Options, function func(*txn.Tx) error) error {
	return txn.NewEngine(c).Run(context.Background(), options, function)
}

// Resolve implements checkload.Client.
func (*capturedSnapshot) Resolve(txn.Attempt) (bool, error) { return false, errors.ErrUnsupported }

// GetSessionServer implements txn.Runtime.
func (*capturedSnapshot) GetSessionServer(context.Context) (*txn.SessionServer, error) {
	return &txn.SessionServer{ShardCount: 1, Cache: txn.NewCache(0)}, nil
}

// GetRemainingTime implements txn.Runtime. The audit of a snapshot runs outside any task.
func (*capturedSnapshot) GetRemainingTime(context.Context) (remaining time.Duration, hasDeadline bool) {
	return 0, false
}

// Call implements txn.Runtime. Every validation succeeds, and a traversal prefetches nothing.
func (c *capturedSnapshot) Call(_ context.Context, request *wire.Request, _ txn.CallOptions) (*wire.Response, bool, error) {
	response := &wire.Response{}
	if request.GetCommit() != nil {
		return nil, false, fmt.Errorf("%w: a snapshot is read-only", errors.ErrUnsupported)
	}
	for i, key := range request.GetRead().GetKeys() {
		counter := ""
		if len(request.GetRead().Counters) > 0 {
			counter = request.GetRead().Counters[i]
		}
		response.Items = append(response.Items, c.buildItem(key, counter))
	}
	if scan := request.GetScan(); scan != nil {
		response.Range = &wire.RangeRead{Start: scan.Start, End: scan.End}
		for _, key := range slices.Sorted(maps.Keys(c.objects)) {
			if key >= scan.Start && key < scan.End {
				response.Items = append(response.Items, c.buildItem(key, ""))
			}
		}
	}
	return response, true, nil
}

func (c *capturedSnapshot) buildItem(key, counter string) *wire.Item {
	object := c.objects[key]
	item := &wire.Item{Key: key, Counter: counter, Version: 1, Absent: object == nil}
	if counter == "" {
		item.Content = object.GetContent()
	}
	for _, stored := range object.GetCounters() {
		if stored.Name == counter {
			item.CounterValue = stored.Value
		}
	}
	return item
}
