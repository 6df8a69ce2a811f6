package sim

import (
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func (s *simulation) tracef(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// traceBatch leaves out the link header, and batches that have nothing else.
func (s *simulation) traceBatch(sender *process, to uint32, batch *wire.PeerBatch) {
	if s.trace == nil {
		return
	}
	body := &wire.PeerBatch{}
	data, _ := batch.MarshalVT() // encodeMessage reports the error
	s.decodeMessage(data, body)
	body.Incarnation, body.TargetIncarnation, body.Sequence, body.Round, body.EchoedRound = 0, 0, 0, 0, 0
	body.Ping, body.Time, body.LayoutDigest = false, 0, 0
	if body.SizeVT() > 0 {
		body.Messages = nil
		s.tracef("%v -> s%d %v %v", sender, to, decodeMessages(batch), body)
	}
}

func (s *simulation) traceMessage(c *connection, arrow string, m message) {
	if s.trace != nil {
		s.tracef("c%d %s %v %v", c.client.number, arrow, c.process, m)
	}
}
