// Package coordinator is the coordinator of Paxos Commit, and the recovery that any server can run in its
// place (rules S2-S4 and S6). It stores nothing. An attempt in progress is a row in a Table.
package coordinator

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/freelist"
	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

type phase uint8

const (
	phaseRouting            phase = iota // no Prepare is sent until every shard has a leader
	phasePreparing                       // waits for votes
	phaseRequestingDecision              // learns the outcome from the participants' logs
	phaseDeciding                        // repeats Decide until every participant has logged it
	phaseDone
)

type role uint8

const (
	roleCoordinator role = iota
	roleRecoverer        // for a participant on this server
	roleResolver         // for a client; knows no run, and only probes
)

const (
	inlineParticipantCount = 4
	inlineClockBytes       = 8 * vclock.MaxStoredEntries
)

// row is one attempt in progress.
type row struct {
	id                  uint64 // names the row in decision requests; a coordinator's run too
	attempt             wire.AttemptID
	run                 uint64
	role                role
	phase               phase
	decisionRequestKind wire.DecisionRequestKind
	participants        []participantState
	retainingShard      uint32
	pendingCount        int // participants that the current phase waits for
	startedAt           time.Duration
	timeoutExtension    time.Duration
	isContended         bool
	isQueued            bool // the attempt is a batch from the queue of a hot object
	isBlocked           bool // the batch has waited for a shared lock
	parking             route.Parking
	timerIndex          int

	isPreparedElsewhere bool // see CommitPrepared
	isWide              bool // see wide_attempts.go
	isRetainingFirst    bool // see awaitsRetainingShard
	// isPartial is set if the row recovers a wide attempt for a shard that knows only two participants.
	isPartial bool
	// isCommitted is set once a participant has answered so. The row may still lack the indexes of votes.
	isCommitted bool

	// These are set for a commit whose messages are sent gradually.
	fanOut         *scheduler.FanOut // of the Prepares
	backgroundCost time.Duration

	commit        *wire.Commit
	sessionServer uint32
	reply         func(*wire.Response) // nil once called
	vote          participant.UndecidedVote

	inheritedClocks []byte // of the vote replies so far
	ownClock, clock vclock.Clock
	commitTime      committime.Time // the highest time of the votes that are known so far (H1)

	// A typical attempt needs no further allocation, and so no further cache miss.
	inlineParticipants [inlineParticipantCount]participantState
	inlineOwnClock     [8 * inlineParticipantCount]byte
	inlineClocks       [inlineClockBytes]byte // for inheritedClocks, and then for clock
}

type participantState struct {
	version   uint64 // of its writes; 0 unless its vote reply has arrived
	shard     uint32
	server    uint32 // where the last message went; 0 if it is still to be sent
	epoch     uint32 // of the route at that time
	isPending bool
	state     wire.AttemptState
	voteIndex uint64
	inherited vclock.Clock // a part of the row's inheritedClocks
	sentAt    time.Duration
}

func (r *row) findParticipant(shard uint32) *participantState {
	index := sort.Search(len(r.participants), func(index int) bool { return r.participants[index].shard >= shard })
	if index == len(r.participants) || r.participants[index].shard != shard {
		return nil
	}
	return &r.participants[index]
}

// Table has the attempts that this server drives.
type Table struct {
	// MaxListedParticipants is DefaultMaxListedParticipants, or lower in a test. It is at least 2.
	MaxListedParticipants int

	process    *nodestate.State
	links      *link.Table
	routes     *route.Table
	watermarks []uint64
	merger     vclock.Merger

	rows      hashtable.Table[uint64, *row]
	timers    []timer      // in order of creation
	shards    []uint32     // the result of listShards
	shardPair [2]uint32    // see sendPrepare
	clockPair vclock.Clock // see selectOwnClock
	// removedRows may still be in use by the callers of remove. They become freeRows at the start of the next input.
	removedRows []*row
	freeRows    freelist.List[row]
	outcome     wire.Response // lent to each reply of a commit
	prepare     wire.Prepare  // that sendPrepares is sending
	// voteLatency is the smoothed time from Prepare to the last vote.
	voteLatency time.Duration

	backpressure   backpressure
	longRecoveries map[uint64]*row // by run
}

// NewTable returns an empty table. It shares watermarks with the server's shards.
func NewTable(state *nodestate.State, links *link.Table, routes *route.Table, watermarks []uint64) *Table {
	return &Table{process: state, links: links, routes: routes, watermarks: watermarks, longRecoveries: map[uint64]*row{}}
}

// CountRows returns the number of attempts in progress.
func (t *Table) CountRows() int { return t.rows.Len() }

// GetVoteLatency returns the smoothed time from Prepare to the last vote.
func (t *Table) GetVoteLatency() time.Duration { return t.voteLatency }

