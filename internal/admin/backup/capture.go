package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// ReadObjects passes every object of the snapshot to visit, system objects included. It may be called once, instead of WriteBackup.
func (c *Capture) ReadObjects(ctx context.Context, visit ChunkVisitor) error {
	return readCapturedShards(ctx, c.Snapshot, SilentProgress{}, visit)
}

// RetryInterrupted is bulk.Retry for an action that takes a snapshot, which a failure of a server interrupts.
func RetryInterrupted(action func() error) error {
	return bulk.Retry(func() error {
		err := action()
		if errors.Is(err, snapshot.ErrInterrupted) {
			return fmt.Errorf("%w: %w", txn.ErrUnavailable, err)
		}
		return err
	})
}
