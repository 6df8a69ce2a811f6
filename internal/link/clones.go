package link

import (
	"slices"
	"time"
)

// A clone is told to stop only if the other process was heard within cloneOverlapTimeout.
const cloneOverlapTimeout = time.Second

// incarnationRecord is what a link knows of one process that has run as its server.
type incarnationRecord struct {
	incarnation uint64
	sequence    uint64 // the last batch received
	firstRound  uint64 // this server's next flush when it first heard the process
	echoedRound uint64
	heardAt     time.Duration
}

// overlaps reports whether each process has answered a batch that was sent after the other had been
// heard. Late batches of a dead process cannot prove that.
func (r *incarnationRecord) overlaps(other *incarnationRecord) bool {
	return r.echoedRound >= other.firstRound && other.echoedRound >= r.firstRound
}

// switchIncarnation makes l a link to another process. If that one and the previous one run at the
// same time, they would keep taking each other's connections, so the one with the higher incarnation
// is told to stop. Every server picks the same one.
func (t *Table) switchIncarnation(l *link, incarnation uint64) {
	previous := &l.incarnations[0]
	previous.sequence, previous.echoedRound, previous.heardAt = l.receivedSequence, max(previous.echoedRound, l.echoedRound), l.heardAt
	next, index := incarnationRecord{incarnation: incarnation, firstRound: t.round}, len(l.incarnations)-1
	if found := slices.IndexFunc(l.incarnations[:], func(r incarnationRecord) bool { return r.incarnation == incarnation }); found >= 0 {
		next, index = l.incarnations[found], found
	}
	if previous.overlaps(&next) && t.process.Now-previous.heardAt < cloneOverlapTimeout {
		t.openBatch(l).CloneToStop = max(previous.incarnation, incarnation)
	}
	copy(l.incarnations[1:index+1], l.incarnations[:index])
	l.incarnations[0] = next
	l.incarnation, l.receivedSequence, l.receivedRound, l.echoedRound = incarnation, next.sequence, 0, 0
}
