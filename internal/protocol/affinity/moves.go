package affinity

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

const (
	maxQueuedMoves = 4096
	moveLifetime   = 5 * time.Second

	// A batch is one attempt. It waits for batchDelay to fill, and is closed when the expected number of
	// transactions on its objects during the attempt reaches maxBatchConflicts.
	maxBatchObjects   = 64
	maxBatchBytes     = 256 << 10
	maxBatchConflicts = 0.25
	batchDelay        = 50 * time.Millisecond
	maxRunningBatches = 16
	// Each retry of a move is in a batch of 1/8 the size, unless it is urgent.
	maxMoveAttempts = 3

	// Each urgent batch interrupts a contended object's transactions. Companions without a group wait less, because an
	// object whose companions are all elsewhere cannot keep up.
	urgentBatchDelay  = 750 * time.Millisecond
	urgentDelayFactor = 16 // times the duration of the last one, if that is longer
	gatheringDelay    = 200 * time.Millisecond
	maxUrgentObjects  = 256

	// A move costs a token, and one more per tokenBytes. Tokens come with the shards that the clients'
	// transactions touch beyond their first, so moves add a bounded share to the work that they can save.
	tokenBytes          = 4 << 10
	tokensPerExtraShard = 1.25
	minTokensPerSecond  = 50
	maxTokens           = 4 * maxBatchObjects
)

type move struct {
	key            string
	source, target uint64 // groups; source is 0 if the object had none
	container      string // if set, the object moves because this one has, which had the group source
	rate           float32
	contentBytes   int
	isUrgent       bool // its target has a contended object
	isExpedited    bool // see Placer.ExpediteMove
	attemptCount   int
	queuedAt       time.Duration // for its next attempt
	priority       uint64        // the cluster time of the decision
}

// moveQueue limits the rate of moves and commits them in batches.
type moveQueue struct {
	process        *nodestate.State
	environment    Environment
	random         *rand.Rand
	movesPerSecond float64

	urgent, ordinary []move
	sequenced        []move          // see attachMoves
	isQueued         map[string]bool // includes the running moves
	runningCount     int             // batches
	latency          time.Duration   // of recent batches
	urgentLatency    time.Duration   // of the last urgent batch
	tokens           float64
	extraShardCount  int // since the last advance
}

func newMoveQueue(state *nodestate.State, environment Environment, movesPerSecond int) moveQueue {
	return moveQueue{
		process: state, environment: environment, random: rand.New(rand.NewPCG(state.Incarnation, math.MaxUint64)),
		movesPerSecond: float64(movesPerSecond), isQueued: map[string]bool{}, latency: 10 * time.Millisecond,
	}
}

func (q *moveQueue) recordExtraShards(count int) { q.extraShardCount += count }

func (q *moveQueue) isBacklogged() bool { return len(q.isQueued) >= maxQueuedMoves/2 }

func (q *moveQueue) addMove(m move) {
	if !q.isQueued[m.key] && len(q.isQueued) < maxQueuedMoves {
		q.isQueued[m.key], m.queuedAt, m.priority = true, q.process.Now, q.process.GetClusterTime()
		q.appendMove(m)
	}
}

func (q *moveQueue) appendMove(m move) {
	if m.isUrgent {
		q.urgent = append(q.urgent, m)
	} else {
		q.ordinary = append(q.ordinary, m)
	}
}

func (q *moveQueue) advance(elapsed time.Duration) {
	earned := tokensPerExtraShard*float64(q.extraShardCount) + minTokensPerSecond*elapsed.Seconds()
	earned, q.extraShardCount = min(earned, q.movesPerSecond*elapsed.Seconds()), 0
	q.tokens = min(q.tokens+earned, maxTokens)
	for len(q.sequenced) > 0 && q.process.Now-q.sequenced[0].queuedAt > moveLifetime {
		delete(q.isQueued, q.sequenced[0].key)
		q.sequenced = q.sequenced[1:]
	}
	q.startUrgentBatches()
	q.startOrdinaryBatches()
}

