package frontend

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// requestPreviousValues marks the writes of commit whose changes keep the body that they replace (H7). The leader adds that body
// to its vote. The target of a move does not have it, but the source validates the copy that the move has read.
func requestPreviousValues(retention *wire.ChangeRetention, commit *wire.Commit) {
	if len(retention.GetPreviousPrefixes()) == 0 || retention.ExcludesCommit(commit) {
		return
	}
	for _, part := range commit.Parts {
		for _, write := range part.Writes {
			switch moved := write.Indexing.GetPrevious(); {
			case !retention.KeepsPrevious(write.Key):
			case write.Relocation == nil:
				write.Previous = new(wire.PreviousBody)
			case moved != nil:
				write.Previous = &wire.PreviousBody{Exists: !moved.IsAbsent, Content: moved.Middle}
			}
		}
	}
}
