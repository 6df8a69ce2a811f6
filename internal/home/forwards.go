package home

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// forwardTimeout is longer than a coordinator takes to answer an ordinary attempt.
const forwardTimeout = 5 * time.Second

// forwardTable has the commits that another server coordinates, and the steps of snapshots.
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

// startForward returns the ID of a request to server, whose response goes to reply.
func (h *Home) startForward(server uint32, reply func(*wire.Response)) uint64 {
	f := &forward{id: h.process.DrawID(), server: server, deadline: h.process.Now + forwardTimeout, reply: reply}
	h.forwards[f.id] = f
	h.activeForwards = append(h.activeForwards, f)
	return f.id
}

func (h *Home) handleForwardedResponses(batch *wire.PeerBatch) {
	for _, response := range batch.ForwardedResponses {
		if f := h.forwards[response.Id]; f != nil {
			h.finishForward(f, response)
		}
	}
}

func (h *Home) finishForward(f *forward, response *wire.Response) {
	reply := f.reply
	f.reply = nil
	delete(h.forwards, f.id)
	reply(response)
}

// abandonForwards tells the clients to resolve their attempts. An attempt is never sent twice (S3).
func (h *Home) abandonForwards(isLost func(*forward) bool) {
	h.activeForwards = slices.DeleteFunc(h.activeForwards, func(f *forward) bool {
		if f.reply != nil && isLost(f) {
			h.finishForward(f, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_IN_DOUBT, "the coordinator, server %d, did not answer", f.server)})
		} else if f.reply != nil {
			h.links.ExpectReply(f.server)
		}
		return f.reply == nil
	})
}
