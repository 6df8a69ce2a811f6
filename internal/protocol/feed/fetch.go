package feed

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// Reads that wait at the end of the feed share one fetch per poll interval. That is longer in a large cluster, and
	// idlePollFactor times as long after a fetch without transactions.
	minPollInterval       = 20 * time.Millisecond
	pollIntervalPerServer = 400 * time.Microsecond
	idlePollFactor        = 4
	// Every partition polls every leader, so each of n partitions waits the square root of n times as long, up to a limit.
	minPollShare  = 1.0 / 64
	retryInterval = 50 * time.Millisecond

	maxStartedFetchCount = 4
	maxChunkCount        = 256
	maxChunkLifetime     = 30 * time.Second
	// A fetch gets at most maxFetchPageCount pages. A fetcher's part of the cache should hold chunksPerShare of its chunks.
	maxFetchPageCount = 4
	chunksPerShare    = 6
)

// chunk has all transactions with a time in (after, through].
type chunk struct {
	after, through committime.Time
	transactions   []transaction // in the feed's order
	byteCount      int
	fetchedAt      time.Duration
	isTruncated    bool // later changes were already resolved
}

// fetcher gets the changes that pass one filter from the leaders of all shards. It keeps the recent results, so that the reads of one
// server share their cost.
type fetcher struct {
	*environment
	set          *fetcherSet
	filter       *wire.ChangeFilter // nil passes everything
	isComplete   bool               // see wire.ReadFeedRequest
	chunks       []*chunk           // the oldest first
	omissions    []*wire.Omission   // for a filter of one key; they cover every chunk
	cachedBytes  int
	fetches      []*fetch
	startedCount uint64 // of all fetches so far

	endTime     committime.Time // reached by the last fetch that no size limit has ended
	nextPollAt  time.Duration
	nextRetryAt time.Duration
	activeCount int
	weights     leaderWeights
}

// fetch is one request to every leader.
type fetch struct {
	after, limit committime.Time // see wire.ShardChangesRequest.Through
	isPolling    bool
	waiters      []func(*fetch)

	number       uint64 // 0 until it starts
	startedAt    time.Duration
	pendingCount int
	changes      []*wire.ShardChanges
	rates        []changeRate

	// The results are those of wire.ShardChangesResponse, for all shards.
	failure                              *wire.Failure
	through, highestTime, unretainedTime committime.Time
	isTruncated                          bool
	slowestShard                         uint32
}

// findChunk returns the cached chunk that reaches furthest beyond after, or nil.
func (f *fetcher) findChunk(after committime.Time) (best *chunk) {
	for _, c := range f.chunks {
		if c.after <= after && after < c.through && (best == nil || c.through > best.through) {
			best = c
		}
	}
	return best
}

// readAhead starts the fetch that a reader at after will need next, if that is behind the end of the feed. The fetch then
// overlaps with the reader's own work.
func (f *fetcher) readAhead(after, limit committime.Time) {
	last := f.findChunk(after)
	if last == nil {
		index := slices.IndexFunc(f.chunks, func(c *chunk) bool { return c.through == after })
		if index < 0 {
			return
		}
		last = f.chunks[index]
	}
	isNeeded := last.isTruncated && (limit == 0 || last.through < limit) && f.findChunk(last.through) == nil
	if isNeeded && 2*last.byteCount <= f.set.getShareBytes() && !f.filter.HasOneKey() {
		f.requestFetch(last.through, limit, false, func(*fetch) {})
	}
}

// requestFetch calls done once a fetch of the changes after the given time has failed, or has cached its chunk. Changes after
// limit are not needed, unless that is 0.
func (f *fetcher) requestFetch(after, limit committime.Time, isPolling bool, done func(*fetch)) {
	index := slices.IndexFunc(f.fetches, func(other *fetch) bool { return other.after == after })
	if index < 0 {
		index, f.fetches = len(f.fetches), append(f.fetches, &fetch{after: after, limit: limit, isPolling: true})
	}
	joined := f.fetches[index]
	joined.isPolling, joined.waiters = joined.isPolling && isPolling, append(joined.waiters, done)
	f.startDueFetches()
}

func (f *fetcher) startDueFetches() {
	for _, next := range f.fetches {
		isEarly := f.Process.Now < f.nextRetryAt || next.isPolling && next.after >= f.endTime && f.Process.Now < f.nextPollAt
		if next.number == 0 && !isEarly && f.activeCount < maxStartedFetchCount {
			f.startFetch(next)
		}
	}
}

