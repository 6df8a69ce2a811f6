package standby

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/archive"
	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/changeset"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// minReadInterval bounds the requests that each of the primary's servers gets.
	minReadInterval = 100 * time.Millisecond
	// maxWindowBytes bounds the changes that wait to be stored in the standby.
	maxWindowBytes = 64 << 20
)

// feedPart has consecutive transactions of the primary's feed.
type feedPart struct {
	transactions []*wire.FeedTransaction
	cursor       string
	currentAt    time.Time // see window
}

// window has the changes from one cut of the primary's feed to another, under the standby's keys.
type window struct {
	set    *changeset.Set
	cursor string
	// currentAt, unless it is zero, precedes the acknowledgement of every commit after cursor.
	currentAt       time.Time
	changesMetadata bool
	registryContent []byte // of the last change of shadowRegistryKey, or nil
}

// readFeed sends the primary's transactions after cursor to parts, until an error.
func readFeed(ctx context.Context, primary *Cluster, serverCount int, cursor string, parts chan<- feedPart) error {
	reader := archive.NewFeedReader(primary.getFeed(), serverCount)
	var unreached []feedPart // the ends of the feed that earlier reads have found
	for {
		startedAt := time.Now()
		transactions, end, latest, err := reader.ReadNext(ctx, cursor)
		if errors.Is(err, txn.ErrCursorExpired) {
			return newSeedingError("the primary no longer retains the changes after the standby's cursor")
		} else if err != nil {
			return fmt.Errorf("read the primary's changes: %w", err)
		}
		part := feedPart{transactions: transactions, cursor: end}
		for unreached = append(unreached, feedPart{cursor: latest, currentAt: startedAt}); len(unreached) > 0 && unreached[0].cursor <= end; {
			part.currentAt, unreached = unreached[0].currentAt, unreached[1:]
		}
		select {
		case parts <- part:
		case <-ctx.Done():
			return ctx.Err()
		}
		if cursor = end; end >= latest {
			if err := primary.Sleep(ctx, minReadInterval-time.Since(startedAt), nil); err != nil {
				return err
			}
		}
	}
}

// sumParts returns once ctx ends, or after an error. A window grows until the receiver of windows takes it.
// getStandbyTime returns the standby's cluster time.
func sumParts(ctx context.Context, parts <-chan feedPart, windows chan<- *window, getStandbyTime func() uint64) error {
	for next := (&window{set: changeset.NewSet()}); ; {
		input, output := parts, windows
		if next.cursor == "" {
			output = nil
		} else if next.set.CountBytes() >= maxWindowBytes {
			input = nil
		}
		select {
		case output <- next:
			next = &window{set: changeset.NewSet()}
		case part := <-input:
			for _, transaction := range part.transactions {
				if err := next.addChanges(transaction.Changes, getStandbyTime); err != nil {
					return err
				}
			}
			if next.cursor = part.cursor; !part.currentAt.IsZero() {
				next.currentAt = part.currentAt
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *window) addChanges(changes []*wire.FeedChange, getStandbyTime func() uint64) error {
	for _, change := range changes {
		if strings.HasPrefix(change.Key, keyspace.SystemPrefix) {
			if err := checkStillPrimary(change.Key, change.Content); err != nil {
				return err
			}
			if change.Key = translateKey(change.Key); change.Key == "" {
				continue
			}
			change.Content = backup.RenewIdempotencyRecord(change.Key, change.Content, getStandbyTime())
			if strings.HasPrefix(change.Key, keyspace.MetadataPrefix) {
				w.changesMetadata = true
			} else if change.Key == shadowRegistryKey {
				w.registryContent = change.Content
			}
		}
		w.set.Add(change)
	}
	return nil
}
