package backup

import (
	"context"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/session"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// firstApplicationKey is the lowest key without keyspace.SystemPrefix.
const firstApplicationKey = "\x01"

// isClusterKey reports a key that describes its cluster, such as the layout, and so is not backed up.
func isClusterKey(key string) bool {
	return strings.HasPrefix(key, keyspace.SystemPrefix) && !strings.HasPrefix(key, txn.IdempotencyPrefix)
}

// Backup writes the objects, counters and idempotency keys of a snapshot. It needs the admin right.
func Backup(ctx context.Context, connected *session.Session, destination Destination, progress Progress) (summary *wire.BackupSummary, err error) {
	err = destination.writeWithRestarts(ctx, progress, func(output io.Writer) error {
		file, startedAt := &fileWriter{output: output}, time.Now()
		taken, err := readSnapshot(ctx, connected, "", "", progress, func(objects []*wire.SnapshotObject) error {
			if slices.ContainsFunc(objects, func(object *wire.SnapshotObject) bool { return object.Key == restoreKey }) {
				return errRestoreUnfinished
			}
			objects = slices.DeleteFunc(objects, func(object *wire.SnapshotObject) bool { return isClusterKey(object.Key) })
			return file.writeBlock(&wire.BackupBlock{Objects: objects})
		})
		if err != nil {
			return err
		}
		summary = &wire.BackupSummary{Snapshot: taken.ID, ClusterId: taken.ClusterID, StartedAt: startedAt.Unix(), ObjectCount: file.objectCount}
		return file.writeBlock(&wire.BackupBlock{Summary: summary})
	})
	return summary, err
}

// Progress receives the progress of a command. Its methods may be called concurrently.
type Progress interface {
	// Start begins a step of total units, or of an unknown number if total is -1.
	Start(step string, total int64)
	Advance(count int)
	// Report gets an event that the operator should know of.
	Report(message string)
}
