package archive

import (
	"context"
	"errors"
	"io"
	"math"
	"os"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/changeset"
	"github.com/dalmoor-freight/qgraph/internal/admin/pipeline"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// DefaultMemoryBytes bounds the objects that a replay holds at once.
const DefaultMemoryBytes = 1 << 30

// Replay reads the objects of a Point. It reads each file once, and all Replays of one state give the objects in the same order.
type Replay struct {
	*Point
	MemoryBytes int
	Progress    backup.Progress

	laterRights *laterRights // see ApplyLaterRights

	// readChunks sets these.
	summary     *wire.BackupSummary
	deployments []*wire.FunctionDeployment // only a full backup of version 1 has any
	cluster     clusterState
}

// clusterState is what the changes of the cluster's own keys show.
type clusterState struct {
	registry    []byte // the last content of the registry of indexes, or nil
	isRestoring bool   // the cluster is partly restored
	hasVersion3 bool   // the cluster has version 3, and so its functions in the feed
}

func (s *clusterState) addChange(change *wire.FeedChange) {
	switch {
	case change.Key == index.RegistryKey:
		s.registry = append([]byte{}, change.Content...)
	case change.Key == backup.RestoreStateKey && (change.IsWritten || change.IsDeleted):
		s.isRestoring = change.IsWritten && backup.IsPartlyRestored(change.Content)
	case change.Key == keyspace.TimeMarkerKey || change.Key == keyspace.MetadataVersionKey:
		s.hasVersion3 = true
	}
}

// ReadObjects passes the objects with keys in [start, end) to visit, one chunk at a time. An empty end is no upper bound.
func (r *Replay) ReadObjects(ctx context.Context, start, end string, visit func([]*wire.SnapshotObject) error) error {
	return r.readChunks(ctx, start, end, func(objects []*wire.SnapshotObject) (pipeline.Finish, error) {
		return func() error { return visit(objects) }, nil
	})
}

// readChunks is ReadObjects with a step that runs in parallel.
func (r *Replay) readChunks(ctx context.Context, start, end string, prepare changeset.PrepareChunk) error {
	isSelected := func(key string) bool { return key >= start && (end == "" || key < end) && !backup.IsClusterKey(key) }
	merger := &changeset.Merger{MemoryBytes: r.MemoryBytes}
	defer merger.Reset()
	if err := r.readIntactFull(ctx, r.Progress, func() error { return r.mergeFull(ctx, merger, isSelected) }); err != nil {
		return err
	}
	if err := r.mergeChanges(ctx, merger, isSelected); err != nil {
		return err
	} else if r.cluster.isRestoring {
		return errors.New("in that state the archived cluster had an unfinished restore, and only a part of its objects; choose a time after that restore")
	}
	if r.cluster.registry != nil {
		registry, _, err := backup.FindIndexRegistry([]*wire.SnapshotObject{{Key: index.RegistryKey, Content: r.cluster.registry}})
		if err != nil {
			return err
		}
		backup.SummarizeRegistry(r.summary, registry)
	}
	r.Progress.Start("merging objects", -1)
	return merger.ReadObjects(ctx, func(objects []*wire.SnapshotObject) (pipeline.Finish, error) {
		r.Progress.Advance(len(objects))
		return prepare(objects)
	})
}

// mergeFull replaces the content of merger by the objects of the full backup.
func (r *Replay) mergeFull(ctx context.Context, merger *changeset.Merger, isSelected func(key string) bool) error {
	r.Progress.Start("reading objects of the full backup", -1)
	merger.Reset()
	r.deployments = nil
	return r.archive.readFile(ctx, r.full, func(content io.Reader) (err error) {
		r.summary, err = backup.ReadBlocks(content, func(block *wire.BackupBlock) error {
			r.Progress.Advance(len(block.Objects))
			r.addDeployment(block)
			for _, object := range slices.Concat(block.Objects, block.MetadataObjects) {
				if isSelected(object.Key) {
					merger.AddObject(object)
				}
			}
			return merger.LimitMemory(ctx, block.SizeVT())
		})
		return err
	})
}

func (r *Replay) mergeChanges(ctx context.Context, merger *changeset.Merger, isSelected func(key string) bool) error {
	r.Progress.Start("reading files of changes", int64(len(r.changes)))
	position := r.full.cursor
	r.cluster = clusterState{}
	return r.archive.visitChanges(ctx, r.changes, func(transactions []*wire.FeedTransaction) error {
		byteCount := 0
		for _, t := range transactions {
			isNew := t.Cursor > position && r.ContainsTransaction(t.Cursor) // files may overlap
			for _, change := range t.Changes {
				if byteCount += len(t.Cursor) + len(change.Key) + len(change.Content); isNew && isSelected(change.Key) {
					merger.AddChange(change)
				} else if isNew {
					r.cluster.addChange(change)
				}
			}
			if isNew {
				position = t.Cursor
			}
		}
		r.Progress.Advance(1)
		return merger.LimitMemory(ctx, byteCount)
	})
}

func (r *Replay) addDeployment(block *wire.BackupBlock) {
	if block.Deployment != nil {
		r.deployments = append(r.deployments, block.Deployment)
	}
}

// Export is backup.Export for the objects of the Point.
func (r *Replay) Export(ctx context.Context, options backup.ExportOptions, destination backup.Destination) (objectCount int, err error) {
	objectCount, err = backup.ExportFrom(ctx, options, destination, r.Progress, func(start, end string, visit func([]*wire.SnapshotObject) error) error {
		return r.readChunks(ctx, start, end, func(objects []*wire.SnapshotObject) (pipeline.Finish, error) {
			return func() error { return nil }, visit(objects) // an export has no order
		})
	})
	if err == nil {
		// A state has all members of a batch, or none.
		cursor, clusterID, _ := feedcursor.Parse(r.cursor) // FindPoint has checked it
		cursor.Member = math.MaxUint16
		err = options.ReportCursor(r.Progress, cursor.Format(clusterID))
	}
	return objectCount, err
}

// WriteBackup writes the backup file that the cluster would have given at the Point.
func (r *Replay) WriteBackup(ctx context.Context, output io.Writer) error {
	file := backup.NewFileWriter(output)
	err := r.readChunks(ctx, "", "", func(objects []*wire.SnapshotObject) (pipeline.Finish, error) {
		if err := r.omitVersion1Consumer(objects); err != nil {
			return nil, err
		}
		return file.PrepareObjects(r.omitChangedRoles(objects))
	})
	if err == nil && r.laterRights != nil {
		for batch := range slices.Chunk(r.laterRights.revocations, revocationsPerBlock) {
			err = errors.Join(err, file.WriteObjects(batch))
		}
	}
	if err == nil && r.full.isVersion1 && !r.cluster.hasVersion3 {
		err = r.readVersion1Functions(ctx)
	}
	if err == nil {
		err = file.WriteDeployments(r.deployments)
	}
	if err != nil {
		return err
	}
	// An interrupted restore continues only with the same objects in the same order.
	r.summary.Snapshot = keyspace.HashKey("ordered by hash " + r.cursor)
	r.summary.StateId, r.summary.AsOfCursor = keyspace.HashKey(r.cursor), r.cursor
	if r.marker.hasTimes() {
		r.summary.StartedAt = r.marker.finishedAt.Unix()
	}
	return file.WriteSummary(r.summary)
}

// WriteTemporaryBackup is WriteBackup to a file without a name. The caller reads it from its start, and closes it.
func (r *Replay) WriteTemporaryBackup(ctx context.Context) (*os.File, error) {
	file, err := changeset.CreateUnnamedFile()
	if err != nil {
		return nil, err
	}
	if err = r.WriteBackup(ctx, file); err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	} else if r.full.isVersion1 {
		r.Progress.Report(backup.Version1Warning + ", unless it has changed them after its upgrade and that full backup")
	}
	return file, nil
}
