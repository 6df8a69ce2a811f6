package main

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

// Feed is what one reader or consumer of the change feed has received. Keys lack the run's prefix.
type Feed struct {
	Source               string
	Prefix               string // of the keys that it selects, or may read
	IsConsumer, IsShared bool
	Entries              []FeedEntry
	Cuts                 []FeedCut
	Error                string `json:",omitempty"`
}

// FeedEntry is one delivery of a transaction.
type FeedEntry struct {
	Cursor  string
	Version string `json:",omitempty"` // the one that it has written, if any
	Changes map[string]string
}

// FeedCut states that the first EntryCount entries have every commit that was acknowledged before Time.
type FeedCut struct {
	Time       time.Duration
	EntryCount int
}

func (f *Feed) addEntries(prefix string, transactions []qgraph.CommittedTransaction) {
	for _, transaction := range transactions {
		entry := FeedEntry{Cursor: transaction.Cursor, Changes: map[string]string{}}
		for _, change := range transaction.Changes {
			description, version := workload.DescribeChange(change)
			if key := strings.TrimPrefix(change.Key, prefix); key != ownKey {
				entry.Changes[key], entry.Version = description, max(entry.Version, version)
			}
		}
		f.Entries = append(f.Entries, entry)
	}
}

func (a *auditor) getConsumerName(isShared bool) string {
	if isShared {
		return workload.GetIndexName(a.prefix, "shared")
	}
	return workload.GetIndexName(a.prefix, "ordinary")
}

// consumedPrefix selects the changes of the consumers.
const consumedPrefix = "register/"

// enableFeed sets a.firstCursor, and creates the consumers.
func (a *auditor) enableFeed() (err error) {
	if err := a.clients[0].EnableChanges(a.lifetime, qgraph.ChangeRetention{}); err != nil {
		return err
	}
	a.firstCursor, err = a.clients[0].GetLatestCursor(a.lifetime)
	for _, isShared := range []bool{false, true} {
		options := qgraph.ConsumerOptions{After: a.firstCursor, Prefixes: []string{a.prefix + consumedPrefix}, Shared: isShared}
		err = errors.Join(err, getError(a.clients[0].CreateConsumer(a.lifetime, a.getConsumerName(isShared), options)))
	}
	return err
}

// recordFeed reads the feed from a.firstCursor, until it has reached its end after ctx has ended.
func (a *auditor) recordFeed(ctx context.Context, feed *Feed, prefixes []string, clients []*qgraph.Client) {
	defer a.record.update(func() { a.record.Feeds = append(a.record.Feeds, feed) })
	for cursor := a.firstCursor; feed.Error == ""; {
		start, isLast := a.record.getTime(), ctx.Err() != nil
		options := qgraph.ChangesOptions{After: cursor, Prefixes: prefixes, Limit: workload.ChooseOne([]int{0, 0, 1, 20})}
		var page qgraph.ChangePage
		feed.Error = formatError(retryWhileUnavailable(a.lifetime, func(ctx context.Context) (err error) {
			page, err = workload.ChooseOne(clients).ReadChanges(ctx, options)
			return err
		}))
		feed.addEntries(a.prefix, page.Transactions)
		if cursor = page.Cursor; feed.Error == "" && !page.HasMore {
			if feed.Cuts = append(feed.Cuts, FeedCut{start, len(feed.Entries)}); isLast {
				return
			}
			sleepFor(ctx, rand.N(400*time.Millisecond))
		}
	}
}

