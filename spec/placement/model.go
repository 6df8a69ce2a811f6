// Package placement is an exhaustive model of rules P1-P4 over an abstract atomic commit whose
// decision reaches each shard separately.
//
// It has 2 keys, 3 shards and four attempts: a mover; a deleter, creator or second mover; a blind writer; and a
// reader that may also write. Key 0 moves and has a counter; key 1 exposes inconsistent orders. Hints are arbitrary,
// and copies may be stale. Each final state must satisfy P1, and have a serial order that respects real time and
// explains all reads and stored values. Each write of a key must have a higher version than all earlier ones.
//
// Not modelled: replication and failover, prepared values, watches, snapshots and liveness.
package placement

const (
	shardCount       = 3
	keyCount         = 2 // the directory of key k is shard k
	transactionCount = 4
	maxOperations    = 2
)

// Mutation removes one clause from the rules.
type Mutation uint8

// The mutations. Each must lead to a violation.
const (
	NoMutation Mutation = iota
	MoveSkipsDirectory
	DeleteSkipsDirectory
	MoveLocksBodyOnly
	AnyShardReportsAbsence
	BlindWriteIsUnchecked
	BlindWriteIsCheckedBeforeLock
	CommitLeavesShardTime
	CreateIgnoresDirectoryTime
	MoveValidatesExistingCountersOnly
	CreateLocksBodyOnly
	CounterReadIgnoresLocation
	CreateReplacesDirectoryBody
	ForwardingDeletionKeepsAbsentVersion
)

// Rules selects the protocol. The zero value is P1-P4.
type Rules struct {
	Mutation Mutation
}

// OperationKind is what an Operation does to its key.
type OperationKind uint8

// The kinds of operation.
const (
	Get OperationKind = iota
	GetCounter
	Move   // reads the body and the counter, and installs them on Target
	Put    // blind; keeps the counter
	Create // reads that the object is absent, and puts it on Target
	Delete // blind
	Add    // blind; must be its transaction's only operation
)

// Operation is one access of a transaction. A transaction has at most one per key.
type Operation struct {
	Kind        OperationKind
	Key, Target uint8
}

func (o Operation) isRead() bool { return o.Kind == Get || o.Kind == GetCounter }

// Absent is the InitialShard of an object that does not exist.
const Absent = shardCount

// Scenario is an initial placement of key 0 and one attempt per transaction. Key 1 starts on its directory.
type Scenario struct {
	InitialShard, InitialCounter uint8
	Transactions                 [transactionCount][]Operation
}

type recordKind uint8

const (
	noRecord recordKind = iota
	bodyRecord
	forwardingRecord
)

// item is a body or a counter. A value of 0 means absent.
type item struct{ value, version uint8 }

func (i item) isSameVersion(other item) bool {
	return i.version == other.version && (i.value == 0) == (other.value == 0)
}

// record is what one shard stores for one key.
type record struct {
	kind          recordKind
	target        uint8 // of a forwarding record
	body, counter item
	deletionTime  uint8 // the key's deletion bucket (S7)
}

type outcome uint8

const (
	undecided outcome = iota
	committed
	aborted
	notFound // an Add was refused because its object is absent, which is a read (S8)
)

type access struct {
	hint          uint8 // the shard whose part has the operation
	body, counter item  // as read
	knownTime     uint8 // of a Create: the directory's time at the read, which every link batch carries on
}

type attempt struct {
	outcome             outcome
	accesses            [maxOperations]access
	executedOperations  uint8             // bit set
	validatedOperations uint8             // bit set; read-only transactions only
	voteTimes           [shardCount]uint8 // nonzero from the vote until the decision arrives
	commitTime          uint8             // the highest time of a vote (H1), until every shard has the decision
	hasStarted          bool
	predecessors        uint8 // bit set of the transactions that returned before this one started
}

type state struct {
	records   [shardCount][keyCount]record
	lastTimes [shardCount]uint8
	attempts  [transactionCount]attempt
	// highestVersions are those of each key's writes, including deleted ones.
	highestVersions [keyCount]uint8
	hasLowerVersion bool
}

type model struct {
	Rules
	Scenario
}

const initialValue = transactionCount + 1

func getWrittenValue(transaction int) uint8 { return uint8(transaction) + 1 }

// buildAbsentVersion names the shard, because an absent counter may be read on one and validated on another.
func buildAbsentVersion(shard, deletionTime uint8) uint8 { return shard<<4 | deletionTime }

// initialVersions puts the time of key 0's shards ahead of the others.
var initialVersions = [keyCount]uint8{3, 1}

func (m *model) buildInitialState() (s state) {
	for key, shard := range [keyCount]uint8{m.InitialShard, 1} {
		if shard != Absent {
			version := initialVersions[key]
			s.lastTimes[key], s.lastTimes[shard], s.highestVersions[key] = version, version, version
			s.records[key][key] = record{kind: forwardingRecord, target: shard}
			s.records[shard][key] = record{kind: bodyRecord, body: item{initialValue, version}}
		}
	}
	if m.InitialCounter != 0 {
		s.records[m.InitialShard][0].counter = item{m.InitialCounter, 1}
	}
	return s
}

// isAuthoritative reports whether shard has the body of key, or may report its absence (P2, P3).
func (s *state) isAuthoritative(shard, key uint8) bool {
	kind := s.records[shard][key].kind
	return kind == bodyRecord || kind == noRecord && shard == key
}

