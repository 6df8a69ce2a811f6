package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// captureDuringWrites starts a backup of one server, and commits writtenBytes between its pin and its cut.
func captureDuringWrites(t *testing.T, memoryBytes, writtenBytes int) (err error) {
	const valueBytes = 512 << 10
	s := newQuietSimulation(1, nil, 1)
	configureSize(1, 0, 1)(&s.config)
	s.config.limits, s.config.feed.retention = node.DefaultLimits(memoryBytes), nil
	t.Cleanup(s.stopTasks)
	s.startCluster()
	s.runTask(func(c *client, running *task) {
		visitAndWrite := func(ctx context.Context, count int, visit func(context.Context, int) error) error {
			visitErr := visitInOrder(ctx, count, visit)
			for ; writtenBytes > 0; writtenBytes -= valueBytes {
				put := func(tx *txn.Tx) error { return tx.Put("document", make([]byte, valueBytes)) }
				if err := c.engine.Run(running, txn.Options{}, put); err != nil {
					t.Error(err)
				}
			}
			return visitErr
		}
		var taken *snapshot.Snapshot
		if taken, err = snapshot.New(running, snapshot.Config{Runtime: c, ForEach: visitAndWrite}); err == nil {
			err = taken.Capture(running)
		}
	})
	return err
}

func TestBackupOfASmallServerStartsUnderHeavyWrites(t *testing.T) {
	t.Parallel()
	if err := captureDuringWrites(t, 256<<20, 48<<20); err != nil {
		t.Error(err)
	}
}

// A pin keeps its commits only in memory, so a capture that succeeds has held them all.
func TestStartingBackupStaysWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const memoryBytes, writtenBytes = 64 << 20, 72 << 20
	var violation error
	if err := captureDuringWrites(t, memoryBytes, writtenBytes); err == nil {
		violation = fmt.Errorf("the snapshot holds %d bytes of commits, and the server's limit is %d", writtenBytes, memoryBytes)
	} else if !errors.Is(err, snapshot.ErrInterrupted) {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, violation)
}
