package watch

import (
	"math"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A leader closes a time in every period, but pushes it only to the session servers that await one. In a large
// cluster, most pairs of servers have a stream, and few streams have a change in any one period.
// No safety rule depends on when a time is pushed.
const (
	// pushInterval is the length of a period.
	pushInterval       = 50 * time.Millisecond
	periodMicroseconds = uint64(pushInterval / time.Microsecond)
	// closeTimeout is how long a slow shard delays the resolved times of the others.
	closeTimeout = pushInterval / 2
	// heartbeatInterval is the longest time between a stream's resolved times, so that its watches do not seem stalled.
	heartbeatInterval = maxFrontierLag / 2
)

// awaitedTimes is the range of microseconds that a session server needs its frontier to pass.
type awaitedTimes struct {
	earliest, latest uint64
	isSet            bool
}

func (a *awaitedTimes) add(time uint64) {
	if !a.isSet {
		*a = awaitedTimes{time, time, true}
	}
	a.earliest, a.latest = min(a.earliest, time), max(a.latest, time)
}

// removeBelow follows a push that has completed the stream below frontier.
func (a *awaitedTimes) removeBelow(frontier uint64) {
	a.earliest, a.isSet = max(a.earliest, frontier), a.isSet && a.latest >= frontier
}

// awaitCurrentTime makes s get the next resolved times, and all until they have passed the present.
func (p *Publisher) awaitCurrentTime(s *stream) {
	s.awaited.add(0)
	s.awaited.add(p.process.GetClusterTime())
}

// handleAwaitedTime answers at once if the times of this period have been pushed to other streams already.
func (p *Publisher) handleAwaitedTime(s *stream, time uint64) {
	s.awaited.add(0)
	s.awaited.add(time)
	if p.pushDeadline == 0 && s.timesPeriod != p.period {
		p.pushResolvedTimes([]*stream{s})
	}
}

// tickResolvedTimes starts closing a time at each multiple of pushInterval in cluster time, and pushes it on a later tick.
// All leaders thus advance together, and a watcher of many needs only one frame per interval.
func (p *Publisher) tickResolvedTimes() {
	now, period := p.process.Now, p.process.GetClusterTime()/periodMicroseconds
	if p.pushDeadline != 0 && (p.closingCount == 0 || now >= p.pushDeadline) {
		p.pushDeadline = 0
		var dueStreams []*stream
		for _, s := range p.streams {
			isAwaited := s.awaited.isSet && s.awaited.earliest < p.proposedTime
			if isAwaited || now-s.timesPushedAt >= heartbeatInterval || !p.process.Layout.HasVersion(wire.Version3) {
				dueStreams = append(dueStreams, s)
			}
		}
		p.pushResolvedTimes(dueStreams)
	}
	if period != p.period && p.pushDeadline == 0 {
		p.period, p.pushDeadline, p.closingCount = period, now+closeTimeout, 0
		p.closeTimes()
	}
}

// closeTimes closes the current time on every watched shard (H4).
func (p *Publisher) closeTimes() {
	proposed, period := p.process.AdvanceCommitClock(), p.period
	p.proposedTime = committime.ToMicroseconds(proposed)
	for number, shard := range p.shards {
		if shard == nil || shard.isClosing || !p.leaders.IsServing(uint32(number)) {
			continue
		}
		shard.isClosing = true
		p.closingCount++
		p.leaders.CloseTime(uint32(number), proposed, true, func(closed committime.Time) {
			if shard.isClosing = false; period == p.period {
				p.closingCount--
			}
			shard.resolvedTime = max(shard.resolvedTime, committime.ToMicroseconds(closed))
		})
	}
}

// pushResolvedTimes lists undecided writes by key instead of lowering the resolved time, so that a
// pending attempt delays only the watchers of its own keys (H5).
func (p *Publisher) pushResolvedTimes(streams []*stream) {
	p.pushCount++
	var pushedShards []uint32
	for _, s := range streams {
		s.timesPush, s.timesPeriod, s.timesPushedAt = p.pushCount, p.period, p.process.Now
		for _, number := range s.shards {
			if !p.leaders.IsServing(number) {
				continue
			}
			shard, push := p.shards[number], s.openPush()
			push.Shards, push.ResolvedTimes = append(push.Shards, number), append(push.ResolvedTimes, shard.resolvedTime)
			if shard.timesPush != p.pushCount {
				shard.timesPush, pushedShards = p.pushCount, append(pushedShards, number)
			}
		}
	}
	for _, number := range pushedShards {
		p.addLocks(number)
	}
	for _, s := range streams {
		s.awaited.removeBelow(findLowestTime(s.openPush()))
		p.flushStream(s)
	}
}

func (p *Publisher) addLocks(number uint32) {
	shard := p.shards[number]
	p.leaders.VisitLockedKeys(number, func(key string, time uint64, isAdd bool) {
		if time < shard.resolvedTime {
			shard.getTable(isAdd).visitMatches(key, func(s *stream) {
				if s.timesPush == p.pushCount {
					s.push.Locks = append(s.push.Locks, &wire.WatchLock{Key: key, Time: time, IsAdd: isAdd})
				}
			})
		}
	})
}

// findLowestTime returns the time below which push completes the changes of all its keys.
func findLowestTime(push *wire.WatchPush) uint64 {
	lowest := uint64(math.MaxUint64)
	for _, time := range push.ResolvedTimes {
		lowest = min(lowest, time)
	}
	for _, lock := range push.Locks {
		lowest = min(lowest, lock.Time)
	}
	return lowest
}

// awaitTime makes the leader of a shard push resolved times until they have passed time. A request covers the rest of its
// period. While every period has one, each also covers as long as that has lasted, so a busy stream needs few.
func (h *Hub) awaitTime(number uint32, time uint64) {
	shard := &h.shards[number]
	u := shard.upstream
	if !shard.isSubscribed() || time <= u.awaitedTime || time < shard.resolvedTime && len(shard.locks) == 0 || !h.Process.Layout.HasVersion(wire.Version3) {
		return
	}
	periodEnd := findPeriodEnd(time)
	if periodEnd > u.awaitedTime+periodMicroseconds {
		u.busySince = periodEnd
	}
	u.awaitedTime = periodEnd + min(periodEnd-u.busySince, uint64(heartbeatInterval.Microseconds()))
	u.requestedAt = h.Process.Now
	batch := h.Links.Send(u.server)
	batch.WatchSubscriptions = append(batch.WatchSubscriptions, &wire.WatchSubscription{Stream: u.id, AwaitedTime: u.awaitedTime})
}

func findPeriodEnd(time uint64) uint64 { return (time/periodMicroseconds+1)*periodMicroseconds - 1 }

// awaitTime asks for the resolved times that w needs to show a change at time.
func (w *watcher) awaitTime(h *Hub, time uint64) {
	w.awaitedTime = max(w.awaitedTime, time)
	for i := range w.parts {
		h.awaitTime(w.parts[i].shard, w.awaitedTime)
	}
}

// awaitTime asks for the resolved times that q needs to show a change at time.
func (q *liveQuery) awaitTime(h *Hub, time uint64) {
	q.awaitedTime = max(q.awaitedTime, time)
	for _, s := range q.ranges {
		h.awaitTime(s.shard, q.awaitedTime)
	}
	for _, s := range q.memberSources {
		h.awaitTime(s.shard, q.awaitedTime)
	}
}

// recordChange reports whether a change at time is the first of its period, and raises *awaitedTime to time.
func recordChange(awaitedTime *uint64, time uint64) (isFirst bool) {
	isFirst = time > findPeriodEnd(*awaitedTime)
	*awaitedTime = max(*awaitedTime, time)
	return isFirst
}
