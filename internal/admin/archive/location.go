package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A copy of an archive has the original's consumer ID, so each would hide the other's lag. So the name of a file of
// locationDirectory has a hash of the location at which the archive was last written.
const locationDirectory = "location"

// recordLocation deletes the consumer and its ID if the archive has been moved or copied. The Writer of an original
// creates that consumer again.
func (w *Writer) recordLocation(ctx context.Context, present cut) error {
	location, err := w.Archive.Store.ResolveLocation()
	if err != nil {
		return err
	}
	current := file{directory: locationDirectory, cut: present, after: fmt.Sprintf("%016x", keyspace.HashKey(location))}
	records, err := w.Archive.listFiles(ctx, locationDirectory, "")
	if err != nil || len(records) > 0 && records[len(records)-1].after == current.after {
		return err
	}
	if len(records) > 0 {
		if err := w.deleteConsumers(ctx); err != nil {
			return err
		}
		w.Report("the archive has been moved or copied, so it gets a new consumer")
	}
	return w.Archive.putEmpty(ctx, current)
}

func (w *Writer) deleteConsumers(ctx context.Context) error {
	files, err := w.Archive.listFiles(ctx, consumerDirectory, "")
	for i := 0; err == nil && i < len(files); i++ {
		if err = w.feed.DeleteConsumer(ctx, files[i].getConsumerName()); err == nil || errors.Is(err, txn.ErrNotFound) {
			err = w.Archive.Store.Delete(ctx, files[i].getName())
		}
	}
	return err
}

// deleteSupersededConsumer deletes the Writer's consumer if another Writer, which reaches the archive at another location, has
// replaced its ID meanwhile. No file names that consumer, so no later Writer could delete it.
func (w *Writer) deleteSupersededConsumer(ctx context.Context) {
	files, err := w.Archive.listFiles(ctx, consumerDirectory, "")
	if err != nil || len(files) == 0 || files[0].after == w.consumerFile.after {
		return
	}
	if err := w.feed.DeleteConsumer(ctx, w.GetConsumerName()); err != nil && !errors.Is(err, txn.ErrNotFound) {
		w.Report(fmt.Sprintf("cannot delete the consumer %s, which the archive no longer uses: %v", w.GetConsumerName(), err))
	}
}
