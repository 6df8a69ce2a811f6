// Package idempotencygc deletes the records of expired idempotency keys, with ordinary transactions. Every
// server runs one for the shards that it leads.
//
// A record's writer cannot know when its attempt will commit. So the first sweep that reads a committed
// record dates it, and a later sweep deletes it once the retention has passed since that date.
package idempotencygc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// The first sweep starts at a random time within sweepInterval, which spreads the servers' sweeps.
	sweepInterval = time.Hour
	// A page is scanned, and its records are dated or deleted in one transaction, per pageInterval.
	pageRecords  = 1024
	pageInterval = 5 * time.Millisecond
	pageTimeout  = 30 * time.Second
)

// Collector is the configuration of one server's janitor.
type Collector struct {
	// Connect returns a new session with the admin right. The session must use a single server, so that
	// its cluster time is at least that of each leader that it has read from.
	Connect  func(ctx context.Context) (*session.Session, error)
	IsLeader func(shard uint32) bool
	// Retention is the age, in cluster time, at which a record expires.
	Retention time.Duration
	Logger    *slog.Logger
}

// Run sweeps periodically until ctx ends.
func (j Collector) Run(ctx context.Context) {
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

// Sweep dates the new records of the shards that the server leads, and deletes the expired ones. After
// a shard has failed, it continues with the others.
func (j Collector) Sweep(ctx context.Context) (deletedCount int, err error) {
	connected, err := j.Connect(ctx)
	if err != nil {
		return 0, err
	}
	defer connected.Close()
	sessionServer, err := connected.GetSessionServer(ctx)
	if err != nil {
		return 0, err
	}
	end := keyspace.FindPrefixEnd(txn.IdempotencyPrefix)
	for shard := range sessionServer.ShardCount {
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

func (j Collector) sweepPage(ctx context.Context, connected *session.Session, scan *wire.ScanRequest) (deletedCount int, end string, err error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	response, err := connected.CallRaw(ctx, &wire.Request{Operation: &wire.Request_Scan{Scan: scan}})
	if err != nil {
		return 0, "", err
	}
	if response.Failure != nil {
		return 0, "", txn.ConvertFailure(response.Failure)
	}
	var keys []string
	for _, item := range response.Items {
		record, err := txn.DecodeItem(item)
		if err == nil && j.chooseAction(record, connected.GetClusterTime()) != actionKeep {
			keys = append(keys, record.Key)
		}
	}
	// The records are read again, because another janitor may have deleted one that was then reused.
	err = connected.Engine.Run(ctx, txn.Options{AllowSystemKeys: true, IsBackground: true}, func(tx *txn.Tx) error {
		records, err := tx.GetMany(keys...)
		now := connected.GetClusterTime() // after the read, and so after the commit of each record
		deletedCount = 0
		for _, record := range records {
			switch j.chooseAction(record, now) {
			case actionDate:
				err = errors.Join(err, tx.DateIdempotencyRecord(record, now))
			case actionDelete:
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

type action uint8

const (
	actionKeep action = iota
	actionDate
	actionDelete
)

func (j Collector) chooseAction(record txn.Object, now uint64) action {
	if !record.Exists {
		return actionKeep
	}
	if !txn.IsIdempotencyRecord(record) { // a client with a write right can create a malformed record
		return actionDelete
	}
	switch date, isDated := txn.GetIdempotencyDate(record); {
	case !isDated:
		return actionDate
	case date < now && now-date > uint64(j.Retention.Microseconds()):
		return actionDelete
	}
	return actionKeep
}
