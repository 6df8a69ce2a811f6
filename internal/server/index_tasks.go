package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/indexbuilder"
)

const (
	// A server checks whether it leads the registry's shard, and repeats a failed step, at intervals that double
	// from minIndexTaskInterval to maxIndexTaskInterval.
	minIndexTaskInterval = 20 * time.Millisecond
	maxIndexTaskInterval = time.Second
	// A task's failures are logged once they have lasted for indexWarningInterval.
	indexWarningInterval = time.Minute

	migrationPollInterval = 100 * time.Millisecond

	expiryInterval  = time.Second
	wallTimeTimeout = time.Second
)

func sleepUnlessCancelled(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func (s *Server) findRegistryShard() uint32 {
	return keyspace.FindShard(index.RegistryKey, uint32(len(s.GetLayout().Shards)))
}

// runIndexTasks builds and drops indexes, and deletes expired objects, while this server leads the registry's shard.
func (s *Server) runIndexTasks(ctx context.Context) {
	waitForLeadership := func(expected bool) {
		for interval := minIndexTaskInterval; ctx.Err() == nil; interval = min(2*interval, maxIndexTaskInterval) {
			if expected == s.IsLeader(s.findRegistryShard()) {
				return
			}
			sleepUnlessCancelled(ctx, interval)
		}
	}
	peers := &transport.Pool{GetOptions: s.getPeerOptions}
	for waitForLeadership(true); ctx.Err() == nil; waitForLeadership(true) {
		taskCtx, cancel := context.WithCancel(ctx)
		var tasks sync.WaitGroup
		tasks.Go(func() { s.repeatIndexTask(taskCtx, "cannot build or drop indexes", stepBuilder) })
		tasks.Go(func() {
			s.repeatIndexTask(taskCtx, "cannot delete expired objects", func(ctx context.Context, builder indexbuilder.Builder) error {
				return s.deleteExpiredObjects(ctx, builder, peers)
			})
		})
		tasks.Go(func() { s.repeatIndexTask(taskCtx, "cannot read the indexes' warnings", s.updateIndexWarnings) })
		tasks.Go(func() {
			s.repeatIndexTask(taskCtx, "cannot migrate the indexes of an earlier release", s.migrateIndexes)
		})
		waitForLeadership(false)
		cancel()
		tasks.Wait()
		s.metrics.indexWarnings.Store(nil)
		peers.CloseIdle()
	}
}

func (s *Server) repeatIndexTask(ctx context.Context, warning string, step func(context.Context, indexbuilder.Builder) error) {
	var failingSince time.Time
	for interval := minIndexTaskInterval; ; {
		connected, err := s.getMaintenanceSession(ctx)
		if err == nil {
			shardCount := uint32(len(s.GetLayout().Shards))
			err = step(ctx, indexbuilder.Builder{
				Engine: connected.Engine, Runtime: connected, ShardCount: shardCount,
				PageSize: indexbuilder.DefaultPageSize, CheckedBytes: s.memory.schemaCheckBytes,
			})
		}
		switch {
		case ctx.Err() != nil:
			return
		case err == nil:
			interval, failingSince = minIndexTaskInterval, time.Time{}
			continue
		case failingSince.IsZero():
			failingSince = time.Now()
		case time.Since(failingSince) > indexWarningInterval:
			s.logger.Warn(warning+"; trying again", "error", err)
			failingSince = time.Now()
		}
		sleepUnlessCancelled(ctx, interval)
		interval = min(2*interval, maxIndexTaskInterval)
	}
}

func stepBuilder(ctx context.Context, builder indexbuilder.Builder) error {
	err := builder.WaitForWork(ctx)
	if err == nil {
		_, err = builder.Step(ctx)
	}
	return err
}

// migrateIndexes leaves a standby's indexes to its follower, and those of an unfinished restore to that command.
func (s *Server) migrateIndexes(ctx context.Context, builder indexbuilder.Builder) error {
	if layout := s.GetLayout(); !layout.HasVersion(wire.Version4) || layout.RefusesWrites() {
		sleepUnlessCancelled(ctx, migrationPollInterval)
		return nil
	}
	return builder.MigrateIndexes(ctx)
}

// updateIndexWarnings keeps the next warnings for the status, which must not wait for a shard.
func (s *Server) updateIndexWarnings(ctx context.Context, builder indexbuilder.Builder) error {
	previous := *cmp.Or(s.metrics.indexWarnings.Load(), new(map[string]string))
	warnings, err := builder.WaitForWarnings(ctx, previous)
	if err != nil {
		return err
	}
	s.metrics.indexWarnings.Store(&warnings)
	for name, warning := range warnings {
		if warning != previous[name] {
			s.logger.Warn("an index needs attention", "index", name, "warning", warning)
		}
	}
	return nil
}

// deleteExpiredObjects sweeps each expiring index once. The next sweep follows at once only if there is a backlog.
func (s *Server) deleteExpiredObjects(ctx context.Context, builder indexbuilder.Builder, peers *transport.Pool) error {
	expiring, err := builder.WaitForExpiringIndexes(ctx)
	if err != nil {
		return err
	}
	now, err := s.fetchWallTime(ctx, peers)
	if err != nil {
		return err
	}
	hasBacklog := false
	for _, x := range expiring {
		if !s.GetLayout().RefusesWrites() {
			deletedCount, sweepErr := builder.DeleteExpired(ctx, x, now)
			s.metrics.expiredObjects.Add(uint64(deletedCount))
			err, hasBacklog = cmp.Or(err, sweepErr), hasBacklog || deletedCount >= builder.PageSize
		}
	}
	if !hasBacklog {
		sleepUnlessCancelled(ctx, expiryInterval)
	}
	return err
}

// fetchWallTime returns a time that the wall clocks of a majority of the registry's replicas have passed, so that
// F wrong clocks expire nothing early.
func (s *Server) fetchWallTime(ctx context.Context, peers *transport.Pool) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, wallTimeTimeout)
	defer cancel()
	layout := s.GetLayout()
	replicas := layout.Shards[s.findRegistryShard()].Servers
	readings := make([]int64, len(replicas))
	var calls sync.WaitGroup
	for i, id := range replicas {
		calls.Go(func() {
			response, _ := peers.CallAdmin(ctx, layout.FindServer(id).GetAddress(), &wire.AdminRequest{GetWallTime: true}) // a failure reads as 0
			readings[i] = response.GetWallTimeMs()
		})
	}
	calls.Wait()
	return selectMajorityTime(readings)
}

// selectMajorityTime takes Unix times in milliseconds, with 0 for a server that has not answered.
func selectMajorityTime(readings []int64) (time.Time, error) {
	median := slices.Sorted(slices.Values(readings))[(len(readings)-1)/2]
	if median <= 0 {
		return time.Time{}, fmt.Errorf("no majority of %d servers has reported its wall clock", len(readings))
	}
	return time.UnixMilli(median), nil
}