func (f *fetcher) startFetch(started *fetch) {
	f.startedCount, f.activeCount = f.startedCount+1, f.activeCount+1
	started.number, started.startedAt, started.through = f.startedCount, f.Process.Now, math.MaxUint64
	shardsByLeader := map[uint32][]uint32{}
	for shard := range uint32(len(f.Process.Layout.Shards)) {
		leader := f.Routes.FindLeader(shard)
		if shardsByLeader[leader] = append(shardsByLeader[leader], shard); leader == 0 && started.failure == nil {
			started.failure = wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "shard %d has no reachable leader", shard)
		}
	}
	if started.failure != nil {
		f.continuations = append(f.continuations, func() { f.finishFetch(started) })
		return
	}
	started.pendingCount = len(shardsByLeader)
	fetchBytes := min(max(f.set.getShareBytes()/chunksPerShare, f.PageBytes), maxFetchPageCount*f.PageBytes)
	for _, leader := range slices.Sorted(maps.Keys(shardsByLeader)) {
		maxBytes := max(fetchBytes/len(shardsByLeader), f.PageBytes/8, min(f.weights.divideBudget(fetchBytes, leader), f.PageBytes))
		request := &wire.ShardChangesRequest{
			Shards: shardsByLeader[leader], After: started.after, Through: started.limit, Filter: f.filter,
			MaxBytes: uint32(maxBytes), MayOmitSystemKeys: !f.isComplete,
		}
		f.SendRequest(leader, &wire.PeerFeedRequest{ShardChanges: request}, 0, f.deferReply(func(response *wire.Response) {
			f.addResponse(started, leader, response)
			if started.pendingCount--; started.pendingCount == 0 {
				f.mergeResponses(started)
			}
		}))
	}
}

func (f *fetcher) addResponse(started *fetch, leader uint32, response *wire.Response) {
	received, failure := response.Feed.GetShardChanges(), response.Failure
	switch failure.GetCode() {
	case wire.Code_CODE_UNSPECIFIED:
		rate := changeRate{leader: leader, through: received.Through}
		for _, shard := range received.Shards {
			rate.byteCount += len(shard.Changes)
		}
		started.changes, started.rates = append(started.changes, received.Shards...), append(started.rates, rate)
		f.omissions = wire.MergeOmissions(f.omissions, received.Omissions...)
		started.highestTime = max(started.highestTime, received.HighestTime)
		started.unretainedTime = max(started.unretainedTime, received.UnretainedTime)
		if received.Through < started.through {
			started.through, started.isTruncated, started.slowestShard = received.Through, received.IsTruncated, received.SlowestShard
		}
	case wire.Code_CODE_NOT_LEADER:
		f.Routes.HandleNotLeader(leader, received.SlowestShard)
	case wire.Code_CODE_IN_DOUBT:
		failure = wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %d did not answer", leader)
	}
	started.failure = cmp.Or(started.failure, failure)
}

// mergeResponses builds the chunk through the lowest resolved time. Every attempt up to there has all its parts.
func (f *fetcher) mergeResponses(started *fetch) {
	if started.failure != nil || started.unretainedTime > started.after || started.through <= started.after {
		f.finishFetch(started)
		return
	}
	merged, m := &chunk{after: started.after, through: started.through, isTruncated: started.isTruncated}, merger{clusterID: f.Process.Layout.ClusterId, isComplete: f.isComplete}
	finish := func() {
		f.addChunk(merged)
		f.finishFetch(started)
	}
	if len(started.changes) == 0 {
		finish()
		return
	}
	f.RunAsync(func() error {
		merged.transactions, merged.byteCount = m.mergeChanges(started.changes, merged.through)
		return nil
	}, finish)
}

// addChunk never evicts added, which the fetch's waiters need.
func (f *fetcher) addChunk(added *chunk) {
	if last := len(f.chunks) - 1; len(added.transactions) == 0 && last >= 0 && f.chunks[last].through == added.after {
		f.chunks[last].through, f.chunks[last].isTruncated = added.through, added.isTruncated
		return
	}
	if len(f.chunks) >= maxChunkCount {
		f.dropFirstChunk()
	}
	f.set.makeRoom(added.byteCount)
	added.fetchedAt, f.set.cachedBytes = f.Process.Now, f.set.cachedBytes+added.byteCount
	f.chunks, f.cachedBytes = append(f.chunks, added), f.cachedBytes+added.byteCount
}

func (f *fetcher) finishFetch(finished *fetch) {
	f.fetches, f.activeCount = slices.DeleteFunc(f.fetches, func(other *fetch) bool { return other == finished }), f.activeCount-1
	f.weights.recordFetch(finished)
	if finished.failure != nil {
		f.nextRetryAt = f.Process.Now + retryInterval
	} else if !finished.isTruncated {
		interval := max(minPollInterval, pollIntervalPerServer*time.Duration(len(f.Process.Layout.Servers)))
		interval = time.Duration(float64(interval) / math.Sqrt(max(f.filter.GetShare(), minPollShare)))
		if len(finished.changes) == 0 && finished.through >= finished.highestTime {
			interval *= idlePollFactor
		}
		f.endTime, f.nextPollAt = max(f.endTime, finished.through), finished.startedAt+interval
	}
	for _, done := range finished.waiters {
		done(finished)
	}
	f.startDueFetches()
}

// dropOldChunks frees the cache of a server that nobody reads from, and keeps it from outliving the retention.
func (f *fetcher) dropOldChunks() {
	lifetime := min(maxChunkLifetime, f.Process.ChangeRetention.GetMaxAge())
	if f.filter.HasOneKey() && len(f.fetches) == 0 {
		lifetime = 0 // hardly any other read has this key
	}
	for len(f.chunks) > 0 && f.Process.Now > f.chunks[0].fetchedAt+lifetime {
		f.dropFirstChunk()
	}
}

func (f *fetcher) dropFirstChunk() {
	f.cachedBytes -= f.chunks[0].byteCount
	f.set.cachedBytes -= f.chunks[0].byteCount
	f.chunks = slices.Delete(f.chunks, 0, 1)
}
