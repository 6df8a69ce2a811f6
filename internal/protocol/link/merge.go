package link

import (
	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// UpdateCopy makes t, which has nothing to send, a copy of the health of original's links. An executor
// collects its messages in such a copy while it runs in parallel with others.
func (t *Table) UpdateCopy(original *Table) {
	t.round, t.isDegraded = original.round, original.isDegraded
	for _, source := range original.links {
		l := t.get(source.server)
		l.incarnation, l.echoedRound, l.detector = source.incarnation, source.echoedRound, source.detector
		l.syncedTimeLimit = source.syncedTimeLimit
	}
}

// Merge moves the messages of a copy behind those of t.
func (t *Table) Merge(copied *Table) {
	for _, source := range copied.links {
		if !source.isUnflushed && source.deferredUntil == 0 {
			continue
		}
		l := t.get(source.server)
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
	copied.unflushed = copied.unflushed[:0]
}

func mergeBatch(target, source *wire.PeerBatch) {
	messages := source.Messages
	target.Messages, target.Ping = append(target.Messages, messages...), target.Ping || source.Ping
	if source.Messages, source.Ping = nil, false; source.SizeVT() > 0 {
		proto.Merge(target, source)
	}
	source.Messages = messages
}
