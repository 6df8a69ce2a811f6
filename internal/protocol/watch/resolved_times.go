package watch

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// pushInterval is the time between the resolved times of a leader.
	pushInterval = 50 * time.Millisecond
	// closeTimeout is how long a slow shard delays the resolved times of the others.
	closeTimeout = pushInterval / 2
)

// tickResolvedTimes starts closing a time at each multiple of pushInterval in cluster time, which Flush pushes.
// All leaders thus advance together, and a watcher of many needs only one frame per interval.
func (p *Publisher) tickResolvedTimes() {
	now, period := p.process.Now, p.process.GetClusterTime()/uint64(pushInterval.Microseconds())
	if period != p.period && p.pushDeadline == 0 {
		p.period, p.pushDeadline, p.closingCount = period, now+closeTimeout, 0
		p.closeTimes()
	}
}

// closeTimes closes the current time on every watched shard (H4).
func (p *Publisher) closeTimes() {
	proposed, period := p.process.AdvanceCommitClock(), p.period
	for _, shard := range p.subscribedShards {
		if shard.isClosing || !p.leaders.IsServing(shard.number) {
			continue
		}
		shard.isClosing = true
		p.closingCount++
		p.leaders.CloseTime(shard.number, proposed, true, func(closed committime.Time) {
			if shard.isClosing = false; period == p.period {
				p.closingCount--
			}
			shard.resolvedTime = max(shard.resolvedTime, committime.ToMicroseconds(closed))
		})
	}
}

// addResolvedTimes lists undecided writes by key instead of lowering the resolved time, so that a
// pending attempt delays only the watchers of its own keys (H5).
func (p *Publisher) addResolvedTimes() {
	for _, shard := range p.subscribedShards {
		number := shard.number
		if !p.leaders.IsServing(number) {
			continue
		}
		for _, s := range shard.streams {
			push := s.openPush()
			push.Shards, push.ResolvedTimes = append(push.Shards, number), append(push.ResolvedTimes, shard.resolvedTime)
		}
		p.leaders.VisitLockedKeys(number, func(key string, time uint64, isAdd bool) {
			if time < shard.resolvedTime {
				shard.getTable(isAdd).visitMatches(key, func(s *stream) {
					s.push.Locks = append(s.push.Locks, &wire.WatchLock{Key: key, Time: time, IsAdd: isAdd})
				})
			}
		})
	}
}
