package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A restore stores its progress once both have passed, because it has to wait for all batches first.
const (
	checkpointBytes    = 256 << 20
	checkpointInterval = 10 * time.Second
)

// writeIndexedObjects writes the objects after the first skippedCount, with their entries in the indexes that were ready.
// If such an index refuses an object, as one of an earlier release can, the indexes are left to restoreIndexes.
func (r *restorer) writeIndexedObjects(ctx context.Context, input io.ReadSeeker, skippedCount uint64) error {
	ready := slices.DeleteFunc(slices.Clone(r.summary.Indexes), func(listed *wire.CatalogIndex) bool {
		return listed.State != wire.IndexState_INDEX_STATE_READY
	})
	if err := r.createIndexes(ctx, ready, SilentProgress{}); err != nil {
		return err
	}
	err := r.writeObjects(ctx, input, skippedCount)
	if len(ready) == 0 || !isRefusedByIndex(err) {
		return err
	}
	r.progress.Report(fmt.Sprintf("an index has refused an object, so the indexes are built after the objects are written: %v", err))
	if err := r.dropIndexes(ctx, ready); err != nil {
		return err
	}
	if err := r.states.editState(ctx, func(stored *restoreState) { skippedCount = stored.RestoredCount }); err != nil {
		return err
	}
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return r.writeObjects(ctx, input, skippedCount)
}

func (r *restorer) writeObjects(ctx context.Context, input io.Reader, skippedCount uint64) error {
	r.progress.Start("restoring objects", int64(r.summary.ObjectCount-skippedCount))
	loader, err := bulk.NewLoader(ctx, r.session, systemOptions, r.progress.Advance)
	if err != nil {
		return err
	}
	defer loader.Close()
	loader.CheckBatch = func(tx *txn.Tx) error {
		_, err := r.states.readOwnState(tx)
		return err
	}
	var adders errgroup.Group // a backup has each key once, so the order does not matter
	adders.SetLimit(runtime.GOMAXPROCS(0))
	readCount, unsavedBytes, savedAt := uint64(0), 0, time.Now()
	summary, err := ReadBlocks(input, func(block *wire.BackupBlock) error {
		objects := block.Objects[min(max(skippedCount, readCount)-readCount, uint64(len(block.Objects))):]
		if readCount += uint64(len(block.Objects)); len(objects) == 0 {
			return nil
		}
		unsavedBytes += block.SizeVT()
		adders.Go(func() error { return r.addObjects(loader, objects) })
		if unsavedBytes < r.checkpointBytes || time.Since(savedAt) < r.checkpointInterval {
			return loader.GetError()
		}
		if err := cmp.Or(adders.Wait(), loader.Flush()); err != nil {
			return err
		}
		unsavedBytes, savedAt = 0, time.Now()
		return r.states.editState(ctx, func(stored *restoreState) { stored.RestoredCount = readCount })
	})
	if err := cmp.Or(adders.Wait(), err); err != nil {
		return err
	}
	if summary.Snapshot != r.summary.Snapshot {
		return errors.New("the backup file changed while it was read")
	}
	return loader.Flush()
}

func (r *restorer) addObjects(loader *bulk.Loader, objects []*wire.SnapshotObject) error {
	clusterTime := r.session.GetClusterTime()
	for _, object := range objects {
		object.Content = RenewIdempotencyRecord(object.Key, object.Content, clusterTime)
	}
	return loader.AddBackedUp(objects)
}

// RenewIdempotencyRecord returns the content of an object for another cluster, which has a time of its own. That differs from
// content only if key is that of an idempotency record, which starts with its cluster time.
func RenewIdempotencyRecord(key string, content []byte, clusterTime uint64) []byte {
	var record wire.Content
	if !strings.HasPrefix(key, txn.IdempotencyPrefix) || record.UnmarshalVTUnsafe(bytes.Clone(content)) != nil || len(record.Value) < 8 {
		return content
	}
	binary.BigEndian.PutUint64(record.Value, clusterTime)
	return wire.Encode(&record)
}
