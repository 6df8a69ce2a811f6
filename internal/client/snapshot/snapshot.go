// Package snapshot reads the state of a running cluster at one cut: it pins every shard, chooses the cut, and adds the
// commits of the cut to the pinned items (H8).
//
// The package starts no goroutine and blocks only inside a txn.Runtime, so the simulator runs it.
package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// RenewalInterval is how often to call Renew.
	RenewalInterval = wire.SnapshotExpiry / 6
	// A step is repeated for stepTimeout, but only maxUnansweredCount times if its pin's server is silent.
	stepTimeout        = 15 * time.Second
	maxUnansweredCount = 10
	minRetryDelay      = 2 * time.Millisecond
	maxRetryDelay      = 200 * time.Millisecond
)

// ErrInterrupted is wrapped by the errors after which a new snapshot may succeed.
var ErrInterrupted = errors.New("the snapshot was interrupted")

var errDamaged = errors.New(wire.PinDamagedMessage)

// Config configures a Snapshot.
type Config struct {
	Runtime txn.Runtime
	// The snapshot has the keys in [Start, End). An empty End is no upper bound.
	Start, End string
	// ListsLocations selects the forwarding records and the objects with a group. Only their keys, Placement and
	// ForwardedTo are valid.
	ListsLocations bool
	// SkipsUnavailableShards omits the shards without a leader. They rule a barrier out, so each other shard is read
	// at an instant of its own, and the result is not a state of the cluster. A damaged shard is read up to the damage.
	SkipsUnavailableShards bool
	// SkipsBarrier takes the highest time of any leader as the cut, which pauses no vote. Like a cursor of the change feed,
	// that may have the later of two independent transactions during Capture only. It needs wire.Version3.
	SkipsBarrier bool
	// ForEach calls visit for each index below count, possibly concurrently, and returns the first error.
	ForEach func(ctx context.Context, count int, visit func(ctx context.Context, index int) error) error
}

// Snapshot is the state at an instant during Capture, as a strictly serializable transaction would read it; but see
// Config.SkipsBarrier.
type Snapshot struct {
	// ID is random.
	ID        uint64
	ClusterID uint64

	config Config
	pins   []pin // by shard
	cut    committime.Time
}

// pin is one shard's share of a snapshot.
type pin struct {
	server            uint32 // 0 until the shard is pinned
	id                uint64
	highestCommitTime committime.Time // of the pinned items
	hasChanges        bool
	isReleased        bool
	isDamaged         bool
}

// New returns a snapshot that is still to be captured. The caller calls Release in the end.
func New(ctx context.Context, config Config) (*Snapshot, error) {
	sessionServer, err := config.Runtime.GetSessionServer(ctx)
	if err != nil {
		return nil, err
	}
	return &Snapshot{ID: config.Runtime.DrawRandom(), ClusterID: sessionServer.ClusterID, config: config, pins: make([]pin, sessionServer.ShardCount)}, nil
}

// GetCut returns the commit time through which a captured snapshot has all commits.
func (s *Snapshot) GetCut() committime.Time { return s.cut }

// CountShards returns the number of shards to read.
func (s *Snapshot) CountShards() int { return len(s.pins) }

// Capture fixes the snapshot's content. The cut is chosen after the last pin, so that it has every commit in
// the pinned items.
func (s *Snapshot) Capture(ctx context.Context) error {
	if s.config.SkipsUnavailableShards {
		return s.captureAvailableShards(ctx)
	}
	if err := s.config.ForEach(ctx, len(s.pins), s.pinShard); err != nil {
		return err
	}
	cut, err := s.chooseCut(ctx)
	if s.cut = cut; err != nil {
		return err
	}
	return s.config.ForEach(ctx, len(s.pins), s.resolveShard)
}

// chooseCut returns a time that no commit exceeds that was decided before the call (H1).
func (s *Snapshot) chooseCut(ctx context.Context) (committime.Time, error) {
	if !s.config.SkipsBarrier {
		barrier, err := s.runStep(ctx, wire.BarrierShard, wire.SnapshotStep_SNAPSHOT_STEP_BARRIER, 0)
		return barrier.GetTime(), err
	}
	times := make([]committime.Time, len(s.pins))
	err := s.config.ForEach(ctx, len(s.pins), func(ctx context.Context, shard int) error {
		resolved, err := s.runStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_RESOLVE, 0)
		times[shard] = max(resolved.GetTime(), committime.RoundUp(s.pins[shard].highestCommitTime))
		return err
	})
	return slices.Max(times), err
}

// FormatCursor returns the cursor of the change feed that the snapshot's commits precede, and all others follow.
func (s *Snapshot) FormatCursor() string { return feedcursor.NewAfter(s.cut).Format(s.ClusterID) }

