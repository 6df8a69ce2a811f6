package standby

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/changeset"
	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	readPartitionCount = 4
	// minReadInterval bounds the requests that each of the primary's servers gets.
	minReadInterval = 100 * time.Millisecond
	// maxWindowBytes bounds the changes that wait for the applier, and so the work that is left for a promotion.
	maxWindowBytes = 128 << 20
	// maxRangeBytes bounds the pages of one range of the feed. A range that exceeds it is halved.
	maxRangeBytes    = 64 << 20
	initialRangeSpan = time.Second
)

var errRangeTooLarge = errors.New("the range of the feed has too many changes")

// window has the changes from one cut of the primary's feed to another, under the standby's keys.
type window struct {
	set    *changeset.Set
	cursor string
	// currentAt, unless it is zero, precedes the acknowledgement of every commit after cursor.
	currentAt       time.Time
	changesMetadata atomic.Bool
	registryContent []byte // of the last change of shadowRegistryKey, or nil
}

// feedReader reads the primary's feed into windows.
type feedReader struct {
	primary *Cluster
	// getStandbyTime returns the standby's cluster time.
	getStandbyTime func() uint64
	position       feedcursor.Cursor
	rangeSpan      time.Duration
	// end was the latest cursor at a time after endAt.
	end   feedcursor.Cursor
	endAt time.Time
}

// readWindows reads until an error. A window grows until the receiver of windows takes it.
func (r *feedReader) readWindows(ctx context.Context, windows chan<- *window) error {
	for next := (&window{set: changeset.NewSet()}); ; {
		startedAt := time.Now()
		if err := r.readNextRange(ctx, next); err != nil {
			return err
		}
		var nextRead <-chan time.Time
		if next.set.CountBytes() < maxWindowBytes {
			nextRead = time.After(max(r.computePause(startedAt), time.Millisecond))
		}
		select {
		case windows <- next:
			next = &window{set: changeset.NewSet()}
			if err := r.primary.Sleep(ctx, r.computePause(startedAt), nil); err != nil {
				return err
			}
		case <-nextRead:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *feedReader) computePause(startedAt time.Time) time.Duration {
	if r.position.Compare(r.end) < 0 {
		return 0
	}
	return minReadInterval - time.Since(startedAt)
}

func (r *feedReader) readNextRange(ctx context.Context, into *window) error {
	if r.position.Compare(r.end) >= 0 {
		r.endAt = time.Now()
		page, err := r.primary.getFeed().ReadPage(ctx, &wire.ReadFeedRequest{After: feedcursor.Latest})
		if err == nil {
			r.end, _, err = feedcursor.Parse(page.Cursor)
		}
		if err != nil {
			return fmt.Errorf("read the primary's latest cursor: %w", err)
		}
	}
	for r.position.Compare(r.end) < 0 {
		through := feedcursor.NewAfter(min(committime.Add(r.position.Time, r.rangeSpan), r.end.Time))
		pages, byteCount, err := r.readPages(ctx, through)
		switch {
		case errors.Is(err, errRangeTooLarge):
			r.rangeSpan /= 2
			continue
		case errors.Is(err, txn.ErrCursorExpired):
			return newSeedingError("the primary no longer retains the changes after the standby's cursor")
		case err != nil:
			return fmt.Errorf("read the primary's changes: %w", err)
		case byteCount < maxRangeBytes/4 && through != r.end:
			r.rangeSpan *= 2
		}
		if err := r.addPages(pages, into); err != nil {
			return err
		}
		r.position = through
		break
	}
	if into.cursor = r.position.Format(r.primary.ID); r.position.Compare(r.end) >= 0 {
		into.currentAt = r.endAt
	}
	return nil
}

// readPages returns the pages of each partition from position through the given cursor.
func (r *feedReader) readPages(ctx context.Context, through feedcursor.Cursor) ([][]*wire.FeedPage, int64, error) {
	pages := make([][]*wire.FeedPage, readPartitionCount)
	var byteCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for partition := range uint32(readPartitionCount) {
		request := &wire.ReadFeedRequest{
			After: r.position.Format(r.primary.ID), Through: through.Format(r.primary.ID), IsComplete: true,
			PartitionIndex: partition, PartitionCount: readPartitionCount,
		}
		group.Go(func() error {
			return r.primary.getFeed().ReadRange(ctx, request, func(page *wire.FeedPage) error {
				if byteCount.Add(int64(page.SizeVT())) > maxRangeBytes && r.rangeSpan >= 2*time.Microsecond {
					return errRangeTooLarge
				}
				pages[partition] = append(pages[partition], page)
				return nil
			})
		})
	}
	err := group.Wait()
	return pages, byteCount.Load(), err
}

func (r *feedReader) addPages(pages [][]*wire.FeedPage, into *window) error {
	var group errgroup.Group
	for _, partitionPages := range pages {
		group.Go(func() error {
			for _, page := range partitionPages {
				for _, transaction := range page.Transactions {
					if err := r.addChanges(transaction.Changes, into); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *feedReader) addChanges(changes []*wire.FeedChange, into *window) error {
	for _, change := range changes {
		if strings.HasPrefix(change.Key, keyspace.SystemPrefix) {
			if err := checkStillPrimary(change.Key, change.Content); err != nil {
				return err
			}
			if change.Key = translateKey(change.Key); change.Key == "" {
				continue
			}
			change.Content = backup.RenewIdempotencyRecord(change.Key, change.Content, r.getStandbyTime())
			if strings.HasPrefix(change.Key, keyspace.MetadataPrefix) {
				into.changesMetadata.Store(true)
			} else if change.Key == shadowRegistryKey { // only one partition has that key
				into.registryContent = change.Content
			}
		}
		into.set.Add(change)
	}
	return nil
}
