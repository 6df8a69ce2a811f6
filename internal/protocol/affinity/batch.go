package affinity

import (
	"math"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// An object with this many references is a container. Those that refer back to it, and are none, are its elements.
const minContainerReferences, maxContainerReferences = 4, 128

// Batch is one attempt of automatic moves.
type Batch struct {
	// Commit has no parts until SelectMoves.
	Commit *wire.Commit
	// Acknowledgement is nil unless SelectMoves has returned true.
	Acknowledgement *wire.Acknowledge

	queue     *moveQueue
	moves     []move
	elements  []move // follow their containers once those have moved
	startedAt time.Duration
}

func (q *moveQueue) startBatch(moves []move) {
	// Without a transaction ID, the attempt takes no advisory lock. With the lowest priority, it is refused where
	// it meets a client's attempt, and none is refused for it.
	commit := &wire.Commit{AttemptNonce: q.random.Uint64(), Priority: math.MaxInt64, SkipsCache: true}
	if moves[0].isUrgent || moves[0].attemptCount == maxMoveAttempts-1 { // a busy object would never move that way
		commit.Transaction, commit.Priority = q.random.Uint64()|1, moves[0].priority
	}
	for _, m := range moves {
		commit.GroupChanges = append(commit.GroupChanges, &wire.GroupChange{Key: m.key, Group: m.target})
	}
	q.tokens -= float64(len(moves))
	q.runningCount++
	q.process.Counters.MoveAttempts++
	q.environment.StartMoves(&Batch{Commit: commit, queue: q, moves: moves, startedAt: q.process.Now})
}

// SelectMoves takes the wire.WholeObject items of the batch, by key, and drops the moves that no longer apply. It
// reports whether the commit must still be started.
func (b *Batch) SelectMoves(items map[string]*wire.Item) bool {
	commit, state := b.Commit, b.queue.process
	var shards []uint32
	var selected []move
	commit.GroupChanges = nil
	for _, m := range b.moves {
		item := items[m.key]
		isSelected := !item.Absent && b.inspectObject(m, item)
		if isSelected {
			selected = append(selected, m)
			commit.GroupChanges = append(commit.GroupChanges, &wire.GroupChange{Key: m.key, Group: m.target})
		} else {
			delete(b.queue.isQueued, m.key)
		}
		if isSelected || commit.Transaction != 0 { // a Prepare ends the advisory lock
			directory := keyspace.FindShard(m.key, uint32(len(state.Layout.Shards)))
			shards = append(shards, wire.DecodeLocation(item.Location, directory))
		}
		b.queue.tokens -= float64(len(item.Content) / tokenBytes)
	}
	if b.moves = selected; len(shards) == 0 {
		return false
	}
	slices.Sort(shards)
	for _, shard := range slices.Compact(shards) {
		commit.Parts = append(commit.Parts, &wire.Part{Shard: shard})
	}
	if commit.AttemptTime = state.GetClusterTime(); commit.Transaction == 0 {
		commit.Transaction = commit.AttemptNonce | 1
	}
	b.Acknowledgement = &wire.Acknowledge{
		AttemptTime: commit.AttemptTime, AttemptNonce: commit.AttemptNonce, Shard: shards[0],
	}
	return true
}

// inspectObject reports whether m applies to the object in item. If so, it collects the object's elements.
func (b *Batch) inspectObject(m move, item *wire.Item) bool {
	var stored wire.StoredObject
	var content wire.Content
	wire.MustDecode(item.Content, &stored)
	group := stored.Placement.GetGroup()
	if group == m.target || group != 0 && group != m.source || stored.Placement.GetIsDeclared() ||
		len(stored.Content) > maxMovedObjectBytes || wire.Decode(stored.Content, &content) != nil {
		return false
	}
	isContainer := len(content.Refs) >= minContainerReferences
	if m.container != "" {
		return !isContainer && slices.ContainsFunc(content.Refs, func(ref *wire.Ref) bool { return ref.Key == m.container })
	}
	if !isContainer || len(content.Refs) > maxContainerReferences {
		return true
	}
	for _, ref := range content.Refs {
		if keyspace.IsMovable(ref.Key) {
			b.elements = append(b.elements, move{
				key: ref.Key, source: m.source, target: m.target, container: m.key,
				rate: m.rate / float32(2*len(content.Refs)), isUrgent: m.isUrgent,
			})
		}
	}
	return true
}

// Finish ends the batch. failure is nil if it has committed, or had nothing to move.
func (b *Batch) Finish(failure *wire.Failure) {
	q := b.queue
	q.runningCount--
	if len(b.moves) > 0 && b.moves[0].isUrgent {
		q.urgentLatency = min(q.process.Now-b.startedAt, timeouts.Stall)
	}
	for _, m := range b.moves {
		if m.attemptCount++; failure == nil || m.attemptCount == maxMoveAttempts {
			delete(q.isQueued, m.key)
		} else {
			m.queuedAt = q.process.Now
			q.appendMove(m)
		}
	}
	if failure != nil {
		q.process.Counters.MoveAborts++
		return
	}
	q.latency += (q.process.Now - b.startedAt - q.latency) / 8
	for _, element := range b.elements {
		q.addMove(element)
	}
}
