package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var changedAfterMarker = &wire.Failure{
	Code: wire.Code_CODE_STALE, Message: "an object may have changed since the view's read set was refreshed",
}

// recordEpoch sets epoch to the server's epoch, or to a later one.
func (n *Executor) recordEpoch(epoch *uint64) {
	if n.epochs.MarkPending(epoch) {
		n.RunExclusively(n.assignEpochs)
	}
}

// recordChangeEpoch follows a change of o that readers can see.
func (p *changePublisher) recordChangeEpoch(o *object) {
	p.executor.recordEpoch(p.executor.epochs.GetEpoch(o.KeyHash))
}

// checkMarker returns a failure if the validation r has a marker, unless this leader has served since then, and none
// of r's objects has changed (V4).
func (p *changePublisher) checkMarker(r *request) *wire.Failure {
	marker := r.message.UnchangedSince
	if marker == nil {
		return nil
	}
	epoch := marker.FindEpoch(p.executor.Process.Incarnation)
	hasChanged := func(o *object) bool { return *p.executor.epochs.GetEpoch(o.KeyHash) >= epoch }
	if p.startEpoch >= epoch || slices.ContainsFunc(r.lockOwner.Entries, hasChanged) {
		return changedAfterMarker
	}
	p.executor.Process.Counters.ViewExtensions++
	return nil
}
