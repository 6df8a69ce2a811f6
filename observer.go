//go:build !wasip1

package qgraph

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// maxSlowRecordsPerSecond keeps an outage, in which every transaction is slow, from flooding the log.
const maxSlowRecordsPerSecond = 10

// LogSlowTransactions returns an Observer that logs a warning for each transaction that takes at least threshold,
// apart from its time in Tx.Wait. The record has the transaction's Timing and Conflicts. At most 10 are written
// per second, and the next one counts those that were omitted. A nil logger means slog.Default.
func LogSlowTransactions(logger *slog.Logger, threshold time.Duration) Observer {
	limiter := rate.NewLimiter(maxSlowRecordsPerSecond, maxSlowRecordsPerSecond)
	var omittedCount atomic.Int64
	return func(ctx context.Context, event TransactionEvent) {
		if timing := event.Stats.Timing; timing.Total-timing.Wait < threshold {
			return
		}
		if !limiter.Allow() {
			omittedCount.Add(1)
			return
		}
		attributes := listLogAttributes(event)
		if count := omittedCount.Swap(0); count > 0 {
			attributes = append(attributes, slog.Int64("omitted_count", count))
		}
		cmp.Or(logger, slog.Default()).LogAttrs(ctx, slog.LevelWarn, "slow qgraph transaction", attributes...)
	}
}

func listLogAttributes(event TransactionEvent) []slog.Attr {
	attributes := []slog.Attr{slog.String("operation", event.Operation)}
	if event.Name != "" {
		attributes = append(attributes, slog.String("name", event.Name))
	}
	attributes = append(attributes, slog.Duration("total", event.Stats.Timing.Total), slog.Int("attempts", event.Stats.Attempts))
	for phase, duration := range txn.Timing(event.Stats.Timing).AllPhases {
		attributes = append(attributes, slog.Duration(phase, duration))
	}
	var conflicts []string
	for _, conflict := range event.Stats.Conflicts {
		conflicts = append(conflicts, fmt.Sprintf("%s: %s (%d)", conflict.Reason, cmp.Or(conflict.Key, conflict.Message), conflict.Count))
	}
	if len(conflicts) > 0 {
		attributes = append(attributes, slog.String("conflicts", strings.Join(conflicts, "; ")))
	}
	if event.Err != nil {
		attributes = append(attributes, slog.Any("error", event.Err))
	}
	return attributes
}

// optionsPool has the argument of a TxOption, which would otherwise be allocated for each transaction.
var optionsPool = sync.Pool{New: func() any { return new(txn.Options) }}

// applyOptions applies opts to options, and asks for the statistics that the observers need.
func (c *Client) applyOptions(options *txn.Options, opts []TxOption) {
	if options.MaxQueueDelay = c.maxQueueDelay; len(opts) > 0 {
		pooled := optionsPool.Get().(*txn.Options)
		*pooled = *options
		for _, apply := range opts {
			apply(pooled)
		}
		*options, *pooled = *pooled, txn.Options{}
		optionsPool.Put(pooled)
	}
	if len(c.observers) > 0 && options.Stats == nil {
		options.Stats, options.IsTraced = new(txn.Stats), true
	}
}

// finishTransaction reports err, the result of a transaction with options, to the observers, and returns its public form.
func (c *Client) finishTransaction(ctx context.Context, operation string, options *txn.Options, err error) error {
	err = exportError(err)
	if len(c.observers) == 0 {
		return err
	}
	event := TransactionEvent{Operation: operation, Name: options.Name, Stats: txn.Reinterpret[Stats](*options.Stats), Err: err}
	event.StartedAt = time.Now().Add(-event.Stats.Timing.Total)
	for _, observe := range c.observers {
		observe(ctx, event)
	}
	return err
}