// recordConsumer runs two workers, which release some batches, until the consumer is idle after ctx has ended.
func (a *auditor) recordConsumer(ctx context.Context, isShared bool) {
	feed := &Feed{Source: a.getConsumerName(isShared), Prefix: consumedPrefix, IsConsumer: true, IsShared: isShared}
	consume := func(ctx context.Context, options qgraph.ConsumeOptions) {
		for err := workload.ErrFunction; errors.Is(err, workload.ErrFunction); {
			err = a.chooseClient().Consume(ctx, feed.Source, options, func(batch []qgraph.CommittedTransaction) error {
				if rand.N(20) == 0 {
					return workload.ErrFunction
				}
				a.record.update(func() { feed.addEntries(a.prefix, batch) })
				return nil
			})
			if err != nil && ctx.Err() == nil && !errors.Is(err, workload.ErrFunction) {
				a.record.update(func() { feed.Error = err.Error() })
			}
		}
	}
	var workers sync.WaitGroup
	for range 2 {
		workers.Go(func() { consume(ctx, qgraph.ConsumeOptions{}) })
	}
	workers.Wait()
	end := a.record.getTime()
	for isCurrent := false; !isCurrent && sleepFor(a.lifetime, 100*time.Millisecond); { // a worker's last lease may have to expire
		consume(a.lifetime, qgraph.ConsumeOptions{StopWhenIdle: true, Limit: 1000})
		page := qgraph.ChangePage{HasMore: true}
		consumers, _ := a.chooseClient().ListConsumers(a.lifetime) // an error repeats the loop
		if index := slices.IndexFunc(consumers, func(c qgraph.Consumer) bool { return c.Name == feed.Source }); index >= 0 {
			options := qgraph.ChangesOptions{After: consumers[index].Cursor, Prefixes: consumers[index].Prefixes, Limit: 1}
			if next, err := a.chooseClient().ReadChanges(a.lifetime, options); err == nil {
				page = next
			}
		}
		isCurrent = !page.HasMore && len(page.Transactions) == 0
	}
	feed.Cuts = []FeedCut{{end, len(feed.Entries)}}
	_ = a.chooseClient().DeleteConsumer(a.lifetime, feed.Source) // only frees one of the cluster's 256
	a.record.update(func() { a.record.Feeds = append(a.record.Feeds, feed) })
}

// startFeedReaders starts the readers and consumers, which catch up and return once ctx has ended.
func (a *auditor) startFeedReaders(ctx context.Context, readers *sync.WaitGroup) {
	readers.Go(func() { a.recordFeed(ctx, &Feed{Source: "feed"}, []string{a.prefix}, a.clients) })
	readers.Go(func() { // reads what the replicas have retained through all faults
		<-ctx.Done()
		a.recordFeed(ctx, &Feed{Source: "feed after the faults"}, []string{a.prefix}, a.clients)
	})
	readers.Go(func() { a.recordConsumer(ctx, false) })
	readers.Go(func() { a.recordConsumer(ctx, true) })
	if a.options.isEnabled("rights") && a.options.tls != nil {
		if p, err := a.createPrincipal(ctx); err == nil {
			readers.Go(func() {
				defer p.client.Close()
				a.recordFeed(ctx, &Feed{Source: "feed of a token", Prefix: "register/"}, nil, []*qgraph.Client{p.client})
			})
		}
	}
}

func (f *Feed) selectChanges(t *Transaction) map[string]string {
	changes := maps.Clone(t.Changes)
	maps.DeleteFunc(changes, func(key, _ string) bool { return !strings.HasPrefix(key, f.Prefix) })
	return changes
}

// checkFeeds checks that each feed has the committed transactions whole, once, and no others.
func (c *checker) checkFeeds() {
	committed, cursors := map[string]*Transaction{}, map[*Transaction]string{}
	for _, t := range c.record.Transactions {
		if t.isCommitted() && len(t.Changes) > 0 {
			committed[t.Version] = t
		}
	}
	for _, f := range c.record.Feeds {
		if f.Error != "" {
			c.addViolation(promiseFeed, "%s ended after %d entries: %s", f.Source, len(f.Entries), f.Error)
		}
		positions := map[*Transaction]int{} // of the first delivery
		for index, entry := range f.Entries {
			c.checkCount[promiseFeed]++
			if !f.IsConsumer && index > 0 && entry.Cursor <= f.Entries[index-1].Cursor {
				c.addViolation(promiseFeed, "%s: cursor %s follows %s", f.Source, entry.Cursor, f.Entries[index-1].Cursor)
			}
			for key := range entry.Changes {
				if !strings.HasPrefix(key, f.Prefix) {
					c.addViolation(promiseRights, "%s has a change of %s", f.Source, key)
				}
			}
			t := committed[entry.Version]
			if t == nil {
				if entry.Version != "" {
					c.addViolation(promiseFeed, "%s has %v, which did not commit", f.Source, entry)
				}
				continue
			}
			if expected := f.selectChanges(t); !maps.Equal(entry.Changes, expected) {
				c.addViolation(promiseFeed, "%s has %v for %v, expected %v", f.Source, entry.Changes, t, expected)
			}
			if cursor, found := cursors[t]; found && cursor != entry.Cursor {
				c.addViolation(promiseFeed, "%s has %v at cursor %s, which is also at %s", f.Source, t, entry.Cursor, cursor)
			}
			if _, found := positions[t]; !found {
				cursors[t], positions[t] = entry.Cursor, index
			}
		}
		c.checkFeedOrder(f, positions)
		c.checkFeedStates(f)
	}
}

