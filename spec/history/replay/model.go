// Package replay is an exhaustive model of change logs, pages and cursors (H7, H8), with moves and
// counters. It assumes what package order checks, and so has no failover.
package replay

import "github.com/dalmoor-freight/qgraph/spec/history/explore"

const (
	shardCount       = 2
	keyCount         = 2 // key 0 starts on shard 0, moves and has a counter; key 1 stays on shard 1
	transactionCount = 3
	clockJump        = 5
)

// Mutation removes one clause from the rules.
type Mutation uint8

const (
	NoMutation Mutation = iota
	ChangeLogOmitsMoves
	ChangeLogHasCounterValues
	HorizonIsLastDroppedTime
	FeedIgnoresHorizon
	FeedShowsMoves
	FeedUsesLogOrder
	CutIsBelowPageTime
	ReplayStartsAtPageTime
	ReplayIgnoresDroppedRecords
	MoveIsShownAsDeletion
)

// OperationKind is what a transaction does to key 0.
type OperationKind uint8

const (
	Put OperationKind = iota
	Add
	Move // to the other shard
)

// Transaction is one attempt, which always commits.
type Transaction struct {
	Kind         OperationKind
	PutsOtherKey bool
}

// object has a value of 0 on a shard that does not hold its body. Each Add has its own bit of counter.
type object struct{ value, counter uint8 }

const initialValue = transactionCount + 1

// record is one shard's part of a commit.
type record struct {
	transaction uint8
	result      object // key 0 on that shard afterwards
}

// page is a copy of one key as of a chosen index.
type page struct {
	isRead      bool
	object      object
	index, time uint8 // the number of applied commits, and their highest time
}

type shardState struct {
	objects                   [keyCount]object
	clock                     uint8 // closed: every later vote has a higher time
	records                   [transactionCount]record
	recordCount, droppedCount uint8
	pages                     [keyCount]page // the consumer's
}

type attempt struct {
	bodyShard     uint8
	voteTimes     [shardCount]uint8
	decidedShards uint8  // bit set
	movedObject   object // as read by a Move
}

type state struct {
	shards    [shardCount]shardState
	attempts  [transactionCount]attempt
	hasJumped bool
}

type model struct {
	Mutation     Mutation
	Transactions []Transaction
	DropsRecords bool
}

type visitor = func(explore.Step, state)

func (m *model) BuildInitialState() (s state) {
	s.shards[0].objects[0].value, s.shards[1].objects[1].value = initialValue, initialValue
	return s
}

func (m *model) isParticipant(s *state, transaction, shard uint8) bool {
	t := m.Transactions[transaction]
	return shard == s.attempts[transaction].bodyShard || t.Kind == Move || t.PutsOtherKey && shard == 1
}

// getCommitTime returns 0 until every participant has voted.
func (m *model) getCommitTime(s *state, transaction uint8) (time uint8) {
	for shard, voteTime := range s.attempts[transaction].voteTimes {
		if voteTime == 0 && m.isParticipant(s, transaction, uint8(shard)) {
			return 0
		}
		time = max(time, voteTime)
	}
	return time
}

func (a *attempt) isUndecided(shard uint8) bool {
	return a.voteTimes[shard] != 0 && a.decidedShards&(1<<shard) == 0
}

