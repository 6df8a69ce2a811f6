package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/protocol/health"
)

// A process counts as disconnected once it has received nothing on a working link for this long.
const disconnectionTimeout = 3 * time.Second

// connectedPeriod is the span of cluster time, in microseconds, in which this process has had a working link.
type connectedPeriod struct{ start, end uint64 }

func (p *connectedPeriod) includes(clusterTime uint64) bool { return clusterTime < p.end }

// recordContact follows each batch that has arrived on a working link.
func (p *connectedPeriod) recordContact(clusterTime uint64) {
	if !p.includes(clusterTime) {
		p.start = clusterTime
	}
	p.end = clusterTime + uint64(disconnectionTimeout.Microseconds())
}

// getStartMs returns the value of PeerBatch.ConnectedSinceMs.
func (p *connectedPeriod) getStartMs(clusterTime uint64) uint64 {
	if !p.includes(clusterTime) {
		return 0
	}
	return p.start/1000 + 1
}

// incarnationRecord is what a link knows of one process that has run as its server.
type incarnationRecord struct {
	incarnation      uint64
	sequence         uint64 // the last batch received
	firstRound       uint64 // this server's next flush when it first heard the process
	resumedRound     uint64 // the same, when it heard the process again after timeouts.Settling
	echoedRound      uint64
	heardAt          time.Duration
	connectedSinceMs uint64
}

// overlaps reports whether each process has answered a batch that was sent after the other had been
// heard, and after its own last silence. Late batches of a dead process cannot prove that.
func (r *incarnationRecord) overlaps(other *incarnationRecord) bool {
	return r.echoedRound >= max(other.firstRound, r.resumedRound) &&
		other.echoedRound >= max(r.firstRound, other.resumedRound)
}

// chooseCloneToStop returns the incarnation of the process that connected later. That is a new copy of the
// data directory, or an original that returns after it was replaced. Each process reports the same time to
// all servers, so they all choose the same one.
func (t *Table) chooseCloneToStop(first, second *incarnationRecord) uint64 {
	order := cmp.Compare(cmp.Or(first.connectedSinceMs, math.MaxUint64), cmp.Or(second.connectedSinceMs, math.MaxUint64))
	if cmp.Or(order, cmp.Compare(first.incarnation, second.incarnation)) > 0 {
		return first.incarnation
	}
	return second.incarnation
}

// switchIncarnation makes l a link to another process. If that one and the previous one run at the
// same time, they would keep taking each other's connections, so one is told to stop.
func (t *Table) switchIncarnation(l *link, incarnation uint64) {
	previous := &l.incarnations[0]
	previous.sequence, previous.echoedRound, previous.heardAt = l.receivedSequence, max(previous.echoedRound, l.echoedRound), l.heardAt
	next, index := incarnationRecord{incarnation: incarnation, firstRound: t.round}, len(l.incarnations)-1
	if found := slices.IndexFunc(l.incarnations[:], func(r incarnationRecord) bool { return r.incarnation == incarnation }); found >= 0 {
		next, index = l.incarnations[found], found
		if t.process.Now-next.heardAt >= timeouts.Settling { // it may have stopped since an earlier overlap
			next.resumedRound = t.round
		}
	}
	if previous.overlaps(&next) && t.process.Now-previous.heardAt < timeouts.Settling {
		t.openBatch(l).CloneToStop = t.chooseCloneToStop(previous, &next)
	}
	copy(l.incarnations[1:index+1], l.incarnations[:index])
	l.incarnations[0] = next
	l.incarnation, l.receivedSequence, l.receivedRound, l.echoedRound = incarnation, next.sequence, 0, 0
	l.receivedEpoch, l.probation, l.contact, l.minRoundTrip = 0, health.Probation{}, contactPeriod{}, 0
}
