package link

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ReplicationDeferralTimeout is for the Accept and Accepted messages that no client waits for.
const ReplicationDeferralTimeout = 2 * TickInterval

// isDeferredField is the encoding of Accept.is_deferred.
var isDeferredField = wire.Encode(&wire.Accept{IsDeferred: true})

// SendDeferredAccept sends an encoded Accept with the link's next batch, and sets its IsDeferred.
func (t *Table) SendDeferredAccept(server uint32, encoded []byte) {
	message := t.sendDeferred(server, ReplicationDeferralTimeout).ReserveMessage(wire.KindAccept, len(encoded)+len(isDeferredField))
	copy(message[copy(message, encoded):], isDeferredField)
}

// SendDeferredAccepted sends phase 2b with the link's next batch.
func (t *Table) SendDeferredAccepted(server uint32, m *wire.Accepted) {
	wire.MustEncode(m.MarshalToSizedBufferVT(t.sendDeferred(server, ReplicationDeferralTimeout).ReserveMessage(wire.KindAccepted, m.SizeVT())))
}

// EstimateAcceptLatency returns the time from sending an Accept to server until its reply, according to the pings.
func (t *Table) EstimateAcceptLatency(server uint32) time.Duration {
	l := t.get(server)
	return l.roundTrip + l.syncLatency
}