// startUrgentBatches moves each contended object's companions in one attempt, because every attempt interrupts its
// transactions. These batches may borrow tokens, so they go before all others.
func (q *moveQueue) startUrgentBatches() {
	isDue := func(m move) bool {
		age := q.process.Now - m.queuedAt
		return m.isExpedited || age >= max(urgentBatchDelay, urgentDelayFactor*q.urgentLatency) || m.source == 0 && age >= gatheringDelay
	}
	for q.tokens > -maxTokens && q.runningCount < 2*maxRunningBatches {
		index := slices.IndexFunc(q.urgent, isDue)
		if index < 0 {
			return
		}
		var companions, others []move
		for _, m := range q.urgent {
			if m.target == q.urgent[index].target {
				companions = append(companions, m)
			} else {
				others = append(others, m)
			}
		}
		batch := q.cutBatch(&companions, maxUrgentObjects)
		q.urgent = append(others, companions...)
		q.startBatch(batch)
	}
}

// attachMoves adds to commit, a sequencer's batch, the urgent moves of its own objects to its retaining shard. The other
// moves to that shard wait for a later batch. An attempt of their own could deadlock with one until its locks expire.
func (q *moveQueue) attachMoves(commit *wire.Commit) {
	isTarget := func(m move) bool {
		return keyspace.FindGroupShard(m.target, uint32(len(q.process.Layout.Shards))) == commit.GetRetainingShard()
	}
	q.urgent = slices.DeleteFunc(q.urgent, func(m move) bool {
		if isTarget(m) {
			q.sequenced = append(q.sequenced, m)
		}
		return isTarget(m)
	})
	if q.tokens <= -maxTokens || !slices.ContainsFunc(q.sequenced, isTarget) {
		return
	}
	exists := map[string]bool{}
	for _, part := range commit.Parts {
		for _, read := range part.Reads {
			exists[read.Key] = !read.Absent
		}
		for _, write := range part.Writes {
			exists[write.Key] = !write.Delete
		}
	}
	for _, change := range commit.GroupChanges {
		delete(exists, change.Key)
	}
	q.sequenced = slices.DeleteFunc(q.sequenced, func(m move) bool {
		isAttached := exists[m.key] && isTarget(m)
		if isAttached {
			commit.GroupChanges = append(commit.GroupChanges, &wire.GroupChange{Key: m.key, Group: m.target})
			q.tokens--
			delete(q.isQueued, m.key)
		}
		return isAttached
	})
}

func (q *moveQueue) startOrdinaryBatches() {
	for len(q.ordinary) > 0 {
		age := q.process.Now - q.ordinary[0].queuedAt
		isDue := age >= batchDelay || len(q.ordinary) >= maxBatchObjects
		switch {
		case age > moveLifetime:
			delete(q.isQueued, q.ordinary[0].key)
			q.ordinary = q.ordinary[1:]
		case isDue && q.tokens > 0 && q.runningCount < maxRunningBatches && q.environment.HasSpareCapacity():
			q.startBatch(q.cutBatch(&q.ordinary, maxBatchObjects))
		default:
			return
		}
	}
}

// cutBatch removes and returns the first moves of queue, at least one.
func (q *moveQueue) cutBatch(queue *[]move, maxCount int) []move {
	count, byteCount, conflictCount := 0, 0, 0.0
	for _, m := range *queue {
		if byteCount += m.contentBytes; !m.isUrgent {
			maxCount = min(maxCount, maxBatchObjects>>(3*m.attemptCount))
			conflictCount += float64(m.rate) * q.latency.Seconds()
		}
		if count > 0 && (count >= maxCount || byteCount > maxBatchBytes || conflictCount > maxBatchConflicts) {
			break
		}
		count++
	}
	batch := (*queue)[:count]
	*queue = (*queue)[count:]
	return batch
}
