package health

import "time"

const (
	minRecoveryPeriod = 3 * time.Second
	maxRecoveryPeriod = 48 * time.Second
)

// recoveryPeriod is the time after a stall in which a server takes no leadership. A stall within half of
// maxRecoveryPeriod after its end doubles it. A server that is slow only while it leads would otherwise pass its
// shards back and forth every few seconds, and no term of the placement controller would last long enough to
// finish a drain.
type recoveryPeriod struct{ duration, endsAt time.Duration }

func (p *recoveryPeriod) recordStall(now time.Duration) {
	switch {
	case p.duration == 0 || now > p.endsAt+maxRecoveryPeriod/2:
		p.duration = minRecoveryPeriod
	case now >= p.endsAt:
		p.duration = min(2*p.duration, maxRecoveryPeriod)
	}
	p.endsAt = now + p.duration
}