// readItems returns the committed items of operation.Key on shard, or false for "not here".
func (m *model) readItems(s *state, shard uint8, operation Operation) (body, counter item, isAnswered bool) {
	r := &s.records[shard][operation.Key]
	isAnswered = s.isAuthoritative(shard, operation.Key) ||
		m.Mutation == AnyShardReportsAbsence && r.kind == noRecord ||
		m.Mutation == CounterReadIgnoresLocation && operation.Kind == GetCounter
	readItem := func(stored item) item {
		if stored.value == 0 {
			stored.version = buildAbsentVersion(shard, r.deletionTime)
		}
		return stored
	}
	if operation.Kind != GetCounter {
		body = readItem(r.body)
	}
	if operation.Kind != Get {
		counter = readItem(r.counter)
	}
	return body, counter, isAnswered
}

func (m *model) isReadCurrent(s *state, shard uint8, operation Operation, read access) bool {
	body, counter, isAnswered := m.readItems(s, shard, operation)
	skipsCounter := m.Mutation == MoveValidatesExistingCountersOnly && operation.Kind == Move && read.counter.value == 0
	return isAnswered && body.isSameVersion(read.body) && (skipsCounter || counter.isSameVersion(read.counter))
}

// isParticipant reports whether operation, routed by hint, has a part on shard (P1).
func (m *model) isParticipant(operation Operation, hint, shard uint8) bool {
	isDirectory := shard == operation.Key
	switch operation.Kind {
	case Move:
		return shard == hint || shard == operation.Target || isDirectory && m.Mutation != MoveSkipsDirectory
	case Create:
		return isDirectory || shard == operation.Target
	case Delete:
		return shard == hint || isDirectory && m.Mutation != DeleteSkipsDirectory
	}
	return shard == hint
}

type lockMode uint8

const (
	readBody lockMode = iota
	writeBody
	readCounter
	addToCounter
	exclusive
)

func (m *model) getLockMode(kind OperationKind) lockMode {
	switch {
	case kind == Get:
		return readBody
	case kind == GetCounter:
		return readCounter
	case kind == Add:
		return addToCounter
	case kind == Put, kind == Move && m.Mutation == MoveLocksBodyOnly, kind == Create && m.Mutation == CreateLocksBodyOnly:
		return writeBody
	}
	return exclusive
}

func areConflicting(a, b lockMode) bool {
	low, high := min(a, b), max(a, b)
	return high == exclusive || high == writeBody || low == readCounter && high == addToCounter
}

// isLocked reports whether an undecided vote on shard conflicts with operation. An Add that finds no
// body also conflicts with a write that may create it.
func (m *model) isLocked(s *state, shard uint8, operation Operation) bool {
	readsAbsence := operation.Kind == Add && s.records[shard][operation.Key].kind != bodyRecord
	return m.hasConflictingLock(s, shard, operation.Key, m.getLockMode(operation.Kind)) ||
		readsAbsence && m.hasConflictingLock(s, shard, operation.Key, readBody)
}

func (m *model) hasConflictingLock(s *state, shard, key uint8, mode lockMode) bool {
	for transaction := range s.attempts {
		holder := &s.attempts[transaction]
		if holder.voteTimes[shard] == 0 {
			continue
		}
		for i, held := range m.Transactions[transaction] {
			if held.Key == key && m.isParticipant(held, holder.accesses[i].hint, shard) && areConflicting(m.getLockMode(held.Kind), mode) {
				return true
			}
		}
	}
	return false
}

// checkPrecondition runs at the vote of shard a.hint. The operation's other shards only take its lock.
func (m *model) checkPrecondition(s *state, operation Operation, a access) outcome {
	kind, isSatisfied := s.records[a.hint][operation.Key].kind, false
	switch operation.Kind {
	case Get, GetCounter, Move:
		isSatisfied = m.isReadCurrent(s, a.hint, operation, a)
	case Create:
		isSatisfied = m.isReadCurrent(s, a.hint, operation, a) || kind == bodyRecord && m.Mutation == CreateReplacesDirectoryBody
	default:
		isSatisfied = s.isAuthoritative(a.hint, operation.Key) ||
			m.Mutation == BlindWriteIsUnchecked || m.Mutation == BlindWriteIsCheckedBeforeLock
	}
	switch {
	case !isSatisfied:
		return aborted
	case operation.Kind == Add && kind != bodyRecord:
		return notFound
	}
	return undecided
}

// applyOperation changes r, the record of operation.Key on shard, for a committed vote at voteTime.
func (m *model) applyOperation(r *record, shard, voteTime uint8, operation Operation, a access, value uint8) {
	version := voteTime // P4
	switch operation.Kind {
	case Put:
		r.kind, r.body = bodyRecord, item{value, version}
	case Add:
		r.counter = item{r.counter.value + 1, version}
	case Delete:
		if r.kind == forwardingRecord && m.Mutation == ForwardingDeletionKeepsAbsentVersion {
			voteTime = r.deletionTime
		}
		*r = record{deletionTime: voteTime}
	case Create:
		*r = record{deletionTime: r.deletionTime}
		r.setPlacement(shard, operation, item{value, version}, item{})
	case Move:
		// A move counts as a deletion where the body leaves, and where the directory answers again.
		if r.kind != bodyRecord && (shard != operation.Key || shard != operation.Target) {
			voteTime = r.deletionTime
		}
		if *r = (record{deletionTime: voteTime}); a.counter.value == 0 {
			a.counter = item{}
		}
		r.setPlacement(shard, operation, a.body, a.counter)
	}
}

func (r *record) setPlacement(shard uint8, operation Operation, body, counter item) {
	switch shard {
	case operation.Target:
		r.kind, r.body, r.counter = bodyRecord, body, counter
	case operation.Key:
		r.kind, r.target = forwardingRecord, operation.Target
	}
}
