package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// IsClusterKey reports a key that describes its cluster, such as the layout, and so is not backed up.
func IsClusterKey(key string) bool { return !isDataKey(key) && !isMetadataKey(key) }

// isDataKey reports an application's object or an idempotency record.
func isDataKey(key string) bool {
	return !strings.HasPrefix(key, keyspace.SystemPrefix) || strings.HasPrefix(key, txn.IdempotencyPrefix)
}

func fetchLayout(ctx context.Context, connected *session.Session) (layout *wire.Layout, _ error) {
	err := bulk.Retry(func() error {
		response, err := connected.CallAdmin(ctx, &wire.AdminRequest{GetLayout: true})
		layout = response.GetLayout()
		return err
	})
	return layout, err
}

// FetchSupportedLayout returns the layout, and fails unless the cluster has its metadata in objects.
func FetchSupportedLayout(ctx context.Context, connected *session.Session) (*wire.Layout, error) {
	layout, err := fetchLayout(ctx, connected)
	if err == nil && !layout.HasVersion(wire.Version3) {
		err = fmt.Errorf("this command needs cluster version %d, which starts once every server runs this release; until then, use the command of the "+
			"servers' former release. %s shows their versions", wire.Version3, cmdline.FormatInline("status"))
	}
	return layout, err
}

// Backup writes the objects, counters, idempotency keys, definitions of indexes and metadata of a snapshot. It needs the admin right.
func Backup(ctx context.Context, connected *session.Session, destination Destination, progress Progress) (summary *wire.BackupSummary, _ error) {
	layout, err := fetchLayout(ctx, connected)
	if err != nil {
		return nil, err
	}
	err = destination.writeWithRestarts(ctx, progress, func(output io.Writer) error {
		return WithCapture(ctx, connected, func(captured *Capture) (err error) {
			if !layout.HasVersion(wire.Version3) {
				progress.Report("the cluster has not reached version 3, so the backup lacks its roles, revocations and retention")
				if captured.deployments, err = fetchDeployments(ctx, connected); err != nil {
					return fmt.Errorf("back up the deployed functions: %w", err)
				}
			}
			summary, err = captured.WriteBackup(ctx, output, progress)
			return err
		})
	})
	return summary, err
}

// Capture is a cut of a whole cluster. It has every commit that was acknowledged before StartedAt, and none that began after FinishedAt.
type Capture struct {
	*snapshot.Snapshot
	StartedAt, FinishedAt time.Time
	connected             *session.Session
	deployments           []*wire.FunctionDeployment // see fetchDeployments
}

// WithCapture takes a snapshot, and keeps it while use runs.
func WithCapture(ctx context.Context, connected *session.Session, use func(*Capture) error) error {
	startedAt := time.Now()
	sessionServer, err := connected.GetSessionServer(ctx)
	if err != nil {
		return err
	}
	return withSnapshot(ctx, snapshot.Config{Runtime: connected, SkipsBarrier: sessionServer.ClusterVersion >= wire.Version3}, func(taken *snapshot.Snapshot) error {
		return use(&Capture{Snapshot: taken, StartedAt: startedAt, FinishedAt: time.Now(), connected: connected})
	})
}

// WriteBackup writes a backup file. It may be called once.
func (c *Capture) WriteBackup(ctx context.Context, output io.Writer, progress Progress) (*wire.BackupSummary, error) {
	layout, err := fetchLayout(ctx, c.connected)
	if err != nil {
		return nil, err
	}
	file := NewFileWriter(output)
	summary := &wire.BackupSummary{Snapshot: c.ID, ClusterId: c.ClusterID, StartedAt: c.StartedAt.Unix(), AncestorClusterIds: c.connected.GetAncestorClusterIDs()}
	summary.Source = layout.DescribeAsSource()
	err = readCapturedShards(ctx, c.Snapshot, progress, func(_ int, objects []*wire.SnapshotObject) error {
		if slices.ContainsFunc(objects, func(object *wire.SnapshotObject) bool {
			return object.Key == restoreKey && IsPartlyRestored(object.Content)
		}) {
			return errRestoreUnfinished
		}
		if registry, found, err := FindIndexRegistry(objects); err != nil {
			return err
		} else if found {
			SummarizeRegistry(summary, registry)
		}
		return file.WriteObjects(objects)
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
