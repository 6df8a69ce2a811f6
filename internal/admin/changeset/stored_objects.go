package changeset

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// A read has up to maxReadKeyCount keys, and is halved if its objects have over maxReadBytes.
	maxReadKeyCount = 512
	maxReadBytes    = 8 << 20
	// maxUnchangedBytes bounds the content that an update has although it changes only counters or the group. A larger one is read
	// again when it is written, so the size of a segment depends only on that of its changes.
	maxUnchangedBytes = 1 << 10
)

// omittedContent stands for an object's previous content. It is no valid wire.Content.
var omittedContent = []byte("\x00omitted content")

func omitLargeContent(object *wire.SnapshotObject) {
	if len(object.Content) > maxUnchangedBytes {
		object.Content = omittedContent
	}
}

func lacksContent(object *wire.SnapshotObject) bool {
	return bytes.Equal(object.Content, omittedContent)
}

// writeUpdates is bulk.WriteUpdates for updates that may lack their content. It writes those first, because no index refuses them.
func (a *Applier) writeUpdates(ctx context.Context, checkBatch func(*txn.Tx) error, updates []bulk.Update) error {
	var keys []string
	complete, incomplete := make([]bulk.Update, 0, len(updates)), map[string]bulk.Update{}
	for _, update := range updates {
		if lacksContent(update.SnapshotObject) {
			keys, incomplete[update.Key] = append(keys, update.Key), update
		} else {
			complete = append(complete, update)
		}
	}
	err := a.visitObjects(ctx, keys, func(keys []string, stored []*wire.SnapshotObject) error {
		completed := make([]bulk.Update, len(keys))
		for index, key := range keys {
			if stored[index] == nil {
				return fmt.Errorf("the redo log changes %q, which does not exist", key)
			}
			completed[index] = incomplete[key]
			completed[index].SnapshotObject = completed[index].CloneVT()
			completed[index].Content = stored[index].Content
		}
		return bulk.WriteUpdates(ctx, a.Session, systemOptions, checkBatch, completed)
	})
	if refused, isRefused := errors.AsType[*bulk.RefusedError](err); isRefused {
		return refused.Unwrap() // deleting these objects would lose their content
	} else if err != nil {
		return err
	}
	return bulk.WriteUpdates(ctx, a.Session, systemOptions, checkBatch, complete)
}

// readObjects returns those of keys that exist, without large contents.
func (a *Applier) readObjects(ctx context.Context, keys []string) (map[string]*wire.SnapshotObject, error) {
	var mutex sync.Mutex
	byKey := make(map[string]*wire.SnapshotObject, len(keys))
	return byKey, a.visitObjects(ctx, keys, func(_ []string, objects []*wire.SnapshotObject) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, object := range objects {
			if object != nil {
				omitLargeContent(object)
				byKey[object.Key] = object
			}
		}
		return nil
	})
}

// objectVisitor gets some of the keys, and their objects. An absent one is nil.
type objectVisitor func(keys []string, objects []*wire.SnapshotObject) error

// visitObjects calls visit concurrently.
func (a *Applier) visitObjects(ctx context.Context, keys []string, visit objectVisitor) error {
	return runConcurrently(ctx, (len(keys)+maxReadKeyCount-1)/maxReadKeyCount, func(ctx context.Context, number int) error {
		start := number * maxReadKeyCount
		return a.visitBatch(ctx, keys[start:min(start+maxReadKeyCount, len(keys))], visit)
	})
}

func (a *Applier) visitBatch(ctx context.Context, keys []string, visit objectVisitor) error {
	var objects []*wire.SnapshotObject
	err := bulk.Retry(func() error {
		return a.Session.Engine.Run(ctx, txn.Options{AllowSystemKeys: true, ReadOnly: true, MaxFetchedBytes: maxReadBytes}, func(tx *txn.Tx) (err error) {
			objects, err = txn.ReadWholeObjects(tx, keys)
			return err
		})
	})
	if middle := len(keys) / 2; errors.Is(err, txn.ErrFetchLimit) && middle > 0 {
		return errors.Join(a.visitBatch(ctx, keys[:middle], visit), a.visitBatch(ctx, keys[middle:], visit))
	} else if err != nil {
		return err
	}
	return visit(keys, objects)
}
