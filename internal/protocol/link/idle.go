package link

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

// needsIdlePing lets one end of a link do most of the pinging, because the other end hears those pings. That end
// still sends its clock and health score every accrual.DelayMemory.
func (d *detector) needsIdlePing(now time.Duration) bool {
	return now-d.heardAt >= timeouts.Stall/2 || now-d.pingedAt >= accrual.DelayMemory
}

// PlanTick returns the time until which Tick need not be called, or 0 if it is due every TickInterval. The latter
// holds unless isIdle, and also while a ping is unanswered or a server is suspected.
func (t *Table) PlanTick(isIdle bool) (skipsUntil time.Duration) {
	needsTicks := func(l *link) bool {
		return (l.accrual.HasProbe() || l.isSuspected()) && t.process.Layout.FindServer(l.server) != nil
	}
	t.isIdle = isIdle
	if isIdle && !slices.ContainsFunc(t.active, needsTicks) {
		skipsUntil = t.lastTick + timeouts.Stall
	}
	t.monitor.RescheduleTick(t.process.Now, max(skipsUntil, t.lastTick+TickInterval))
	return skipsUntil
}
