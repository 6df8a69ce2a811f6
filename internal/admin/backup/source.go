// Package backup writes a snapshot of a cluster as a backup file or as JSON Lines, and restores backup files.
package backup

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
)

const (
	// Commits are recorded from the first pin until the cut is resolved, so capturing is made short. Reading
	// competes with the applications, so it is not.
	captureConcurrency = 128
	readConcurrency    = 16
	chunkBytes         = 256 << 10
	releaseTimeout     = 2 * time.Second
)

func runConcurrently(ctx context.Context, limit, count int, visit func(context.Context, int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := 0; index < count && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return visit(groupCtx, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// ChunkVisitor receives some objects of a shard. It is called concurrently.
type ChunkVisitor func(shard int, objects []*wire.SnapshotObject) error

// ReadLocations passes the forwarding records of a snapshot, and its objects with a group, to visit.
func ReadLocations(ctx context.Context, connected *session.Session, visit ChunkVisitor) error {
	return readShards(ctx, snapshot.Config{Runtime: connected, ListsLocations: true}, SilentProgress{}, visit)
}

// ReadPrefix passes the application's objects under prefix in a snapshot to visit.
func ReadPrefix(ctx context.Context, connected *session.Session, prefix string, visit ChunkVisitor) error {
	config := snapshot.Config{Runtime: connected, Start: max(prefix, keyspace.FirstApplicationKey), End: keyspace.FindPrefixEnd(prefix)}
	return readShards(ctx, config, SilentProgress{}, visit)
}

// ReadAll passes every object of a snapshot to visit, system objects included.
func ReadAll(ctx context.Context, connected *session.Session, visit ChunkVisitor) error {
	return readShards(ctx, snapshot.Config{Runtime: connected}, SilentProgress{}, visit)
}

func readShards(ctx context.Context, config snapshot.Config, progress Progress, visit ChunkVisitor) error {
	return withSnapshot(ctx, config, func(taken *snapshot.Snapshot) error { return readCapturedShards(ctx, taken, progress, visit) })
}

// withSnapshot captures a snapshot, and keeps it while use runs.
func withSnapshot(ctx context.Context, config snapshot.Config, use func(*snapshot.Snapshot) error) error {
	config.ForEach = func(ctx context.Context, count int, visit func(context.Context, int) error) error {
		return runConcurrently(ctx, captureConcurrency, count, visit)
	}
	taken, err := snapshot.New(ctx, config)
	if err != nil {
		return err
	}
	defer func() {
		releaseCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		taken.Release(releaseCtx)
	}()
	if err := taken.Capture(ctx); err != nil {
		return err
	}
	defer startRenewing(ctx, taken)()
	return use(taken)
}

func readCapturedShards(ctx context.Context, taken *snapshot.Snapshot, progress Progress, visit ChunkVisitor) error {
	progress.Start("reading shards", int64(taken.CountShards()))
	return runConcurrently(ctx, readConcurrency, taken.CountShards(), func(ctx context.Context, shard int) error {
		defer progress.Advance(1)
		return readChunks(ctx, taken, shard, func(objects []*wire.SnapshotObject) error { return visit(shard, objects) })
	})
}

func startRenewing(ctx context.Context, taken *snapshot.Snapshot) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(snapshot.RenewalInterval):
				taken.Renew(ctx)
			}
		}
	})
	return func() {
		cancel()
		renewer.Wait()
	}
}

func readChunks(ctx context.Context, taken *snapshot.Snapshot, shard int, visit func([]*wire.SnapshotObject) error) error {
	var chunk []*wire.SnapshotObject
	size := 0
	err := taken.ReadShard(ctx, shard, func(object *wire.SnapshotObject) error {
		if chunk, size = append(chunk, object), size+object.SizeVT(); size < chunkBytes {
			return nil
		}
		full := chunk
		chunk, size = nil, 0
		return visit(full)
	})
	if err != nil || len(chunk) == 0 {
		return err
	}
	return visit(chunk)
}
