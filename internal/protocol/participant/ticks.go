package participant

import (
	"slices"
	"time"
)

// A leader gets one tick in slowTickPeriod, which spares the cache misses of visiting it. After contention, whose timers are
// short, it gets every tick for contentionDuration.
const (
	slowTickPeriod     = 8
	contentionDuration = 100 * time.Millisecond
)

// ledShard is an element of an executor's list of leaders, which is all that a tick reads of a leader that is not due.
type ledShard struct {
	number         uint32
	contendedUntil time.Duration
}

func (n *Executor) findLedShard(number uint32) (position int, found bool) {
	return slices.BinarySearchFunc(n.ledShards, number, func(led ledShard, number uint32) int { return int(led.number) - int(number) })
}

func (n *Executor) addLedShard(number uint32) {
	position, _ := n.findLedShard(number)
	n.ledShards = slices.Insert(n.ledShards, position, ledShard{number: number})
}

func (n *Executor) removeLedShard(number uint32) {
	position, _ := n.findLedShard(number)
	n.ledShards = slices.Delete(n.ledShards, position, position+1)
}

// scheduleTicks follows contention.
func (s *Shard) scheduleTicks() {
	if position, found := s.executor.findLedShard(s.number); found {
		s.executor.ledShards[position].contendedUntil = s.executor.Process.Now + contentionDuration
	}
}

// Tick runs the leaders' timers.
func (h *Host) Tick() {
	h.isTicking = true
	h.shareWatermarks()
	h.tickCount++
	for _, n := range h.Executors {
		n.tick()
	}
	h.gossipWatermarks()
	h.queryWatermarks()
	h.Watches.Tick()
	h.expireSnapshots()
	h.tickDeltas()
	h.barrierParticipant.Tick()
	h.barrierCoordinator.Tick()
}

func (n *Executor) tick() {
	for _, led := range n.ledShards {
		if (int(led.number)+n.host.tickCount)%slowTickPeriod != 0 && n.Process.Now > led.contendedUntil {
			continue
		}
		if l := n.host.findLeader(led.number); l != nil {
			l.tick()
		}
	}
	n.pool.trim()
	n.lockEntries.Trim()
}

func (l *leader) tick() {
	process := l.executor.Process
	l.decider.tickVotes()
	l.requests.tickRequests()
	l.objects.hotKeys.RemoveExpired(process.Now)
	l.publisher.trackers.RemoveExpired(process.Now)
	l.locker.advisoryLocks.RemoveBlockedWriters(process.GetClusterTime())
	l.log.garbageCollector.tick()
	l.log.logRetention()
	l.requests.runRequests()
}
