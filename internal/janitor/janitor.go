// Package janitor deletes the records of expired idempotency keys, with ordinary transactions. Every
// server runs one for the shards that it leads.
package janitor

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/session"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// The first sweep starts at a random time within sweepInterval, which spreads the servers' sweeps.
	sweepInterval = time.Hour
	// A page is scanned, and its expired records are deleted in one transaction, per pageInterval.
	pageRecords  = 1024
	pageInterval = 5 * time.Millisecond
	pageTimeout  = 30 * time.Second
)

// Janitor is the configuration of one server's janitor.
type Janitor struct {
	// Connect returns a new session with the admin right.
	Connect  func(ctx context.Context) (*session.Session, error)
	IsLeader func(shard uint32) bool
	// Retention is the age, in cluster time, at which a record expires.
	Retention time.Duration
	Logger    *slog.Logger
}

// Run sweeps periodically until ctx ends.
func (j Janitor) Run(ctx context.Context) {
	for delay := rand.N(sweepInterval); ; delay = sweepInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if _, err := j.Sweep(ctx); err != nil && ctx.Err() == nil {
			j.Logger.Warn("cannot delete all expired idempotency keys; the next sweep tries again", "error", err)
		}
	}
}

// Sweep deletes the expired records of the shards that the server leads. After a shard has failed,
// it continues with the others.
func (j Janitor) Sweep(ctx context.Context) (deletedCount int, err error) {
	connected, err := j.Connect(ctx)
	if err != nil {
		return 0, err
	}
	defer connected.Close()
	home, err := connected.GetHome(ctx)
	if err != nil {
		return 0, err
	}
	end := txn.FindPrefixEnd(txn.IdempotencyPrefix)
	for shard := range home.ShardCount {
		for start := txn.IdempotencyPrefix; start < end && j.IsLeader(shard); {
			count, pageEnd, pageErr := j.sweepPage(ctx, connected, &wire.ScanRequest{Shard: shard, Start: start, End: end, Limit: pageRecords})
			if pageErr != nil {
				err = fmt.Errorf("shard %d: %w", shard, pageErr)
				break
			}
			deletedCount, start = deletedCount+count, pageEnd
		}
	}
	return deletedCount, errors.Join(err, ctx.Err())
}

func (j Janitor) sweepPage(ctx context.Context, connected *session.Session, scan *wire.ScanRequest) (deletedCount int, end string, err error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	response, err := connected.CallRaw(ctx, &wire.Request{Scan: scan})
	if err != nil {
		return 0, "", err
	}
	if response.Failure != nil {
		return 0, "", txn.ConvertFailure(response.Failure)
	}
	now := connected.GetClusterTime()
	var keys []string
	for _, item := range response.Items {
		if record, err := txn.DecodeItem(item); err == nil && j.isExpired(record, now) {
			keys = append(keys, record.Key)
		}
	}
	// The records are read again, because another janitor may have deleted one that was then reused.
	err = connected.Engine.Run(ctx, txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
		records, err := tx.GetMany(keys...)
		deletedCount = 0
		for _, record := range records {
			if j.isExpired(record, now) {
				deletedCount++
				err = errors.Join(err, tx.Delete(record.Key))
			}
		}
		return err
	})
	if err == nil && response.Truncated {
		err = connected.Sleep(ctx, pageInterval, nil)
	}
	return deletedCount, response.Range.GetEnd(), err
}

// isExpired also accepts a malformed record, which a client with a write right can create.
func (j Janitor) isExpired(record txn.Object, now uint64) bool {
	if len(record.Value) < 8 {
		return record.Exists
	}
	createdAt := binary.BigEndian.Uint64(record.Value)
	return createdAt < now && now-createdAt > uint64(j.Retention.Microseconds())
}
