package frontend

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxClientTimeLead is how far a client, which is not trusted, can move the commit clock past its base.
const maxClientTimeLead = 10 * time.Second

// observeClientTime raises the commit clock to a request's clientTime (H3). The clock then reaches every
// leader together with the request. A correct client is refused only until this server hears that time.
func (h *Frontend) observeClientTime(clientTime committime.Time) *wire.Failure {
	clock := &h.process.CommitClock
	limit := max(clock.GetHighestTime(), committime.Add(committime.FromMicroseconds(h.process.GetCommitClockBase()), maxClientTimeLead))
	if clientTime > limit {
		return wire.NewFailure(wire.Code_CODE_RETRY, "the client has seen the commit time %d, and server %d accepts at most %d",
			clientTime, h.process.Server, limit)
	}
	clock.ObserveCommit(clientTime)
	return nil
}
