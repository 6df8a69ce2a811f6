package feed

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A cursor that has only passed other keys' transactions is stored after saveInterval, or a quarter of the retention.
	saveInterval      = 10 * time.Second
	loadRetryInterval = time.Second

	// maxTableBytes leaves room below keyspace.MaxObjectBytes for the deleted names, and for the fields that later edits add.
	maxTableBytes = 896 << 10
	// These limit the consumers of a principal that is no administrator.
	maxOwnedConsumerCount = wire.MaxConsumerCount / 4
	maxOwnedBytes         = 256 << 10

	maxQueuedEditCount = 4096
)

var notTableLeader = &wire.Failure{Code: wire.Code_CODE_NOT_LEADER, Message: "the server does not lead the consumers' shard"}

// consumerTable has the consumers while this server leads the shard of keyspace.ConsumerTableKey. One transaction at a
// time reads that object, and stores the cursors and the queued edits. So a deposed leader cannot undo a change.
type consumerTable struct {
	*environment
	fetchers  *fetcherSet
	consumers []*consumer // ascending by name, and then by partition
	isLoaded  bool
	term      uint64 // the cluster's when the table was loaded; a server may learn of a fence only with the next promotion

	queued          []edit
	isSynchronizing bool
	synchronizedAt  time.Duration
}

// edit is a request that needs a transaction.
type edit struct {
	// apply may change stored even if it fails. It may be nil.
	apply func(stored *wire.ConsumerTable) *wire.Failure
	// finish gets nil once the transaction has succeeded, and consumers reflects it.
	finish func(*wire.Failure)
}

func (t *consumerTable) getShard() uint32 {
	return keyspace.FindShard(keyspace.ConsumerTableKey, uint32(len(t.Process.Layout.Shards)))
}

// isLeader is false in a standby or a fenced cluster, whose promotion replaces the stored table without this server.
func (t *consumerTable) isLeader() bool {
	return t.Routes.FindLeader(t.getShard()) == t.Process.Server && !t.Process.Layout.IsStandby() && !t.Process.Layout.IsFenced()
}

// findPartitions returns the partitions of a consumer, one element for a consumer without any, or nil.
func (t *consumerTable) findPartitions(name string) []*consumer {
	index, found := slices.BinarySearchFunc(t.consumers, name, func(c *consumer, name string) int { return strings.Compare(c.stored.Name, name) })
	if !found {
		return nil
	}
	return t.consumers[index:][:t.consumers[index].stored.CountPartitions()]
}

func (t *consumerTable) sumWindowBytes() (byteCount int) {
	for _, c := range t.consumers {
		byteCount += c.windowBytes
	}
	return byteCount
}

// advance runs the timers.
func (t *consumerTable) advance() {
	if !t.isLoaded && t.Process.ChangeRetention == nil {
		return
	}
	if !t.isLeader() || t.isLoaded && t.term != t.Process.Layout.ClusterRole.GetTerm() {
		t.replaceConsumers(nil)
		t.isLoaded = false
		return
	}
	elapsed := t.Process.Now - t.synchronizedAt
	isDue := !t.isLoaded && elapsed > loadRetryInterval
	for _, c := range t.consumers {
		c.advance()
		isDue = isDue || c.hasUnsavedCursor() && elapsed > min(saveInterval, max(t.Process.ChangeRetention.GetMaxAge(), time.Second)/4)
		isDue = isDue || elapsed > saveInterval && c.failover.storedMaxLease != c.computeMaxLease()
	}
	if isDue && !t.isSynchronizing {
		t.synchronize()
	}
}

func (c *consumer) hasUnsavedCursor() bool { return c.failure == nil && c.cursor != c.storedCursor }

func (t *consumerTable) queueEdit(apply func(*wire.ConsumerTable) *wire.Failure, finish func(*wire.Failure)) {
	if len(t.queued) >= maxQueuedEditCount {
		finish(wire.NewFailure(wire.Code_CODE_OVERLOADED, "%d requests wait for the table of consumers", len(t.queued)))
		return
	}
	if t.queued = append(t.queued, edit{apply, finish}); !t.isSynchronizing {
		t.synchronize()
	}
}

