package frontend

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// forwardTable has the commits that another server coordinates, the calls that it runs, and the steps of snapshots.
type forwardTable struct {
	forwards       map[uint64]*forward
	activeForwards []*forward // may include finished ones
}

type forward struct {
	id       uint64
	server   uint32
	deadline time.Duration
	reply    func(*wire.Response) // nil once finished
}

// startForward returns the ID of a request to server, whose response goes to reply. That server may extend its
// timeouts by maxTimeoutExtension.
func (h *Frontend) startForward(server uint32, maxTimeoutExtension time.Duration, reply func(*wire.Response)) uint64 {
	f := &forward{id: h.process.DrawID(), server: server, deadline: h.process.Now + timeouts.Backstop + maxTimeoutExtension, reply: reply}
	h.forwards[f.id] = f
	h.activeForwards = append(h.activeForwards, f)
	return f.id
}

func (h *Frontend) handleForwardedResponses(batch *wire.PeerBatch) {
	for _, response := range batch.ForwardedResponses {
		if f := h.forwards[response.Id]; f != nil {
			h.finishForward(f, response)
		}
	}
}

func (h *Frontend) finishForward(f *forward, response *wire.Response) {
	reply := f.reply
	f.reply = nil
	delete(h.forwards, f.id)
	reply(response)
}

// abandonForwards tells the clients to resolve their attempts. An attempt is never sent twice (S3).
func (h *Frontend) abandonForwards(isLost func(*forward) bool) {
	h.activeForwards = slices.DeleteFunc(h.activeForwards, func(f *forward) bool {
		if f.reply != nil && isLost(f) {
			h.finishForward(f, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_IN_DOUBT, "the coordinator, server %d, did not answer", f.server)})
		} else if f.reply != nil {
			h.links.ExpectReply(f.server)
		}
		return f.reply == nil
	})
}
