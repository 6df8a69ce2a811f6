package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// DefaultMemoryBytes bounds the changed objects that a replay holds at once.
	DefaultMemoryBytes = 1 << 30
	chunkBytes         = 256 << 10
)

// Replay reads the objects of a Point. Equal Replays give the objects in the same order.
type Replay struct {
	*Point
	MemoryBytes int
	Progress    backup.Progress

	// ReadObjects sets these.
	summary     *wire.BackupSummary
	deployments []*wire.FunctionDeployment // only a full backup of version 1 has any
	hasVersion3 bool                       // as in pass
}

// ReadObjects passes the objects with keys in [start, end) to visit, in chunks. An empty end is no upper bound.
func (r *Replay) ReadObjects(ctx context.Context, start, end string, visit func([]*wire.SnapshotObject) error) error {
	if err := r.selectIntactFull(ctx, r.Progress); err != nil {
		return err
	}
	for firstHash := uint64(0); ; {
		p := &pass{start: start, end: end, firstHash: firstHash, lastHash: math.MaxUint64, effects: map[string]*effect{}, maxBytes: r.MemoryBytes}
		if err := r.collectEffects(ctx, p); err != nil {
			return err
		} else if p.isRestoring {
			return errors.New("in that state the archived cluster had an unfinished restore, and only a part of its objects; choose a time after that restore")
		}
		r.hasVersion3 = p.hasVersion3
		if err := r.emitObjects(ctx, p, visit); err != nil || p.lastHash == math.MaxUint64 {
			return err
		}
		firstHash = p.lastHash + 1
	}
}

func (r *Replay) collectEffects(ctx context.Context, p *pass) error {
	r.Progress.Start("reading files of changes", int64(len(r.changes)))
	position := r.full.cursor
	return r.archive.visitChanges(ctx, r.changes, func(transactions []*wire.FeedTransaction) error {
		for _, t := range transactions {
			if t.Cursor > position && r.ContainsTransaction(t.Cursor) {
				position = t.Cursor
				for _, change := range t.Changes {
					p.addChange(change)
				}
			}
		}
		r.Progress.Advance(1)
		return nil
	})
}

// emitObjects passes the objects of the full backup with their effects to visit, and then those created since.
func (r *Replay) emitObjects(ctx context.Context, p *pass, visit func([]*wire.SnapshotObject) error) error {
	var chunk []*wire.SnapshotObject
	byteCount := 0
	emitObject := func(key string, stored *wire.SnapshotObject) error {
		object, err := applyEffect(key, stored, p.effects[key])
		if delete(p.effects, key); err != nil || object == nil {
			return err
		}
		if chunk, byteCount = append(chunk, object), byteCount+object.SizeVT(); byteCount >= chunkBytes {
			err = visit(chunk)
			chunk, byteCount = nil, 0
		}
		return err
	}
	err := r.readFull(ctx, func(stored *wire.SnapshotObject) error {
		if !p.containsKey(stored.Key) {
			return nil
		}
		if p.start != "" { // a rare match would keep its whole block alive
			stored = stored.CloneVT()
			stored.Key = strings.Clone(stored.Key)
		}
		return emitObject(stored.Key, stored)
	})
	for _, key := range slices.Sorted(maps.Keys(p.effects)) {
		if err == nil {
			err = emitObject(key, nil)
		}
	}
	if err == nil && len(chunk) > 0 {
		err = visit(chunk)
	}
	if err == nil && p.registry != nil {
		var registry index.Registry
		registry, _, err = backup.FindIndexRegistry([]*wire.SnapshotObject{{Key: p.registry.Key, Content: p.registry.Content}})
		r.summary.Indexes = registry.ListDeclared()
	}
	return err
}

func (r *Replay) readFull(ctx context.Context, visit func(*wire.SnapshotObject) error) error {
	r.Progress.Start("reading objects of the full backup", -1)
	r.deployments = nil
	return r.archive.readFile(ctx, r.full, func(content io.Reader) (err error) {
		r.summary, err = backup.ReadBlocks(content, func(block *wire.BackupBlock) error {
			r.Progress.Advance(len(block.Objects))
			r.addDeployment(block)
			for _, object := range slices.Concat(block.Objects, block.MetadataObjects) {
				if err := visit(object); err != nil {
					return err
				}
			}
			return nil
		})
		return err
	})
}

func (r *Replay) addDeployment(block *wire.BackupBlock) {
	if block.Deployment != nil {
		r.deployments = append(r.deployments, block.Deployment)
	}
}

// Export is backup.Export for the objects of the Point.
func (r *Replay) Export(ctx context.Context, options backup.ExportOptions, destination backup.Destination) (objectCount int, err error) {
	return backup.ExportFrom(ctx, options, destination, r.Progress, func(start, end string, visit func([]*wire.SnapshotObject) error) error {
		return r.ReadObjects(ctx, start, end, visit)
	})
}

// WriteBackup writes the backup file that the cluster would have given at the Point.
func (r *Replay) WriteBackup(ctx context.Context, output io.Writer) error {
	file := backup.NewFileWriter(output)
	err := r.ReadObjects(ctx, "", "", func(objects []*wire.SnapshotObject) error {
		if err := r.omitVersion1Consumer(objects); err != nil {
			return err
		}
		return file.WriteObjects(objects)
	})
	if err == nil && r.full.isVersion1 && !r.hasVersion3 {
		err = r.readVersion1Functions(ctx)
	}
	if err == nil {
		err = file.WriteDeployments(r.deployments)
	}
	if err != nil {
		return err
	}
	// An interrupted restore continues only with the same objects in the same order.
	r.summary.Snapshot = keyspace.HashKey(fmt.Sprint(r.summary.Snapshot, r.cursor, r.MemoryBytes))
	r.summary.StateId, r.summary.AsOfCursor = keyspace.HashKey(r.cursor), r.cursor
	if r.marker.hasTimes() {
		r.summary.StartedAt = r.marker.finishedAt.Unix()
	}
	return file.WriteSummary(r.summary)
}

// WriteTemporaryBackup is WriteBackup to a file without a name, so that no decrypted copy can stay behind. The caller
// reads it from its start, and closes it.
func (r *Replay) WriteTemporaryBackup(ctx context.Context) (*os.File, error) {
	file, err := os.CreateTemp("", "qgraph-restore-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(file.Name()); err == nil {
		err = r.WriteBackup(ctx, file)
	}
	if err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
