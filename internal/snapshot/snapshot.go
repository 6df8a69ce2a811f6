// Package snapshot reads a consistent snapshot of a running cluster (S9), without delaying any commit.
// spec/snapshot checks the rule.
//
// The package starts no goroutine and blocks only inside a txn.Runtime, so the simulator runs it.
package snapshot

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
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

// Config configures a Snapshot.
type Config struct {
	Runtime txn.Runtime
	// The snapshot has the keys in [Start, End). An empty End is no upper bound.
	Start, End string
	// ForEach calls visit for each index below count, possibly concurrently, and returns the first error.
	ForEach func(ctx context.Context, count int, visit func(ctx context.Context, index int) error) error
}

// Snapshot is the state after a prefix of a serial order of the committed transactions. It includes
// every commit that was acknowledged before Capture was called.
type Snapshot struct {
	// ID is random.
	ID        uint64
	ClusterID uint64

	config Config
	pins   []pin // by shard
}

// pin is one shard's share of a snapshot.
type pin struct {
	server     uint32 // 0 until the shard is pinned
	id         uint64
	marker     uint64
	commits    []*wire.SnapshotCommit // without their changes; dropped after the selection
	isIncluded []bool                 // parallel to commits
	isReleased bool
}

// New returns a snapshot that is still to be captured. The caller calls Release in the end.
func New(ctx context.Context, config Config) (*Snapshot, error) {
	home, err := config.Runtime.GetHome(ctx)
	if err != nil {
		return nil, err
	}
	return &Snapshot{ID: config.Runtime.DrawRandom(), ClusterID: home.ClusterID, config: config, pins: make([]pin, home.ShardCount)}, nil
}

// CountShards returns the number of shards to read.
func (s *Snapshot) CountShards() int { return len(s.pins) }

// Capture fixes the snapshot's content. No shard is marked before every shard is pinned, so that each
// transaction in a pinned state has all its votes at or before the markers.
func (s *Snapshot) Capture(ctx context.Context) error {
	for _, phase := range []func(context.Context, int) error{s.pinShard, s.markShard, s.listCommits} {
		if err := s.config.ForEach(ctx, len(s.pins), phase); err != nil {
			return err
		}
	}
	selectCommits(s.pins)
	return nil
}

func (s *Snapshot) pinShard(ctx context.Context, shard int) error {
	response, err := s.runStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_PIN, 0)
	s.pins[shard].server, s.pins[shard].id = response.GetServer(), response.GetPin()
	return err
}

func (s *Snapshot) markShard(ctx context.Context, shard int) error {
	response, err := s.runStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_MARK, 0)
	s.pins[shard].marker = response.GetMarker()
	return err
}

func (s *Snapshot) listCommits(ctx context.Context, shard int) error {
	for page, err := range s.allPages(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_LIST_COMMITS) {
		if err != nil {
			return err
		}
		s.pins[shard].commits = append(s.pins[shard].commits, page.Commits...)
	}
	return nil
}

// Renew keeps the pins from expiring. It may run concurrently with ReadShard. A failure shows later, as
// a lost pin.
func (s *Snapshot) Renew(ctx context.Context) {
	var shards []int
	isListed := map[uint32]bool{}
	for shard := range s.pins {
		if server := s.pins[shard].server; !isListed[server] {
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

func (s *Snapshot) allPages(ctx context.Context, shard int, step wire.SnapshotStep) iter.Seq2[*wire.SnapshotResponse, error] {
	return func(yield func(*wire.SnapshotResponse, error) bool) {
		for position := 0; ; {
			page, err := s.runStep(ctx, shard, step, position)
			if !yield(page, err) || !page.GetHasMore() {
				return
			}
			position += max(len(page.Commits), 1)
		}
	}
}

func (s *Snapshot) sendStep(ctx context.Context, shard int, step wire.SnapshotStep, position int) (*wire.Response, error) {
	response, _, err := s.config.Runtime.Call(ctx, &wire.Request{Snapshot: &wire.SnapshotRequest{
		Snapshot: s.ID, Start: s.config.Start, End: s.config.End,
		Step: step, Shard: uint32(shard), Server: s.pins[shard].server, Pin: s.pins[shard].id, Marker: s.pins[shard].marker, Position: uint64(position),
	}}, txn.CallOptions{ClusterID: s.ClusterID})
	return response, err
}

// runStep repeats a step until it succeeds.
func (s *Snapshot) runStep(ctx context.Context, shard int, step wire.SnapshotStep, position int) (*wire.SnapshotResponse, error) {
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
			runtime.ChangeHome(ctx, startedAt) // it may be the home server that is cut off
			return nil, fmt.Errorf("%w at shard %d: %s", ErrInterrupted, shard, failure.Message)
		}
		if err := runtime.Sleep(ctx, delay, nil); err != nil {
			return nil, err
		}
	}
}
