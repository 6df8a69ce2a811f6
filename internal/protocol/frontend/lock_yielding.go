package frontend

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// After maxYieldTime a request waits in the order of age, so that it cannot starve.
const maxYieldTime = 2 * time.Second

// isSlow reports whether the function of r spends its time on something else than many objects.
func (r *lockRequest) isSlow() bool {
	return time.Duration(r.RunUs)*time.Microsecond > maxMemberRunTime && r.itemCount <= maxMemberItems
}

// mayYield reports whether a lock for r should restart instead of waiting behind a slow one. That is too expensive for
// a request with many items.
func (r *lockRequest) mayYield(now time.Duration) bool {
	return r.itemCount <= maxMemberItems && now-r.arrivedAt < maxYieldTime
}

// chooseLockPriority makes a slow request younger than all that have arrived during an earlier slow lock.
func (h *Frontend) chooseLockPriority(oldest *lockRequest) uint64 {
	if oldest.isSlow() && oldest.mayYield(h.process.Now) {
		return h.process.GetClusterTime()
	}
	return oldest.Priority
}

// setYielding completes part, which belongs to a lock whose oldest request is r.
func (r *lockRequest) setYielding(part *wire.ShardLock, now time.Duration) {
	part.IsSlow = r.isSlow()
	part.MayYield = (part.IsSlow || part.HasOtherLocks) && r.mayYield(now)
}
