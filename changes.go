//go:build !wasip1

package qgraph

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// pollWait is how long one request of Changes or Consume waits for a transaction.
const pollWait = 10 * time.Second

// EnableChanges starts the change feed, or changes its retention. It needs the admin right.
func (c *Client) EnableChanges(ctx context.Context, retention ChangeRetention) error {
	if retention.MaxAge < 0 || retention.MaxBytes < 0 {
		return fmt.Errorf("%w: MaxAge is %v and MaxBytes is %d, but neither may be negative", ErrInvalid, retention.MaxAge, retention.MaxBytes)
	}
	return c.session.SetChangeRetention(ctx, &wire.ChangeRetention{
		MaxAgeMs:         uint64(cmp.Or(retention.MaxAge, wire.DefaultRetentionAge).Milliseconds()),
		MaxBytes:         uint64(cmp.Or(retention.MaxBytes, wire.DefaultRetentionBytes)),
		PreviousPrefixes: retention.PreviousPrefixes, ExcludedPrefixes: retention.ExcludedPrefixes,
	})
}

// DisableChanges ends the change feed and drops the retained changes, so every cursor expires. It needs the admin right.
func (c *Client) DisableChanges(ctx context.Context) error {
	return c.session.SetChangeRetention(ctx, new(wire.ChangeRetention))
}

func (c *Client) getFeed() changefeed.Client { return changefeed.Client{Runtime: c.session} }

// ReadChanges returns the transactions after options.After: whole, and each after all that it depends on. It fails with
// ErrCursorExpired if some are no longer retained, and with ErrUnavailable while any shard is.
func (c *Client) ReadChanges(ctx context.Context, options ChangesOptions) (ChangePage, error) {
	if min(options.Limit, options.Partition, options.Partitions) < 0 {
		return ChangePage{}, fmt.Errorf("%w: Limit is %d, Partition is %d and Partitions is %d, but none may be negative",
			ErrInvalid, options.Limit, options.Partition, options.Partitions)
	}
	page, err := c.getFeed().ReadPage(ctx, &wire.ReadFeedRequest{
		After: options.After, Through: options.Through, SinceUs: changefeed.ConvertSince(options.Since),
		Key: options.Key, Prefixes: options.Prefixes, ExcludedPrefixes: options.ExcludedPrefixes,
		PartitionIndex: convertCount(options.Partition), PartitionCount: convertCount(options.Partitions),
		Limit: convertCount(options.Limit), WaitMs: changefeed.ConvertDuration(options.Wait),
	})
	if err != nil {
		return ChangePage{}, err
	}
	transactions, err := exportTransactions(page, options.Partition)
	return ChangePage{Transactions: transactions, Cursor: strings.Clone(page.Cursor), HasMore: page.HasMore}, err
}

// GetLatestCursor returns the cursor that CursorLatest stands for.
func (c *Client) GetLatestCursor(ctx context.Context) (string, error) {
	page, err := c.ReadChanges(ctx, ChangesOptions{After: CursorLatest})
	return page.Cursor, err
}

// Changes iterates over the transactions after options.After, and then over new ones. It waits while servers are
// unavailable. Its last element has an error, such as that of ctx, unless it has reached options.Through.
func (c *Client) Changes(ctx context.Context, options ChangesOptions) iter.Seq2[CommittedTransaction, error] {
	return func(yield func(CommittedTransaction, error) bool) {
		// The first read does not wait, so that a repetition of it cannot move CursorLatest far.
		next := options
		for next.Wait = 0; ; next.Wait = pollWait {
			var page ChangePage
			err := c.getFeed().OutlastOutages(ctx, func() (err error) {
				page, err = c.ReadChanges(ctx, next)
				return err
			})
			if err != nil {
				yield(CommittedTransaction{}, err)
				return
			}
			for _, transaction := range page.Transactions {
				if !yield(transaction, nil) {
					return
				}
			}
			if next.After = page.Cursor; options.Through != "" && !page.HasMore {
				return
			}
		}
	}
}

// convertCount takes a count that is not negative.
func convertCount(count int) uint32 { return uint32(min(count, math.MaxInt32)) }

// exportTransactions copies every string, so that none keeps the whole page alive.
func exportTransactions(page *wire.FeedPage, partition int) ([]CommittedTransaction, error) {
	transactions := make([]CommittedTransaction, len(page.Transactions))
	for i, t := range page.Transactions {
		changes := make([]Change, len(t.Changes))
		for j, change := range t.Changes {
			object, err := changefeed.DecodeObject(change)
			previous, previousErr := changefeed.DecodePrevious(change)
			if err = cmp.Or(err, previousErr); err != nil {
				return nil, err
			}
			changes[j] = Change{
				Key: strings.Clone(change.Key), Deleted: change.IsDeleted, Adds: changefeed.DecodeAdds(change),
				Object: txn.Reinterpret[*Object](object), Previous: txn.Reinterpret[*Object](previous),
			}
		}
		transactions[i] = CommittedTransaction{
			Cursor: strings.Clone(t.Cursor), Time: time.UnixMicro(t.WallTimeUs), Principal: strings.Clone(t.Principal), Changes: changes,
			Annotation: strings.Clone(t.Annotation), Partition: partition,
		}
	}
	return transactions, nil
}