func (s *Snapshot) pinShard(ctx context.Context, shard int) error {
	response, err := s.runStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_PIN, 0)
	s.pins[shard] = pin{server: response.GetServer(), id: response.GetPin(), highestCommitTime: response.GetTime()}
	return err
}

// resolveShard waits until the shard's pin has every commit of the cut.
func (s *Snapshot) resolveShard(ctx context.Context, shard int) error {
	p := &s.pins[shard]
	if p.highestCommitTime > s.cut {
		return fmt.Errorf("shard %d was pinned at the commit time %d, after the cut %d", shard, p.highestCommitTime, s.cut)
	}
	resolved, err := s.runStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_RESOLVE, 0)
	if err != nil {
		return err
	}
	ended, err := s.runStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_END_RETENTION, resolved.GetIndex())
	p.hasChanges = ended.GetHasMore()
	return err
}

// Renew keeps the pins from expiring. It may run concurrently with ReadShard. A failure shows later, as
// a lost pin.
func (s *Snapshot) Renew(ctx context.Context) {
	var shards []int
	isListed := map[uint32]bool{}
	for shard := range s.pins {
		if server := s.pins[shard].server; server != 0 && !isListed[server] {
			isListed[server], shards = true, append(shards, shard)
		}
	}
	_ = s.config.ForEach(ctx, len(shards), func(ctx context.Context, index int) error {
		_, _ = s.sendStep(ctx, shards[index], wire.SnapshotStep_SNAPSHOT_STEP_RENEW, 0)
		return nil
	})
}

// Release frees the pins that ReadShard has not. Those that it cannot reach expire.
func (s *Snapshot) Release(ctx context.Context) {
	_ = s.config.ForEach(ctx, len(s.pins), func(ctx context.Context, shard int) error {
		s.releaseShard(ctx, shard)
		return nil
	})
}

func (s *Snapshot) releaseShard(ctx context.Context, shard int) {
	if p := &s.pins[shard]; p.server != 0 && !p.isReleased {
		response, err := s.sendStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_RELEASE, 0)
		p.isReleased = err == nil && response.Failure == nil
	}
}

func (s *Snapshot) sendStep(ctx context.Context, shard int, step wire.SnapshotStep, position uint64) (*wire.Response, error) {
	options := txn.CallOptions{ClusterID: s.ClusterID}
	if step == wire.SnapshotStep_SNAPSHOT_STEP_READ_BODIES && position > 0 { // a large shard's pages need not pass through the session server
		options.LeaderLocation = wire.EncodeLocation(uint32(shard))
	}
	response, _, err := s.config.Runtime.Call(ctx, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.SnapshotRequest{
		Snapshot: s.ID, Start: s.config.Start, End: s.config.End, ListsLocations: s.config.ListsLocations, BinaryVersion: wire.Version4,
		Step: step, Shard: uint32(shard), Server: s.pins[shard].server, Pin: s.pins[shard].id, Cut: s.cut, Position: position,
	}}}, options)
	return response, err
}

// runStep repeats a step until it succeeds.
func (s *Snapshot) runStep(ctx context.Context, shard int, step wire.SnapshotStep, position uint64) (*wire.SnapshotResponse, error) {
	runtime, unansweredCount := s.config.Runtime, 0
	startedAt := runtime.GetMonotonicTime()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		response, err := s.sendStep(ctx, shard, step, position)
		if err != nil && !errors.Is(err, txn.ErrConnectionLost) {
			return nil, err
		}
		if err == nil && response.Failure == nil {
			return response.Snapshot, nil
		}
		failure := response.GetFailure()
		if failure == nil {
			failure = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: err.Error()}
		}
		if s.config.SkipsUnavailableShards && failure.Message == wire.PinDamagedMessage {
			return nil, errDamaged
		}
		switch failure.Code {
		case wire.Code_CODE_RETRY, wire.Code_CODE_OVERLOADED, wire.Code_CODE_NOT_FOUND:
		case wire.Code_CODE_UNAVAILABLE:
			if delay = maxRetryDelay; !step.NeedsLeader() {
				unansweredCount++
			}
		default:
			return nil, txn.ConvertFailure(failure)
		}
		if failure.Code == wire.Code_CODE_NOT_FOUND || unansweredCount == maxUnansweredCount || runtime.GetMonotonicTime()-startedAt > stepTimeout {
			runtime.ChangeSessionServer(ctx, startedAt) // it may be the session server that is cut off
			return nil, fmt.Errorf("%w at shard %d: %s", ErrInterrupted, shard, failure.Message)
		}
		if err := runtime.Sleep(ctx, delay, nil); err != nil {
			return nil, err
		}
	}
}
