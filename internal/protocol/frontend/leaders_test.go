package frontend

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// silentLeaders is a link.LocalLeaders that answers nothing.
type silentLeaders struct{}

func (silentLeaders) QueuePrepare(*wire.Prepare)           {}
func (silentLeaders) QueueShardRequest(*wire.ShardRequest) {}
func (silentLeaders) ReserveMessage(_ uint32, _ wire.MessageKind, size int) []byte {
	return make([]byte, size)
}

func (ct *callTable) getOldestCall() *call { return ct.byID.Get(ct.activeCalls[0], ct.activeCalls[0]) }
