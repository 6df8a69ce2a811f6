package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// ReadObjects passes every object of taken to visit, system objects included.
func ReadObjects(ctx context.Context, taken *snapshot.Snapshot, visit ChunkVisitor) error {
	return readCapturedShards(ctx, taken, SilentProgress{}, visit)
}

// WithBarrier takes a snapshot at a barrier, and keeps it while use runs. It starts again, as bulk.Retry does, if the failure
// of a server interrupts that. Every leader knows of an earlier refusal of writes in the layout when it answers the barrier.
func WithBarrier(ctx context.Context, connected *session.Session, use func(*snapshot.Snapshot) error) error {
	return bulk.Retry(func() error {
		err := withSnapshot(ctx, snapshot.Config{Runtime: connected}, use)
		if errors.Is(err, snapshot.ErrInterrupted) {
			return fmt.Errorf("%w: %w", txn.ErrUnavailable, err)
		}
		return err
	})
}
