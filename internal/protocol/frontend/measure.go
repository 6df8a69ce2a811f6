package frontend

import (
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
)

// needsMeasurement reports whether the stored bytes that commit rewrites could exceed their limit although
// each leader's part is within it.
func (cs *commitService) needsMeasurement(commit *wire.Commit) bool {
	maxBytes := 0
	for _, part := range commit.Parts {
		maxBytes += len(part.Adds) * keyspace.MaxCounterSetBytes
		for _, write := range part.Writes {
			if write.LogsReplacedBody() {
				maxBytes += keyspace.MaxObjectBytes
			}
		}
	}
	return maxBytes > keyspace.MaxRewrittenBytes && len(commit.Parts) > 1
}

// measureAndCommit asks the leaders how many stored bytes commit rewrites, and refuses or starts it.
func (cs *commitService) measureAndCommit(op *operation, commit *wire.Commit, plan relocation.Result) {
	calls := make([]call, len(commit.Parts))
	for i, part := range commit.Parts {
		var edits []*wire.Write
		for _, write := range part.Writes {
			if write.LogsReplacedBody() {
				edits = append(edits, &wire.Write{Key: write.Key, RefEdits: write.RefEdits, Previous: write.Previous})
			}
		}
		calls[i].request.Shard, calls[i].request.Measure = part.Shard, &wire.Part{Writes: edits, Adds: part.Adds}
	}
	cs.calls.startCalls(op.session, calls, false, func(response *wire.Response) {
		var byteCount uint64
		for i, part := range commit.Parts {
			part.MeasuredBytes = &calls[i].measuredBytes
			byteCount += calls[i].measuredBytes
		}
		switch {
		case response.Failure != nil:
			op.finish(response)
		case byteCount > keyspace.MaxRewrittenBytes:
			op.finish(&wire.Response{Failure: wire.NewRewriteFailure(byteCount)})
		default:
			cs.indexAndCommit(op, commit, plan)
		}
	})
}
