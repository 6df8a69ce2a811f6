package frontend

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// forwardTable has the commits that another server coordinates, the calls that it runs, and the steps of snapshots.
type forwardTable struct {
	process *nodestate.State
	links   *link.Table

	byID           map[uint64]*forward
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
func (ft *forwardTable) startForward(server uint32, maxTimeoutExtension time.Duration, reply func(*wire.Response)) uint64 {
	f := &forward{id: ft.process.DrawID(), server: server, deadline: ft.process.Now + timeouts.Backstop + maxTimeoutExtension, reply: reply}
	ft.byID[f.id] = f
	ft.activeForwards = append(ft.activeForwards, f)
	return f.id
}

func (ft *forwardTable) handleForwardedResponses(batch *wire.PeerBatch) {
	for _, response := range batch.ForwardedResponses {
		if f := ft.byID[response.Id]; f != nil {
			ft.finishForward(f, response)
		}
	}
}

func (ft *forwardTable) finishForward(f *forward, response *wire.Response) {
	reply := f.reply
	f.reply = nil
	delete(ft.byID, f.id)
	reply(response)
}

// abandonForwards tells the clients to resolve their attempts. An attempt is never sent twice (S3).
func (ft *forwardTable) abandonForwards(isLost func(*forward) bool) {
	ft.activeForwards = slices.DeleteFunc(ft.activeForwards, func(f *forward) bool {
		if f.reply != nil && isLost(f) {
			ft.finishForward(f, &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_IN_DOUBT, "the coordinator, server %d, did not answer", f.server)})
		} else if f.reply != nil {
			ft.links.ExpectReply(f.server)
		}
		return f.reply == nil
	})
}
