package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A Prepare that has read the prepared write of an undecided vote gets a dependent vote at once, so
// that the votes on a hot object replicate in parallel. spec/dependency checks these rules:
//
//   - A dependent vote is reported to nobody, and is not committed, until its dependencies have
//     committed. Until then it is like a Prepare that waits.
//   - The abort of a dependent vote precedes the abort of its dependency in the log. So in any
//     prefix of the log, a dependency that is no longer undecided has committed.
const (
	// maxDeferredDecisionRequests bounds the decision requests that wait for one vote's dependencies. Their senders
	// repeat them.
	maxDeferredDecisionRequests = 16
)

var dependencyAborted = &wire.Failure{Code: wire.Code_CODE_STALE, Message: "the transaction read a prepared value that was not committed"}

// dependencyState is the part of a vote that orders it after other votes.
type dependencyState struct {
	undecidedDependencyCount int
	dependents               []*vote // by ascending index
	deferredDecisionRequests []pendingDecisionRequest
	// isUnreported is set while no leader can have reported the vote as prepared.
	isUnreported bool
	// abortReason is sent to the coordinator, which has had no reply, once the vote's abort is chosen.
	abortReason *wire.Failure
}

// collectDependencies returns the votes whose commit the vote of h has to wait for. A vote that
// is its own decision needs no mention, because it commits before any later entry is chosen; the
// merger inherits its clock here.
func (p *preparer) collectDependencies(h *lockOwner, reads []*object) (dependencies []*vote) {
	for _, o := range reads {
		switch dependency := o.FindDependency(h); {
		case dependency == nil, slices.Contains(dependencies, dependency.Data.vote):
		case dependency.Data.vote.Decided:
			p.executor.merger.Inherit(dependency.Data.vote.Clock, p.executor.watermarks)
		default:
			dependencies = append(dependencies, dependency.Data.vote)
		}
	}
	if len(dependencies) > 0 {
		p.executor.Process.Counters.DependentVotes++
		p.scheduleTicks()
	}
	return dependencies
}

// linkDependencies follows openVote. Dependencies that are not among undecided have committed.
func (v *vote) linkDependencies(undecided []*vote) {
	for _, index := range v.Dependencies {
		for _, dependency := range undecided {
			if dependency.index == index {
				dependency.dependents = append(dependency.dependents, v)
				dependency.lockOwner.Data.isContended = true
				v.undecidedDependencyCount++
				break
			}
		}
	}
}

// releaseDependents follows the commit entry of v.
func (d *decider) releaseDependents(v *vote, clock []byte, commitTime committime.Time) {
	for _, dependent := range v.dependents {
		if dependent.isDecideLogged {
			continue
		}
		dependent.Time = max(dependent.Time, committime.IncrementDepth(commitTime)) // a vote follows its dependency in the commit order (H2)
		d.executor.merger.Inherit(dependent.inheritedClock, d.executor.watermarks)
		d.executor.merger.Inherit(clock, d.executor.watermarks)
		dependent.inheritedClock = d.executor.merger.Finish()
		if dependent.undecidedDependencyCount--; dependent.undecidedDependencyCount > 0 {
			continue
		}
		if dependent.isUnreported && dependent.index <= d.replica.GetAppliedIndex() {
			d.log.sendVote(dependent)
		}
		d.handleDeferredDecisionRequests(dependent)
	}
	v.dependents = nil
}

// logAbort aborts v, which is undecided, after the votes that depend on it. A Decide is a fact, so
// it releases the locks at once. Any other abort keeps them until it is chosen (S4).
func (d *decider) logAbort(v *vote, isDecide bool) {
	for _, dependent := range v.dependents {
		if !dependent.isDecideLogged {
			d.executor.Process.Counters.DependentAborts++
			dependent.abortReason = dependencyAborted
			d.logAbort(dependent, isDecide)
			d.replica.Expedite()
		}
	}
	v.dependents = nil
	v.lockOwner.IsAborting = true
	d.log.logDecision(v, abortEntry, &wire.Decision{})
	if isDecide {
		d.log.releaseLocks(v)
	}
	d.handleDeferredDecisionRequests(v)
}

// deferDecisionRequest reports whether a decision request about v has to wait for v's dependencies.
func (d *decider) deferDecisionRequest(from uint32, decisionRequest *wire.DecisionRequest, v *vote) bool {
	if v.undecidedDependencyCount == 0 || v.isDecideLogged {
		return false
	}
	isRevoke := decisionRequest.Kind == wire.DecisionRequestKind_DECISION_REQUEST_KIND_REVOKE && !v.isSealLogged
	switch {
	case decisionRequest.Run == v.Run && (isRevoke || decisionRequest.Kind == wire.DecisionRequestKind_DECISION_REQUEST_KIND_ABORT):
		return false
	case decisionRequest.Kind == wire.DecisionRequestKind_DECISION_REQUEST_KIND_PROBE && v.isUnreported:
		// As for a Prepare that waits: a pending dependency must not keep v's other shards locked.
		d.executor.Process.Counters.ProbeAborts++
		v.abortReason = alreadyDecided
		d.logAbort(v, false)
		return false
	case len(v.deferredDecisionRequests) < maxDeferredDecisionRequests:
		v.deferredDecisionRequests = append(v.deferredDecisionRequests, pendingDecisionRequest{from, decisionRequest.CloneVT()})
	}
	return true
}

func (d *decider) handleDeferredDecisionRequests(v *vote) {
	decisionRequests := v.deferredDecisionRequests
	v.deferredDecisionRequests = nil
	for _, deferred := range decisionRequests {
		d.handleDecisionRequest(deferred.from, deferred.decisionRequest)
	}
}