// synchronize runs one transaction for the queued edits.
func (t *consumerTable) synchronize() {
	edits, term := t.queued, t.Process.Layout.ClusterRole.GetTerm()
	t.queued, t.isSynchronizing, t.synchronizedAt = nil, true, t.Process.Now
	failures, stored := make([]*wire.Failure, len(edits)), &wire.ConsumerTable{}
	finish := func(failure *wire.Failure) {
		if failure == nil {
			t.replaceConsumers(stored.Consumers)
			t.isLoaded, t.term = true, term
		} else {
			failure = wire.NewFailure(wire.Code_CODE_RETRY, "the table of consumers cannot be stored now: %s", failure.Message)
		}
		for i, e := range edits {
			e.finish(cmp.Or(failure, failures[i]))
		}
		if t.isSynchronizing = false; len(t.queued) > 0 {
			t.synchronize()
		}
	}
	readRequest := &wire.ReadRequest{Keys: []string{keyspace.ConsumerTableKey}, SkipsCache: true}
	t.Session.Submit(&wire.Request{Operation: &wire.Request_Read{Read: readRequest}}, t.deferReply(func(response *wire.Response) {
		if response.Failure != nil {
			finish(response.Failure)
			return
		}
		item := response.Items[0]
		t.decodeTable(item, stored)
		previous := slices.Clone(stored.Consumers) // an edit replaces a consumer, and modifies none
		for i, e := range edits {
			if e.apply != nil {
				failures[i] = e.apply(stored)
			}
		}
		t.storeTable(item, stored, !slices.EqualFunc(previous, stored.Consumers, hasSameDefinition), finish)
	}))
}

// decodeTable sets stored to the value of item, with the cursors that have advanced. A value that an administrator has
// overwritten with something else counts as empty.
func (t *consumerTable) decodeTable(item *wire.Item, stored *wire.ConsumerTable) {
	var content wire.Content
	if wire.Decode(item.Content, &content) != nil || wire.Decode(content.Value, stored) != nil {
		stored.Consumers = nil
	}
	versionedTable{stored}.adoptUnversionedChanges()
	for _, saved := range stored.Consumers {
		if partitions := t.findSuccessors(saved); partitions != nil {
			setStoredCursors(saved, t.listCursors(partitions))
			saved.MaxLeaseMs = 0
			for _, c := range partitions {
				saved.MaxLeaseMs = max(saved.MaxLeaseMs, uint32(c.proposeMaxLease().Milliseconds()))
			}
		}
	}
}

func (t *consumerTable) listCursors(partitions []*consumer) []string {
	cursors := make([]string, len(partitions))
	for i, c := range partitions {
		cursors[i] = t.formatCursor(c.cursor)
	}
	return cursors
}

// findSuccessors returns the partitions of the consumer that saved describes, if each has at least its stored cursor. Otherwise it returns nil.
func (t *consumerTable) findSuccessors(saved *wire.Consumer) []*consumer {
	partitions := t.findPartitions(saved.Name)
	for _, c := range partitions {
		if c.stored.Version != saved.Version || !hasSameDelivery(c.stored, saved) || c.failure != nil || t.formatCursor(c.cursor) < getStoredCursor(saved, c.partition) {
			return nil
		}
	}
	return partitions
}

// hasSameDelivery reports whether two consumers get the same transactions in the same way.
func hasSameDelivery(a, b *wire.Consumer) bool {
	return slices.Equal(a.Prefixes, b.Prefixes) && slices.Equal(a.ExcludedPrefixes, b.ExcludedPrefixes) && a.IsShared == b.IsShared && a.PartitionCount == b.PartitionCount
}

// hasSameDefinition is false after a reset too, so that a paused primary refuses that (R1). A backup resets its consumer to advance it.
func hasSameDefinition(a, b *wire.Consumer) bool {
	return a.Name == b.Name && a.Owner == b.Owner && hasSameDelivery(a, b) && a.IsBackup == b.IsBackup && (a.IsBackup || a.Version == b.Version)
}

