// Package read models an atomic read (S8): a view of two keys on two shards that is not validated.
// The test visits every reachable state.
//
// Three transactions write the first key, the second, and both. spec/commit checks how they are decided;
// here each commits with its last vote, and the leaders reveal it later, at any time. The property is that
// the view returns the committed versions of one instant between its start and its end, which makes it
// strictly serializable. A shard may change its leader once, and the deposed one still answers reads.
package read

const shardCount = 2

// writtenShards has a bit for each shard that a transaction writes.
var writtenShards = [...]int8{0b01, 0b10, 0b11}

// Mutation breaks one rule.
type Mutation string

// The mutations. The empty one is the protocol.
const (
	ignoreAge          Mutation = "accept an item that was written after the known flush"
	lateKnownFlush     Mutation = "take the known flush when a read is sent, not when the view starts"
	parallelAnchor     Mutation = "send the second read before the anchor's response"
	ignorePrepared     Mutation = "read without waiting for an earlier prepared write"
	skipConfirmation   Mutation = "confirm no ballot"
	confirmByAnyLeader Mutation = "accept the confirmation of another leader than the one that read"
	forgetTakeover     Mutation = "let a new leader take its inherited versions for old ones"
)

// leader counts events instead of flushes: its start, and each write that it reveals. The home server
// knows of all events before the view starts. In reality it knows of fewer, and accepts fewer reads.
type leader struct {
	version    int8 // revealed
	lockedBy   int8 // the transaction's number + 1, or 0
	eventCount int8
}

type readPhase int8

const (
	unsent readPhase = iota
	arrived
	answered
	confirmed
)

type shard struct {
	leaders          [2]leader
	currentLeader    int8
	committedVersion int8

	// The view's read:
	knownCounts [2]int8 // eventCount of each leader when the view started
	phase       readPhase
	readLeader  int8
	blocker     int8 // lockedBy on arrival
	readVersion int8
}

// State is comparable.
type State struct {
	shards      [shardCount]shard
	votedShards [len(writtenShards)]int8
	isStarted   bool
	hasAnchor   bool
	// instants has a bit for each pair of committed versions since the view started.
	instants uint16
}

func getInstant(first, second int8) uint16 { return 1 << (4*first + second) }

func (s *State) recordInstant() {
	if s.isStarted {
		s.instants |= getInstant(s.shards[0].committedVersion, s.shards[1].committedVersion)
	}
}

// visitWriterSteps passes the states after a vote, a reveal or a failover on one shard.
func visitWriterSteps(s State, number int, mutation Mutation, visit func(State)) {
	current := s.shards[number].currentLeader
	step := func(change func(next *State, l *leader)) {
		next := s
		change(&next, &next.shards[number].leaders[current])
		visit(next)
	}
	lockedBy := s.shards[number].leaders[current].lockedBy
	for transaction, written := range writtenShards {
		if lockedBy == 0 && (written&^s.votedShards[transaction])>>number&1 == 1 {
			step(func(next *State, l *leader) { l.lockedBy = int8(transaction) + 1; next.recordVote(transaction, number) })
		}
	}
	if lockedBy != 0 && s.votedShards[lockedBy-1] == writtenShards[lockedBy-1] {
		step(func(_ *State, l *leader) { l.version, l.lockedBy, l.eventCount = l.version+1, 0, l.eventCount+1 })
	}
	if current == 0 {
		step(func(next *State, l *leader) {
			successor := leader{version: l.version, lockedBy: l.lockedBy, eventCount: 1}
			if mutation == forgetTakeover {
				successor.eventCount = 0
			}
			next.shards[number].leaders[1], next.shards[number].currentLeader = successor, 1
		})
	}
}

func (s *State) recordVote(transaction, number int) {
	if s.votedShards[transaction] |= 1 << number; s.votedShards[transaction] != writtenShards[transaction] {
		return
	}
	for i := range s.shards {
		s.shards[i].committedVersion += writtenShards[transaction] >> i & 1
	}
	s.recordInstant()
}

// visitReadSteps passes the states after a step of the view on one shard. A read that is not atomic
// has no further step, because the client then validates.
func visitReadSteps(s State, number int, mutation Mutation, visit func(State)) {
	r := &s.shards[number]
	l := r.leaders[r.readLeader]
	switch r.phase {
	case unsent:
		if s.hasAnchor && number == 1 && s.shards[0].phase < answered && mutation != parallelAnchor {
			return
		}
		if mutation == lateKnownFlush {
			r.knownCounts = [2]int8{r.leaders[0].eventCount, r.leaders[1].eventCount}
		}
		for r.readLeader = range r.currentLeader + 1 {
			r.phase, r.blocker = arrived, r.leaders[r.readLeader].lockedBy
			visit(s)
		}
	case arrived:
		isBlocked := r.blocker != 0 && l.lockedBy == r.blocker && mutation != ignorePrepared
		isOld := l.eventCount <= r.knownCounts[r.readLeader] || mutation == ignoreAge
		if !isBlocked && (isOld || (s.hasAnchor && number == 0)) {
			r.phase, r.blocker, r.readVersion = answered, 0, l.version
			visit(s)
		}
	case answered:
		if r.readLeader == r.currentLeader || mutation == skipConfirmation || (mutation == confirmByAnyLeader && number == 0) {
			r.phase = confirmed
			visit(s)
		}
	}
}

func visitSuccessors(s State, mutation Mutation, visit func(State)) {
	for number := range shardCount {
		if visitWriterSteps(s, number, mutation, visit); s.isStarted {
			visitReadSteps(s, number, mutation, visit)
		}
	}
	if s.isStarted {
		return
	}
	s.isStarted = true
	s.recordInstant()
	for i := range s.shards {
		r := &s.shards[i]
		r.knownCounts = [2]int8{r.leaders[0].eventCount, r.leaders[1].eventCount}
	}
	for _, s.hasAnchor = range []bool{false, true} {
		visit(s)
	}
}

// Search returns the number of states, the number in which a view has ended, and whether one of those
// returned versions that were never current together while it ran.
func Search(mutation Mutation) (stateCount, viewCount int, isViolated bool) {
	queue, isVisited := []State{{}}, map[State]bool{{}: true}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if first, second := s.shards[0], s.shards[1]; first.phase == confirmed && second.phase == confirmed {
			if viewCount++; s.instants&getInstant(first.readVersion, second.readVersion) == 0 {
				return len(isVisited), viewCount, true
			}
			continue
		}
		visitSuccessors(s, mutation, func(next State) {
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		})
	}
	return len(isVisited), viewCount, false
}