func (t *Table) addRow(id uint64, attempt wire.AttemptID, shards []uint32) *row {
	r := t.freeRows.Get()
	r.inheritedClocks = r.inlineClocks[:0]
	r.id, r.attempt, r.startedAt = id, attempt, t.process.Now
	r.participants = slices.Grow(r.inlineParticipants[:0], len(shards))[:len(shards)]
	for i, shard := range shards {
		r.participants[i].shard = shard
	}
	t.rows.Set(id, id, r)
	r.timerIndex, t.timers = len(t.timers), append(t.timers, timer{row: r})
	return r
}

func (t *Table) remove(r *row) {
	if r.role == roleRecoverer && t.longRecoveries[r.run] == r {
		delete(t.longRecoveries, r.run)
	}
	t.routes.Unpark(&r.parking)
	r.phase, t.timers[r.timerIndex].row = phaseDone, nil
	t.rows.Delete(r.id, r.id)
	if r.fanOut == nil { // the scheduler may refer to the others
		t.removedRows = append(t.removedRows, r)
	}
}

func (t *Table) recycleRows() {
	for _, r := range t.removedRows {
		*r = row{}
		t.freeRows.Put(r)
	}
	clear(t.removedRows)
	t.removedRows = t.removedRows[:0]
}

func (t *Table) findRow(id uint64) *row { return t.rows.Get(id, id) }

// Prefetch loads the row that a VoteReply or an Answer names.
func (t *Table) Prefetch(id uint64, depth prefetch.Depth) {
	if depth == 0 {
		t.rows.Prefetch(id)
	} else {
		prefetch.Struct(t.findRow(id))
	}
}

func (r *row) respond(response *wire.Response) {
	if reply := r.reply; reply != nil {
		r.reply, r.commit = nil, nil
		reply(response)
	}
}

// HandleVoteReply processes an encoded VoteReply, which it borrows.
func (t *Table) HandleVoteReply(from uint32, encoded []byte) error {
	t.recycleRows()
	var reply wire.VoteReply
	if err := reply.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	if reply.Failure != nil { // the client's response keeps it
		reply = wire.VoteReply{}
		_ = reply.UnmarshalVTUnsafe(bytes.Clone(encoded)) // it has just succeeded
	}
	t.watermarks[reply.Shard] = max(t.watermarks[reply.Shard], reply.Watermark)
	if reply.Failure.GetCode() == wire.Code_CODE_NOT_LEADER {
		t.routes.HandleNotLeader(from, reply.Shard)
	}
	if r := t.findRow(reply.Run); r != nil && r.role == roleCoordinator {
		t.handleVoteReply(r, &reply)
	}
	return nil
}

// HandleAnswer processes an encoded Answer, which it borrows.
func (t *Table) HandleAnswer(from uint32, encoded []byte) error {
	t.recycleRows()
	var answer wire.Answer
	if err := answer.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	if answer.State == wire.AttemptState_ATTEMPT_STATE_NOT_LEADER {
		t.routes.HandleNotLeader(from, answer.Shard)
	} else if r := t.findRow(answer.Id); r != nil {
		t.handleAnswer(r, &answer)
	}
	return nil
}

// HandleBatch notes the runs in batch whose locks others wait for, and the batches that wait for a view at from.
func (t *Table) HandleBatch(from uint32, batch *wire.PeerBatch) {
	hasNoVote := func(p participantState) bool { return p.server == from && p.isPending }
	for _, run := range batch.ContendedRuns {
		if r := t.findRow(run); r != nil {
			if r.isQueued && slices.ContainsFunc(r.participants, hasNoVote) {
				r.isBlocked = true
			} else {
				r.isContended = true
			}
			t.setTimer(r, 0)
		}
	}
}

// timer is when a row needs attention next, unless a route changes. It is apart from the row so that
// a tick need not touch the rows, most of which only wait for their Decide to be logged.
type timer struct {
	row   *row // nil once it is finished
	dueAt time.Duration
}

// Advance runs the timers that are due or, after a change of routes, all of them.
func (t *Table) Advance(hasRouteChanged bool) {
	t.recycleRows()
	t.freeRows.Trim()
	keptCount := 0
	for i := 0; i < len(t.timers); i++ {
		if r := t.timers[i].row; r != nil && (hasRouteChanged || t.process.Now >= t.timers[i].dueAt) {
			t.advanceRow(r)
		}
	}
	if len(t.timers) < 2*t.rows.Len()+16 {
		return
	}
	for _, kept := range t.timers {
		if kept.row != nil {
			t.timers[keptCount], kept.row.timerIndex = kept, keptCount
			keptCount++
		}
	}
	clear(t.timers[keptCount:])
	t.timers = t.timers[:keptCount]
}

func (t *Table) advanceRow(r *row) {
	switch r.phase {
	case phaseRouting:
		t.sendPrepares(r)
	case phasePreparing:
		t.checkVotes(r)
	case phaseRequestingDecision, phaseDeciding:
		if t.checkDecisionRequest(r) {
			t.sendDecisionRequests(r)
		}
	}
}

// setTimer spares r the ticks of the next delay.
func (t *Table) setTimer(r *row, delay time.Duration) {
	t.timers[r.timerIndex].dueAt = t.process.Now + delay
}
