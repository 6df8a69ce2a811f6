package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A Writer shows its lag as that of a consumer. The name of a file of consumerDirectory has that consumer's random ID, so the
// consumer belongs to the archive, and not to its path.

// publishInterval is the longest time between two attempts to store the consumer.
const publishInterval = 2 * time.Second

// GetConsumerName returns the name of the Writer's consumer, once Run has started.
func (w *Writer) GetConsumerName() string { return w.consumerFile.getConsumerName() }

func (f file) getConsumerName() string { return "backup-" + f.after }

// loadConsumerFile sets w.consumerFile, and creates it in a new archive. Of two concurrent creations, the first name counts.
func (w *Writer) loadConsumerFile(ctx context.Context, present cut) error {
	files, err := w.Archive.listFiles(ctx, consumerDirectory, "")
	if err == nil && len(files) == 0 {
		w.consumerFile = file{directory: consumerDirectory, cut: present, after: fmt.Sprintf("%016x", rand.Uint64())}
		if err = w.Archive.putEmpty(ctx, w.consumerFile); err == nil {
			files, err = w.Archive.listFiles(ctx, consumerDirectory, "")
		}
	}
	if len(files) > 0 {
		w.consumerFile = files[0]
	}
	return err
}

// deleteVersion1Consumer deletes the consumer of the writer that began the archive, whose lag would grow for ever.
func (w *Writer) deleteVersion1Consumer(ctx context.Context, files []file) error {
	consumers, err := w.feed.ListConsumers(ctx)
	for _, consumer := range consumers {
		if !w.Archive.isVersion1Consumer(consumer, files) {
			continue
		}
		if err := w.feed.DeleteConsumer(ctx, consumer.Name); err != nil && !errors.Is(err, txn.ErrNotFound) {
			return err
		}
		w.Report(fmt.Sprintf("deleted the consumer %s, which an earlier release used for this archive", consumer.Name))
	}
	return err
}

// publishPosition moves the consumer to the end of the archive, if that can be restored. Otherwise it only creates a missing
// consumer, so that the lag grows. A failure only makes the lag look longer.
func (w *Writer) publishPosition(ctx context.Context) {
	known := w.coverage.get()
	consumer := &wire.Consumer{Name: w.GetConsumerName(), Cursor: known.position, IsBackup: true}
	_, _ = w.feed.PutConsumer(ctx, &wire.PutConsumerRequest{Consumer: consumer, Replaces: known.canRestore()})
}

// runPublisher returns after stop is closed, and the position is published once more.
func (w *Writer) runPublisher(ctx context.Context, stop <-chan struct{}) {
	for isLast := false; !isLast; w.publishPosition(ctx) {
		select {
		case <-w.publishRequests:
		case <-time.After(publishInterval):
		case <-stop:
			isLast = true
		}
	}
}