// checkFeedOrder checks that each transaction precedes the later cuts, and follows its dependencies and its
// client's earlier transactions. A shared consumer orders only the writers of one key.
func (c *checker) checkFeedOrder(f *Feed, positions map[*Transaction]int) {
	for _, t := range c.record.Transactions {
		if !t.isCommitted() || !slices.ContainsFunc(slices.Collect(maps.Values(f.selectChanges(t))), func(description string) bool {
			return strings.HasPrefix(description, t.Version)
		}) {
			continue // no entry has its version
		}
		position, found := positions[t]
		next, _ := slices.BinarySearchFunc(f.Cuts, t.getOutcomeTime(), func(cut FeedCut, at time.Duration) int { return int(cut.Time - at) })
		if next < len(f.Cuts) && (!found || position >= f.Cuts[next].EntryCount) {
			c.addViolation(promiseFeed, "%s lacked %v at %v; delivered later: %v", f.Source, t, f.Cuts[next].Time, found)
		}
		for _, read := range t.Reads {
			writer := c.writers[itemVersion{read.Item, read.Version}]
			isOrdered := !f.IsShared || strings.Contains(read.Item, f.Prefix) && workload.FindAccess(t.Writes, read.Item).Item != ""
			if found && isOrdered && positions[writer] > position {
				c.addViolation(promiseFeed, "%s has %v before %v, whose %s it read", f.Source, t, writer, read.Item)
			}
		}
	}
	latest := map[int]*Transaction{} // by client: of the entries so far, the one that started last
	for _, t := range slices.SortedFunc(maps.Keys(positions), func(a, b *Transaction) int { return positions[a] - positions[b] }) {
		other := latest[t.Client]
		if other == nil || other.Start < t.Start {
			latest[t.Client] = t
		} else if t.Client > 0 && !f.IsShared && t.Outcome == outcomeCommitted && t.End < other.Start {
			c.addViolation(promiseFeed, "%s has %v before %v, an earlier one of its client", f.Source, other, t)
		}
	}
}

// checkFeedStates applies the entries in order. No state has a plate twice, and no renewed lease expires.
func (c *checker) checkFeedStates(f *Feed) {
	plates, leases := map[string]string{}, map[string]string{}
	for _, entry := range f.Entries {
		hasPlate := false
		for key, description := range entry.Changes {
			_, attribute, _ := strings.Cut(description, " ")
			switch {
			case strings.HasPrefix(key, "vehicle/"):
				if plates[key], hasPlate = attribute, true; description == workload.ChangeDeleted {
					delete(plates, key)
				}
			case strings.HasPrefix(key, "lease/"):
				if description == workload.ChangeDeleted {
					if c.checkCount[promiseExpiry]++; leases[key] == workload.LeaseRenewed {
						c.addViolation(promiseExpiry, "%s has the deletion of the renewed %s at %s", f.Source, key, entry.Cursor)
					}
				}
				leases[key] = attribute
			}
		}
		if !hasPlate {
			continue
		}
		if c.checkCount[promiseUnique]++; len(slices.Compact(slices.Sorted(maps.Values(plates)))) < len(plates) {
			c.addViolation(promiseUnique, "after %v, %s has a plate twice: %v", entry, f.Source, plates)
		}
	}
}
