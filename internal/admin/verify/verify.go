// Package verify checks a running cluster: that the replicas of each shard are identical, that each object is
// where its directory shard says, that each index equals its recomputation, and that references lead to objects.
package verify

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	concurrentShardCount = 16
	callTimeout          = 5 * time.Second
	// A failover or a move interrupts the check of a shard, which then starts again.
	maxAttempts = 5
	retryDelay  = 300 * time.Millisecond
)

// Config configures Run.
type Config struct {
	Session        *session.Session
	Pool           *transport.Pool
	SkipReferences bool
	SkipIndexes    bool
	// Report receives one line per finding. Calls do not overlap.
	Report func(finding string)
}

// Summary counts what Run checked and found.
type Summary struct {
	ShardCount, ReplicaCount                  int
	ItemCount                                 uint64 // of one replica of each shard
	DifferingShardCount, IncompleteShardCount int
	ReferenceCount, DanglingCount             int
	HasCheckedLocations                       bool
	// MovedObjectCount counts the objects off their directory shards, and MisplacedCount the violations of P1.
	MovedObjectCount, MisplacedCount int
	Indexes                          IndexSummary
	locationsError, indexesError     error
}

// Check returns an error unless all replicas were compared and are identical, and every object is where it belongs.
func (s Summary) Check() error {
	switch {
	case s.DifferingShardCount > 0:
		return fmt.Errorf("the replicas of %d shards differ; to rebuild a server's replicas, restart it with an empty data directory", s.DifferingShardCount)
	case s.MisplacedCount > 0:
		return fmt.Errorf("at least %d objects do not match their forwarding records; take a backup and restore it into a new cluster", s.MisplacedCount)
	case s.Indexes.DifferingCount > 0:
		return fmt.Errorf("%d indexes differ from their objects; drop them and create them again", s.Indexes.DifferingCount)
	case s.IncompleteShardCount > 0:
		return fmt.Errorf("%d shards could not be checked completely; see %s", s.IncompleteShardCount, cmdline.FormatInline("status"))
	case s.locationsError != nil:
		return fmt.Errorf("the locations of objects could not be checked: %w", s.locationsError)
	case s.indexesError != nil:
		return fmt.Errorf("the indexes could not be checked: %w", s.indexesError)
	}
	return nil
}

type verifier struct {
	Config

	mutex   sync.Mutex
	summary Summary

	viewMutex sync.Mutex
	view      *clusterView
}

// clusterView is where the shards were at one time.
type clusterView struct {
	fetchedAt time.Time
	layout    *wire.Layout
	answers   map[uint32]status.Answer
	leaders   map[uint32]leader // by shard
}

type leader struct {
	server  uint32
	replica *wire.ReplicaStatus
}

// Run checks every shard. It fails only if ctx ends or the cluster cannot be reached.
func Run(ctx context.Context, config Config) (Summary, error) {
	v := &verifier{Config: config}
	view, err := v.getView(ctx, time.Now())
	if err != nil {
		return Summary{}, err
	}
	v.summary.ShardCount = len(view.layout.Shards)
	var group errgroup.Group
	group.SetLimit(concurrentShardCount)
	for shard := range uint32(len(view.layout.Shards)) {
		group.Go(func() error {
			err := v.compareReplicas(ctx, shard)
			if !config.SkipReferences && !errors.Is(err, errNoLeader) {
				err = errors.Join(err, v.checkReferences(ctx, shard))
			}
			if err != nil && ctx.Err() == nil {
				v.record(func(s *Summary) { s.IncompleteShardCount++ }, fmt.Sprintf("shard %d: incomplete: %v", shard, err))
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil || v.summary.IncompleteShardCount > 0 { // a snapshot needs every shard
		return v.summary, err
	}
	v.summary.locationsError = repeatIfInterrupted(func() error { return v.checkLocations(ctx) })
	if !config.SkipIndexes {
		v.summary.Indexes, v.summary.indexesError = CheckIndexes(ctx, config.Session, config.Report)
	}
	return v.summary, ctx.Err()
}

func repeatIfInterrupted(readSnapshot func() error) (err error) {
	for range maxAttempts {
		if err = readSnapshot(); !errors.Is(err, snapshot.ErrInterrupted) {
			break
		}
	}
	return err
}

func (v *verifier) record(count func(*Summary), findings ...string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	count(&v.summary)
	for _, finding := range findings {
		v.Report(finding)
	}
}

// getView returns a view that was fetched at or after notBefore.
func (v *verifier) getView(ctx context.Context, notBefore time.Time) (*clusterView, error) {
	v.viewMutex.Lock()
	defer v.viewMutex.Unlock()
	if v.view != nil && !v.view.fetchedAt.Before(notBefore) {
		return v.view, nil
	}
	caller, view := status.Caller{Token: v.Pool.Token, Options: v.Pool.GetOptions()}, &clusterView{fetchedAt: time.Now(), leaders: map[uint32]leader{}}
	sessionServer, err := v.Session.GetSessionServerConnection(ctx)
	if err != nil {
		return nil, err
	}
	if view.layout, err = caller.FetchLayout(ctx, sessionServer.GetAddress()); err != nil {
		return nil, err
	}
	view.answers = caller.FetchStatuses(ctx, view.layout)
	for server, answer := range view.answers {
		for _, replica := range answer.Status.GetReplicas() {
			if replica.IsLeader && replica.AppliedIndex >= view.leaders[replica.Shard].replica.GetAppliedIndex() {
				view.leaders[replica.Shard] = leader{server, replica}
			}
		}
	}
	v.view = view
	return view, nil
}

var errNoLeader = errors.New("it has no leader")

// runWithLeader calls attempt, and again with a newer view after an error, unless the shard
// lacks a quorum.
func (v *verifier) runWithLeader(ctx context.Context, shard uint32, attempt func(*clusterView, leader) error) (err error) {
	var notBefore time.Time
	for range maxAttempts {
		view, viewErr := v.getView(ctx, notBefore)
		if err = viewErr; err == nil {
			if current, found := view.leaders[shard]; found {
				err = attempt(view, current)
			} else if err = errNoLeader; view.lacksQuorum(shard) {
				return err
			}
		}
		if err == nil {
			return nil
		}
		notBefore = time.Now()
		if err := sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
	return err
}

func (c *clusterView) lacksQuorum(shard uint32) bool {
	downCount := uint32(0)
	for _, server := range c.layout.Shards[shard].Servers {
		if c.answers[server].Status == nil {
			downCount++
		}
	}
	return downCount > c.layout.FaultTolerance
}

func (v *verifier) call(ctx context.Context, view *clusterView, server uint32, request *wire.Request) (*wire.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request.Id = 1
	return v.Pool.Call(ctx, view.layout.FindServer(server).GetAddress(), request)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
