package node

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A leader gets each Prepare and ShardRequest as structs in the memory of its executor's inbox. This server's own are
// copied there, and another server's are decoded there by the executor. Their strings and bytes are never reused.

// localLeaders implements link.LocalLeaders.
type localLeaders Node

func (n *localLeaders) QueuePrepare(prepare *wire.Prepare) {
	in, list := (*Node)(n).queueForExecutor(n.process.Server, prepare.Part.Shard, wire.KindPrepare)
	in.prepare = list.messages.CopyPrepare(prepare)
}

func (n *localLeaders) QueueShardRequest(request *wire.ShardRequest) {
	in, list := (*Node)(n).queueForExecutor(n.process.Server, request.Shard, wire.KindShardRequest)
	in.request = list.messages.CopyShardRequest(request)
}

func (n *localLeaders) ReserveMessage(shard uint32, kind wire.MessageKind, size int) []byte {
	in, list := (*Node)(n).queueForExecutor(n.process.Server, shard, kind)
	in.encoded = list.memory.Allocate(size)
	return in.encoded
}

// hasExecutorInputs reports whether an input waits for an executor that could handle it now.
func (n *Node) hasExecutorInputs() bool {
	for index := 0; !n.executors.IsForked() && index < len(n.executorInboxes); index++ {
		if len(n.executorInboxes[index].queued.inputs) > 0 {
			return true
		}
	}
	return false
}

// decodeRequest decodes in, an input of l, if it is another server's Prepare or ShardRequest.
func (l *inputList) decodeRequest(in *input) (err error) {
	switch {
	case in.kind == wire.KindPrepare && in.prepare == nil:
		if in.prepare, err = l.messages.DecodePrepare(in.encoded); err == nil && in.prepare.Part == nil {
			err = errors.New("a Prepare has no part")
		}
	case in.kind == wire.KindShardRequest && in.request == nil:
		in.request, err = l.messages.DecodeShardRequest(in.encoded)
	}
	return err
}