func (m *model) VisitSuccessors(s *state, visit visitor) {
	for shard := range uint8(shardCount) {
		for transaction := range uint8(len(m.Transactions)) {
			m.visitVote(s, transaction, shard, visit)
			m.visitDecision(s, transaction, shard, visit)
		}
		current := &s.shards[shard]
		for key := range uint8(keyCount) {
			if key <= shard && !current.pages[key].isRead {
				next := *s
				next.shards[shard].pages[key] = page{true, current.objects[key], current.recordCount, m.findHighestTime(s, current.records[:current.recordCount])}
				visit(explore.NewStep("key %d is read on %d", key, shard), next)
			}
		}
		if otherClock := s.shards[1-shard].clock; current.clock < otherClock {
			next := *s
			next.shards[shard].clock = otherClock
			visit(explore.NewStep("%d closes time %d", shard, otherClock), next)
		}
		if !s.hasJumped {
			next := *s
			next.hasJumped, next.shards[shard].clock = true, current.clock+clockJump
			visit(explore.NewStep("the clock of %d jumps", shard), next)
		}
		if m.DropsRecords && current.droppedCount < current.recordCount {
			next := *s
			next.shards[shard].droppedCount++
			visit(explore.NewStep("%d drops its oldest record", shard), next)
		}
	}
}

func (m *model) findHighestTime(s *state, records []record) (time uint8) {
	for _, r := range records {
		time = max(time, m.getCommitTime(s, r.transaction))
	}
	return time
}

// visitVote lets the shard with the body of key 0 vote first. Only adds share a lock.
func (m *model) visitVote(s *state, transaction, shard uint8, visit visitor) {
	next, kind := *s, m.Transactions[transaction].Kind
	a, replica := &next.attempts[transaction], &next.shards[shard]
	if a.voteTimes == [shardCount]uint8{} {
		if a.bodyShard = shard; replica.objects[0].value == 0 {
			return
		}
		if kind == Move {
			a.movedObject = replica.objects[0]
		}
	}
	if a.voteTimes[shard] != 0 || !m.isParticipant(&next, transaction, shard) {
		return
	}
	for i, other := range m.Transactions {
		holdsLock := s.attempts[i].isUndecided(shard) && (other.Kind == Move || s.attempts[i].bodyShard == shard)
		if holdsLock && (kind == Move || a.bodyShard == shard) && (kind != Add || other.Kind != Add) {
			return
		}
		if shard == 1 && s.attempts[i].isUndecided(shard) && other.PutsOtherKey && m.Transactions[transaction].PutsOtherKey {
			return
		}
	}
	replica.clock++
	a.voteTimes[shard] = replica.clock
	visit(explore.NewStep("T%d gets a vote on %d at time %d", transaction, shard, replica.clock), next)
}

func (m *model) visitDecision(s *state, transaction, shard uint8, visit visitor) {
	if !s.attempts[transaction].isUndecided(shard) || m.getCommitTime(s, transaction) == 0 {
		return
	}
	next := *s
	replica := &next.shards[shard]
	next.attempts[transaction].decidedShards |= 1 << shard
	replica.clock = max(replica.clock, m.getCommitTime(s, transaction))
	for key := range uint8(keyCount) {
		m.applyChange(s, transaction, shard, key, &replica.objects[key])
	}
	if m.Mutation != ChangeLogOmitsMoves || m.Transactions[transaction].Kind != Move {
		replica.records[replica.recordCount] = record{transaction, replica.objects[0]}
		replica.recordCount++
	}
	visit(explore.NewStep("T%d is applied on %d", transaction, shard), next)
}

// applyChange applies the part of transaction on shard to o, which is that shard's copy of key.
func (m *model) applyChange(s *state, transaction, shard, key uint8, o *object) {
	switch a := &s.attempts[transaction]; {
	case key == 1 || m.Transactions[transaction].Kind != Move:
		if key == 1 && shard == 1 || key == 0 && shard == a.bodyShard {
			m.executeSerially(transaction, key, o)
		}
	case shard == a.bodyShard:
		*o = object{}
	default:
		*o = a.movedObject
	}
}

// executeSerially is the specification, in which a Move has no effect.
func (m *model) executeSerially(transaction, key uint8, o *object) {
	switch t := m.Transactions[transaction]; {
	case key == 0 && t.Kind == Put, key == 1 && t.PutsOtherKey:
		o.value = transaction + 1
	case key == 0 && t.Kind == Add:
		o.counter += 1 << transaction
	}
}
