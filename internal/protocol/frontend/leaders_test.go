package frontend

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// silentLeaders is a link.LocalLeaders that answers nothing.
type silentLeaders struct{}

func (silentLeaders) QueuePrepare(*wire.Prepare)           {}
func (silentLeaders) QueueShardRequest(*wire.ShardRequest) {}
func (silentLeaders) ReserveMessage(_ uint32, _ wire.MessageKind, size int) []byte {
	return make([]byte, size)
}

func (h *Frontend) getOldestCall() *call { return h.calls.Get(h.activeCalls[0], h.activeCalls[0]) }