// storeTable commits stored in place of item or, if they are equal, validates item.
func (t *consumerTable) storeTable(item *wire.Item, stored *wire.ConsumerTable, changesDefinitions bool, done func(*wire.Failure)) {
	shard, content := t.getShard(), wire.Encode(&wire.Content{Value: wire.Encode(stored)})
	parts := []*wire.Part{{Shard: shard, Reads: []*wire.Read{wire.NewRead(item)}}}
	if bytes.Equal(content, item.Content) {
		request := &wire.Request{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: parts}}}
		t.Session.Submit(request, t.deferReply(func(response *wire.Response) { done(response.Failure) }))
		return
	}
	parts[0].Writes = []*wire.Write{{Key: keyspace.ConsumerTableKey, Content: content}}
	if changesDefinitions {
		parts[0].Writes = append(parts[0].Writes, &wire.Write{Key: keyspace.ConsumerDefinitionsKey})
	}
	now, secret := t.Process.GetClusterTime(), t.Process.DrawID()
	commit := &wire.Commit{Transaction: t.Process.DrawID(), Priority: now, Parts: parts, SkipsCache: true}
	commit.IsMaintenance = !changesDefinitions || t.Process.Layout.IsRestoring() // the cluster may become a standby before the vote
	commit.SetAttemptID(now, secret)
	nonce := commit.AttemptNonce
	t.Session.Submit(&wire.Request{Operation: &wire.Request_Commit{Commit: commit}}, t.deferReply(func(response *wire.Response) {
		if response.Failure == nil {
			t.Session.Acknowledge(&wire.Acknowledge{AttemptTime: now, AttemptNonce: nonce, Shard: shard})
		}
		done(response.Failure)
	}))
}

// replaceConsumers keeps the window and the leases of each consumer that stored has not replaced or overtaken.
func (t *consumerTable) replaceConsumers(stored []*wire.Consumer) {
	var next []*consumer
	for _, saved := range stored {
		partitions := t.findSuccessors(saved)
		for len(partitions) < saved.CountPartitions() {
			partitions = append(partitions, newConsumer(t, saved, uint32(len(partitions))))
		}
		for _, c := range partitions {
			c.storedCursor, _ = t.parseCursor(getStoredCursor(saved, c.partition))
			c.failover.storedMaxLease = getMaxLease(saved)
		}
		next = append(next, partitions...)
	}
	previous := t.consumers
	t.consumers = next
	for _, c := range previous {
		if !slices.Contains(t.findPartitions(c.stored.Name), c) {
			c.close(wire.NewFailure(wire.Code_CODE_RETRY, "consumer %q has changed, or has moved to another server", c.stored.Name))
		}
	}
}

// listConsumers describes the consumers that caller may use.
func (t *consumerTable) listConsumers(caller *wire.FeedCaller) (described []*wire.Consumer) {
	for _, c := range t.consumers {
		if c.partition == 0 && (caller.GetIsAdmin() || c.stored.Owner == caller.GetName()) {
			described = append(described, t.describeConsumer(t.findPartitions(c.stored.Name)))
		}
	}
	return described
}

func findSlowest(partitions []*consumer) *consumer {
	return slices.MinFunc(partitions, func(a, b *consumer) int { return a.cursor.Compare(b.cursor) })
}

func (t *consumerTable) describeConsumer(partitions []*consumer) *wire.Consumer {
	c := findSlowest(partitions)
	described := c.stored.CloneVT()
	described.MaxLeaseMs, described.RequestVersion = 0, 0
	if described.IsExpired = c.failure != nil; !described.IsExpired {
		highest := max(c.table.Process.CommitClock.GetHighestCommitTime(), c.cursor.Time)
		setStoredCursors(described, t.listCursors(partitions))
		described.LagMs = uint64(t.Process.Layout.MeasureCommitInterval(c.cursor.Time, highest).Milliseconds())
		described.IsExpired = c.cursor.GetCompleteTime() < c.table.expiredApplicationTime // other shards may have a later one
	}
	return described
}

// findCursor passes the cursor that text stands for to done.
func (t *consumerTable) findCursor(text string, done func(feedcursor.Cursor, *wire.Failure)) {
	t.fetchers.getFetcher(nil, false).startRead(text, &read{done: func(r *read, failure *wire.Failure) { done(r.position, failure) }})
}
