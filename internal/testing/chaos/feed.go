package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/testing/replay"
)

const consumerWorkerCount = 3

// FeedResult describes the replays of the change feed.
type FeedResult struct {
	TransactionCount int `json:"transaction_count"`
	ObjectCount      int `json:"object_count"`
	// RedeliveryCount counts the transactions that the consumer's workers got again.
	RedeliveryCount int `json:"redelivery_count"`
}

// feedAudit replays the change feed three times: as it grows, through a shared consumer, and after the last fault.
type feedAudit struct {
	run          *run
	client       *qgraph.Client
	firstCursor  string
	consumerName string
	stopReaders  context.CancelFunc
	readers      sync.WaitGroup

	followed      replay.Store
	followedUntil string

	mutex           sync.Mutex // guards the fields below
	consumed        replay.Store
	consumedCursors map[string]bool
	redeliveryCount int
}

// startFeedAudit returns nil if the run has no feed to check. It precedes the first write.
func (r *run) startFeedAudit(ctx context.Context) (_ *feedAudit, err error) {
	setUpCtx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	layout, err := r.config.Caller.FetchLayout(setUpCtx, r.config.Client.Addresses...)
	if err != nil || r.config.DisableFeed || r.config.Load.Prefix != "" || r.local == nil && !layout.RetainsChanges() {
		return nil, err
	}
	a := &feedAudit{run: r, consumerName: strings.ReplaceAll(r.load.prefix, "/", "-"), consumedCursors: map[string]bool{}, stopReaders: func() {}}
	if a.client, err = qgraph.Connect(setUpCtx, r.config.Client); err != nil {
		return nil, err
	}
	if r.local != nil {
		err = a.client.EnableChanges(setUpCtx, qgraph.ChangeRetention{})
	}
	var consumer qgraph.Consumer
	if err == nil {
		consumer, err = a.client.CreateConsumer(setUpCtx, a.consumerName, qgraph.ConsumerOptions{Prefixes: []string{r.load.prefix}, Shared: true})
	}
	if err != nil {
		a.close()
		return nil, fmt.Errorf("start the change feed: %w", err)
	}
	a.firstCursor, a.followedUntil = consumer.Cursor, consumer.Cursor
	ctx, a.stopReaders = context.WithCancel(ctx)
	a.startReader(ctx, a.followFeed)
	for range consumerWorkerCount {
		a.startReader(ctx, func(ctx context.Context) error {
			return a.client.Consume(ctx, a.consumerName, qgraph.ConsumeOptions{}, a.applyBatch)
		})
	}
	return a, nil
}

func (a *feedAudit) startReader(ctx context.Context, read func(context.Context) error) {
	a.readers.Go(func() {
		if err := read(ctx); ctx.Err() == nil || !errors.Is(err, ctx.Err()) {
			a.run.addFailure(promiseFeed, fmt.Errorf("a reader has ended: %w", err))
		}
	})
}

func (a *feedAudit) followFeed(ctx context.Context) error {
	for transaction, err := range a.client.Changes(ctx, qgraph.ChangesOptions{After: a.firstCursor, Prefixes: []string{a.run.load.prefix}}) {
		if err != nil {
			return err
		}
		if transaction.Cursor <= a.followedUntil {
			return fmt.Errorf("cursor %s follows %s", transaction.Cursor, a.followedUntil)
		}
		if err := a.followed.ApplyTransaction(transaction); err != nil {
			return err
		}
		a.followedUntil = transaction.Cursor
	}
	return nil
}

// applyBatch applies each transaction at its first delivery.
func (a *feedAudit) applyBatch(batch []qgraph.CommittedTransaction) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, transaction := range batch {
		if a.consumedCursors[transaction.Cursor] {
			a.redeliveryCount++
		} else if err := a.consumed.ApplyTransaction(transaction); err != nil {
			return err
		}
		a.consumedCursors[transaction.Cursor] = true
	}
	return nil
}

// finish follows the last write. It accepts a nil a.
func (a *feedAudit) finish(ctx context.Context) {
	if a == nil {
		return
	}
	a.stopReaders()
	a.readers.Wait()
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout+a.run.config.Duration)
	defer cancel()
	if err := a.compareReplays(ctx); err != nil {
		a.run.addFailure(promiseFeed, err)
	}
	if err := a.client.DeleteConsumer(ctx, a.consumerName); err != nil {
		a.run.addFailure(promiseFeed, fmt.Errorf("delete the consumer: %w", err))
	}
}

func (a *feedAudit) compareReplays(ctx context.Context) error {
	var late replay.Store
	prefixes := []string{a.run.load.prefix}
	exported, err := a.exportObjects(ctx)
	err = errors.Join(err,
		a.followed.ReadToEnd(ctx, a.client, qgraph.ChangesOptions{After: a.followedUntil, Prefixes: prefixes}),
		late.ReadToEnd(ctx, a.client, qgraph.ChangesOptions{After: a.firstCursor, Prefixes: prefixes}))
	// A lease that an interrupted worker has not released must expire first.
	for err == nil && a.consumed.TransactionCount < late.TransactionCount && sleep(ctx, catchUpTimeout/100) {
		err = a.client.Consume(ctx, a.consumerName, qgraph.ConsumeOptions{Limit: 1000, StopWhenIdle: true}, a.applyBatch)
	}
	if err != nil {
		return fmt.Errorf("read to the end: %w", err)
	}
	a.run.report.Feed = &FeedResult{late.TransactionCount, bytes.Count(exported, []byte("\n")), a.redeliveryCount}
	stores := map[string]*replay.Store{"follower": &a.followed, "late reader": &late, "shared consumer": &a.consumed}
	for _, name := range slices.Sorted(maps.Keys(stores)) {
		if count := stores[name].TransactionCount; count != late.TransactionCount {
			err = errors.Join(err, fmt.Errorf("the %s has got %d transactions, and the late reader %d", name, count, late.TransactionCount))
		} else if difference := stores[name].CompareExport(exported); difference != nil {
			err = errors.Join(err, fmt.Errorf("the %s: %w", name, difference))
		}
	}
	return err
}

func (r *run) connectSession(ctx context.Context) (*session.Session, error) {
	config := r.config.Client
	return session.Connect(ctx, session.Config{Addresses: config.Addresses, TLS: config.TLS, Token: config.Token})
}

func (a *feedAudit) exportObjects(ctx context.Context) ([]byte, error) {
	connected, err := a.run.connectSession(ctx)
	if err != nil {
		return nil, err
	}
	defer connected.Close()
	var exported bytes.Buffer
	err = retryUntilSuccess(ctx, func() error {
		exported.Reset()
		_, err := backup.Export(ctx, connected, backup.ExportOptions{Prefix: a.run.load.prefix, Format: backup.JSONLines}, backup.Destination{Stream: &exported}, backup.SilentProgress{})
		return err
	})
	return exported.Bytes(), err
}

// close accepts a nil a.
func (a *feedAudit) close() {
	if a != nil {
		a.stopReaders()
		a.readers.Wait()
		_ = a.client.Close() // always nil
	}
}
