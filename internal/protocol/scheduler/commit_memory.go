package scheduler

import "time"

// Until a commit is decided, each of its replicas holds it several times: as a frame, in the log, and in a checkpoint.
// A server is a replica for the commits of about five coordinators, so each runs large commits of a fifth of CommitBytes.
// A commit above that share is oversized. It runs alone at its server, and servers take turns with such commits.
//
// They know each other's commits only from their last batches, so several that find room at the same time all start.
// journal/large-commit-memory.md has the measurements.

const (
	coordinatorsPerReplica = 5
	// minShareBytes keeps several batches of an import in flight.
	minShareBytes = 4 << 20
)

// commitMemory is the state of this server's large commits.
type commitMemory struct {
	runningBytes int
	// blockedFlow, unless it is nil, has a commit that waits for memory. No other takes that, so small ones cannot starve a large one.
	blockedFlow *Flow
	// turnRequestedAt is the cluster time since which an oversized commit has waited for other servers, or 0.
	turnRequestedAt uint64
	// isRequestingTurn is set if nothing else has delayed that commit in the last Run.
	isRequestingTurn bool
}

func (s *Scheduler) getShareBytes() int {
	return max(s.CommitBytes/coordinatorsPerReplica, minShareBytes)
}

// AddCommitBytes reports the start of a large commit or, with a negative size, its end.
func (s *Scheduler) AddCommitBytes(sizeBytes int) { s.memory.runningBytes += sizeBytes }

// HasCommitMemory reports whether a commit of sizeBytes, which is not oversized, may start without waiting in a flow.
func (s *Scheduler) HasCommitMemory(sizeBytes int) bool {
	if f := s.memory.blockedFlow; f != nil && !f.IsIdle() {
		return s.memory.runningBytes+f.tasks[0].CommitBytes+sizeBytes <= s.getShareBytes()
	}
	return s.isWithinShare(sizeBytes)
}

// reserveMemory reports whether task, the next of f, may start. If it lacks memory, it is the next commit to get some.
func (f *Flow) reserveMemory(task Task) bool {
	m := &f.scheduler.memory
	if task.CommitBytes == 0 {
		return true
	} else if m.blockedFlow != nil && m.blockedFlow != f {
		return false
	}
	if m.blockedFlow = f; f.scheduler.canStartCommit(task.CommitBytes) {
		m.blockedFlow = nil
	}
	return m.blockedFlow == nil
}

// cancelUnusedReservation unblocks the other commits if the blocked one has been dropped, or waits for a repair.
func (s *Scheduler) cancelUnusedReservation() {
	if f := s.memory.blockedFlow; f != nil && (f.IsIdle() || f.tasks[0].CommitBytes == 0 || s.isPaced(f.tasks[0])) {
		s.memory.blockedFlow = nil
	}
}

// isWithinShare reports whether a commit of sizeBytes may start beside this server's others.
func (s *Scheduler) isWithinShare(sizeBytes int) bool {
	return s.memory.runningBytes == 0 || s.memory.runningBytes+sizeBytes <= s.getShareBytes()
}

// canStartCommit reports whether a commit of sizeBytes may start. If it lacks only its turn, it requests that.
func (s *Scheduler) canStartCommit(sizeBytes int) bool {
	if !s.isWithinShare(sizeBytes) {
		return false
	} else if sizeBytes <= s.getShareBytes() {
		return true
	}
	m := &s.memory
	if m.turnRequestedAt == 0 {
		m.turnRequestedAt = s.clusterTime
	}
	runningBytes, hasEarlierRequest := s.peers.sumOversizedCommits(s.now, m.turnRequestedAt)
	if m.isRequestingTurn = hasEarlierRequest || runningBytes > 0 && runningBytes+sizeBytes > s.CommitBytes; !m.isRequestingTurn {
		m.turnRequestedAt = 0
	}
	return !m.isRequestingTurn
}

// sumOversizedCommits returns the bytes of the peers' running ones, and whether one has requested its turn before clusterTime.
func (t peerTable) sumOversizedCommits(now time.Duration, clusterTime uint64) (runningBytes int, hasEarlierRequest bool) {
	for _, report := range t {
		if now < report.expiresAt {
			runningBytes += report.oversizedBytes
			hasEarlierRequest = hasEarlierRequest || report.turnRequestedAt != 0 && report.turnRequestedAt < clusterTime
		}
	}
	return runningBytes, hasEarlierRequest
}
