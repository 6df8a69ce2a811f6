package backup

import (
	"context"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// IsClusterKey reports a key that describes its cluster, such as the layout, and so is not backed up.
func IsClusterKey(key string) bool {
	return strings.HasPrefix(key, keyspace.SystemPrefix) && !strings.HasPrefix(key, txn.IdempotencyPrefix)
}

// Backup writes the objects, counters, idempotency keys and definitions of indexes of a snapshot. It needs the admin right.
func Backup(ctx context.Context, connected *session.Session, destination Destination, progress Progress) (summary *wire.BackupSummary, err error) {
	err = destination.writeWithRestarts(ctx, progress, func(output io.Writer) error {
		return WithCapture(ctx, connected, func(captured *Capture) error {
			summary, err = captured.WriteBackup(ctx, output, progress)
			return err
		})
	})
	return summary, err
}

// Capture is a snapshot of a whole cluster, at an instant between StartedAt and FinishedAt. The functions are not in the
// snapshot, so they are those of another instant in that interval.
type Capture struct {
	*snapshot.Snapshot
	StartedAt, FinishedAt time.Time
	deployments           []*wire.FunctionDeployment
	connected             *session.Session
}

// WithCapture takes a snapshot, and keeps it while use runs.
func WithCapture(ctx context.Context, connected *session.Session, use func(*Capture) error) error {
	startedAt := time.Now()
	return withSnapshot(ctx, snapshot.Config{Runtime: connected}, func(taken *snapshot.Snapshot) error {
		deployments, err := FetchDeployments(ctx, connected)
		if err != nil {
			return err
		}
		return use(&Capture{taken, startedAt, time.Now(), deployments, connected})
	})
}

// WriteBackup writes a backup file. It may be called once.
func (c *Capture) WriteBackup(ctx context.Context, output io.Writer, progress Progress) (*wire.BackupSummary, error) {
	file := NewFileWriter(output)
	summary := &wire.BackupSummary{Snapshot: c.ID, ClusterId: c.ClusterID, StartedAt: c.StartedAt.Unix(), AncestorClusterIds: c.connected.GetAncestorClusterIDs()}
	err := readCapturedShards(ctx, c.Snapshot, progress, func(_ int, objects []*wire.SnapshotObject) error {
		if slices.ContainsFunc(objects, func(object *wire.SnapshotObject) bool {
			return object.Key == restoreKey && IsPartlyRestored(object.Content)
		}) {
			return errRestoreUnfinished
		}
		if registry, found, err := FindIndexRegistry(objects); err != nil {
			return err
		} else if found {
			summary.Indexes = registry.ListDeclared()
		}
		objects = slices.DeleteFunc(objects, func(object *wire.SnapshotObject) bool { return IsClusterKey(object.Key) })
		return file.WriteBlock(&wire.BackupBlock{Objects: objects})
	})
	if err == nil {
		err = file.WriteDeployments(c.deployments)
	}
	if err != nil {
		return nil, err
	}
	return summary, file.WriteSummary(summary)
}

// Progress receives the progress of a command. Its methods may be called concurrently.
type Progress interface {
	// Start begins a step of total units, or of an unknown number if total is -1.
	Start(step string, total int64)
	Advance(count int)
	// Report gets an event that the operator should know of.
	Report(message string)
}
