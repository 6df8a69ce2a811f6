package placement

import "slices"

// step labels a transition in a counterexample.
type step struct {
	transaction int
	action      string
	shard       uint8
}

type visitor func(step, state)

func (m *model) visitSuccessors(s *state, visit visitor) {
	for transaction, operations := range m.Transactions {
		switch a := &s.attempts[transaction]; {
		case a.outcome != undecided:
			m.visitDecisions(s, transaction, visit)
		case a.executedOperations != 1<<len(operations)-1:
			m.visitExecutions(s, transaction, visit)
		case slices.ContainsFunc(operations, func(o Operation) bool { return !o.isRead() }):
			m.visitVotes(s, transaction, visit)
		default:
			m.visitValidations(s, transaction, visit)
		}
	}
}

// visitExecutions reads on any shard that answers, and routes a blind write of a movable key by any hint.
// A read ignores locks and precedes the transaction's start, as a cached copy does.
func (m *model) visitExecutions(s *state, transaction int, visit visitor) {
	for i, operation := range m.Transactions[transaction] {
		if s.attempts[transaction].executedOperations&(1<<i) != 0 {
			continue
		}
		for shard := range uint8(shardCount) {
			executed, isEnabled := access{hint: shard}, true
			switch {
			case operation.isRead() || operation.Kind == Move:
				executed.body, executed.counter, isEnabled = m.readItems(s, shard, operation)
			case operation.Kind == Create:
				executed.body, executed.counter, isEnabled = m.readItems(s, shard, operation)
				if isEnabled = isEnabled && executed.body.value == 0; m.Mutation != CreateIgnoresDirectoryTime {
					executed.knownTime = s.lastTimes[shard]
				}
			case m.Mutation == BlindWriteIsCheckedBeforeLock:
				isEnabled = s.isAuthoritative(shard, operation.Key)
			}
			if !isEnabled || !m.isMovable(operation.Key) && shard != operation.Key {
				continue
			}
			next := *s
			a := &next.attempts[transaction]
			a.accesses[i] = executed
			a.executedOperations |= 1 << i
			if operation.Kind == Move && (executed.body.value == 0 || shard == operation.Target) {
				a.setOutcome(aborted)
			}
			visit(step{transaction, "executes", shard}, next)
		}
	}
}

func (m *model) isMovable(key uint8) bool {
	return slices.ContainsFunc(m.Transactions[:], func(operations []Operation) bool {
		return slices.ContainsFunc(operations, func(o Operation) bool { return o.Key == key && (o.Kind == Move || o.Kind == Create) })
	})
}

// setOutcome resets an aborted attempt that holds no lock, so that equivalent states are equal.
func (a *attempt) setOutcome(result outcome) {
	if a.outcome = result; result == aborted && a.voteTimes == [shardCount]uint8{} {
		*a = attempt{outcome: aborted}
	}
}

func (a *attempt) hasResult() bool { return a.outcome == committed || a.outcome == notFound }

// startAttempt records the real-time order at the first vote or validation of transaction.
func (s *state) startAttempt(transaction int) *attempt {
	a := &s.attempts[transaction]
	for other := range s.attempts {
		if !a.hasStarted && s.attempts[other].hasResult() {
			a.predecessors |= 1 << other
		}
	}
	a.hasStarted = true
	return a
}

// visitValidations validates each read of a read-only transaction separately, on any shard (S7, S8).
func (m *model) visitValidations(s *state, transaction int, visit visitor) {
	for i, operation := range m.Transactions[transaction] {
		for shard := range uint8(shardCount) {
			if s.attempts[transaction].validatedOperations&(1<<i) != 0 || m.isLocked(s, shard, operation) {
				continue
			}
			next := *s
			a := next.startAttempt(transaction)
			if a.validatedOperations |= 1 << i; !m.isReadCurrent(s, shard, operation, a.accesses[i]) {
				a.setOutcome(aborted)
			} else if a.validatedOperations == a.executedOperations {
				a.setOutcome(committed)
			}
			visit(step{transaction, "validates", shard}, next)
		}
	}
}

// visitVotes lets each remaining participant vote or refuse. A Prepare that waits is one that arrives later.
func (m *model) visitVotes(s *state, transaction int, visit visitor) {
	current, pendingShards := &s.attempts[transaction], uint8(0)
	for i, operation := range m.Transactions[transaction] {
		for shard := range uint8(shardCount) {
			if current.voteTimes[shard] == 0 && m.isParticipant(operation, current.accesses[i].hint, shard) {
				pendingShards |= 1 << shard
			}
		}
	}
	for shard := range uint8(shardCount) {
		if pendingShards&(1<<shard) == 0 {
			continue
		}
		next := *s
		a := next.startAttempt(transaction)
		if refusal := m.evaluatePrepare(s, transaction, shard); refusal != undecided {
			a.setOutcome(refusal)
			visit(step{transaction, "is refused", shard}, next)
			continue
		}
		next.lastTimes[shard] = max(s.lastTimes[shard], a.accesses[0].knownTime, a.accesses[1].knownTime) + 1 // H2
		a.commitTime = max(a.commitTime, next.lastTimes[shard])
		if a.voteTimes[shard] = next.lastTimes[shard]; pendingShards == 1<<shard {
			a.setOutcome(committed)
		}
		visit(step{transaction, "gets a vote", shard}, next)
	}
}

// evaluatePrepare returns undecided if shard votes for transaction.
func (m *model) evaluatePrepare(s *state, transaction int, shard uint8) outcome {
	for i, operation := range m.Transactions[transaction] {
		a := s.attempts[transaction].accesses[i]
		if m.isParticipant(operation, a.hint, shard) && m.isLocked(s, shard, operation) {
			return aborted
		}
		if shard == a.hint {
			if refusal := m.checkPrecondition(s, operation, a); refusal != undecided {
				return refusal
			}
		}
	}
	return undecided
}

// visitDecisions delivers the outcome of transaction to one shard, which releases its locks.
func (m *model) visitDecisions(s *state, transaction int, visit visitor) {
	for shard := range uint8(shardCount) {
		voteTime := s.attempts[transaction].voteTimes[shard]
		if voteTime == 0 {
			continue
		}
		next := *s
		a := &next.attempts[transaction]
		for i, operation := range m.Transactions[transaction] {
			if a.outcome == committed && m.isParticipant(operation, a.accesses[i].hint, shard) {
				m.applyOperation(&next.records[shard][operation.Key], shard, voteTime, operation, a.accesses[i], getWrittenValue(transaction))
				next.recordVersion(shard, operation)
			}
		}
		if a.outcome == committed && m.Mutation != CommitLeavesShardTime {
			next.lastTimes[shard] = max(next.lastTimes[shard], a.commitTime)
		}
		if a.voteTimes[shard] = 0; a.voteTimes == [shardCount]uint8{} {
			a.commitTime = 0
		}
		a.setOutcome(a.outcome)
		visit(step{transaction, "is decided", shard}, next)
	}
}

// recordVersion follows the application of operation on shard.
func (s *state) recordVersion(shard uint8, operation Operation) {
	if operation.Kind == Put || operation.Kind == Create && shard == operation.Target {
		version := s.records[shard][operation.Key].body.version
		s.hasLowerVersion = s.hasLowerVersion || version <= s.highestVersions[operation.Key]
		s.highestVersions[operation.Key] = version
	}
}
