package frontend

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// After maxYieldTime a request waits in the order of age, so that it cannot starve. A slow one does after
// maxYieldRunTimes times its run time, if that is shorter.
const (
	maxYieldTime     = 2 * time.Second
	maxYieldRunTimes = 10
)

// isSlow reports whether the function of r spends its time on something else than many objects.
func (r *lockRequest) isSlow() bool {
	return r.getRunTime() > maxMemberRunTime && r.itemCount <= maxMemberItems
}

// mayYield reports whether a lock for r should restart instead of waiting behind a slow one. That is too expensive for
// a request with many items.
func (r *lockRequest) mayYield(now time.Duration) bool {
	yieldTime := maxYieldTime
	if r.isSlow() {
		yieldTime = min(yieldTime, maxYieldRunTimes*r.getRunTime())
	}
	return r.itemCount <= maxMemberItems && now-r.arrivedAt < yieldTime
}

// chooseLockPriority makes a slow request, or that of a slow client, younger than all that have arrived before it: its
// own slowness has made it old. A restart keeps that priority, as wait-die requires.
func (ls *lockService) chooseLockPriority(oldest *lockRequest) uint64 {
	if oldest.postponement > 0 || oldest.isSlow() && oldest.mayYield(ls.process.Now) {
		return ls.process.GetClusterTime() + uint64((oldest.arrivedAt + oldest.postponement - ls.process.Now).Microseconds())
	}
	return oldest.Priority
}

// setYielding completes part, which belongs to a lock whose oldest request is r.
func (r *lockRequest) setYielding(part *wire.ShardLock, now time.Duration) {
	part.IsSlow = r.isSlow()
	part.MayYield = (part.IsSlow || part.HasOtherLocks) && r.mayYield(now)
}
