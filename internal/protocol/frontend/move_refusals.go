package frontend

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// refuseAfterValidation reports failure only if moveReads are current. Such a refusal is a read (S8), and the
// objects that a move has read may have come from a deposed leader.
func (cs *commitService) refuseAfterValidation(op *operation, moveReads []*wire.Part, failure *wire.Failure) {
	if len(moveReads) == 0 {
		op.finish(&wire.Response{Failure: failure})
		return
	}
	calls := make([]call, len(moveReads))
	for i, part := range moveReads {
		calls[i].request.Shard, calls[i].request.Validate = part.Shard, part
	}
	cs.calls.startCalls(op.session, calls, false, func(response *wire.Response) {
		if response.Failure == nil {
			response.Failure = failure
		}
		op.finish(response)
	})
}
