package snapshot

import (
	"context"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// leaderTimeout is how long captureAvailableShards waits for elections. It applies to all shards together.
const leaderTimeout = 5 * time.Second

// captureAvailableShards pins each shard that has a leader, and retains none of its later changes.
func (s *Snapshot) captureAvailableShards(ctx context.Context) error {
	runtime := s.config.Runtime
	deadline := runtime.GetMonotonicTime() + leaderTimeout
	return s.config.ForEach(ctx, len(s.pins), func(ctx context.Context, shard int) error {
		for {
			response, err := s.sendStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_PIN, 0)
			if err != nil && !errors.Is(err, txn.ErrConnectionLost) {
				return err
			}
			if code := response.GetFailure().GetCode(); err == nil && code != wire.Code_CODE_UNAVAILABLE && code != wire.Code_CODE_RETRY {
				break // pinShard repeats the step, and reports any other failure
			}
			if err == nil && runtime.GetMonotonicTime() > deadline {
				return nil
			}
			if err := runtime.Sleep(ctx, maxRetryDelay, nil); err != nil {
				return err
			}
		}
		if err := s.pinShard(ctx, shard); err != nil {
			return err
		}
		_, err := s.runStep(ctx, shard, wire.SnapshotStep_SNAPSHOT_STEP_END_RETENTION, 0)
		return err
	})
}

// ListSkippedShards returns the shards that Capture has omitted because of Config.SkipsUnavailableShards.
func (s *Snapshot) ListSkippedShards() (shards []int) {
	for shard := range s.pins {
		if s.pins[shard].server == 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}

// ListDamagedShards returns the shards that ReadShard has read only in part, because of Config.SkipsUnavailableShards.
func (s *Snapshot) ListDamagedShards() (shards []int) {
	for shard := range s.pins {
		if s.pins[shard].isDamaged {
			shards = append(shards, shard)
		}
	}
	return shards
}
