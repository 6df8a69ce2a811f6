package link

import (
	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// UpdateCopies makes each of copies, which have nothing to send, a copy of the health of t's links. An executor
// collects its messages in such a copy while it runs in parallel with others. Every call takes the same copies.
func (t *Table) UpdateCopies(copies []*Table) {
	for _, copied := range copies {
		copied.round, copied.isDegraded = t.round, t.isDegraded
		copied.copyLinks(t.active)
		copied.copyLinks(t.uncopied)
	}
	for _, l := range t.uncopied {
		l.isUncopied = false
	}
	t.uncopied = t.uncopied[:0]
}

func (t *Table) copyLinks(sources []*link) {
	for _, source := range sources {
		l := t.get(source.server)
		l.incarnation, l.echoedRound, l.detector = source.incarnation, source.echoedRound, source.detector
		l.syncedTimeLimit = source.syncedTimeLimit
	}
}

// Merge moves the messages of a copy behind those of t.
func (t *Table) Merge(copied *Table) {
	for _, source := range copied.active {
		l := t.activate(source.server)
		source.isActive = false
		if !source.isUnflushed && source.deferredUntil == 0 {
			continue
		}
		if source.isUnflushed {
			t.openBatch(l)
		}
		if source.expectingSince != 0 {
			l.expectReply(source.expectingSince)
		}
		l.causes |= source.causes
		l.limitDeferral(source.deferredUntil)
		mergeBatch(l.getOutgoing(), source.outgoing)
		source.clearOutgoing()
	}
	copied.active, copied.unflushed = copied.active[:0], copied.unflushed[:0]
}

func mergeBatch(target, source *wire.PeerBatch) {
	messages := source.Messages
	target.Messages, target.Ping = append(target.Messages, messages...), target.Ping || source.Ping
	if source.Messages, source.Ping = nil, false; source.SizeVT() > 0 {
		proto.Merge(target, source)
	}
	source.Messages = messages
}
