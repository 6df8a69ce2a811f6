package shard

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// A Prepare that has read the prepared write of an undecided vote gets a dependent vote at once, so
// that the votes on a hot object replicate in parallel. spec/dependency checks these rules:
//
//   - A dependent vote is reported to nobody, and is not committed, until its dependencies have
//     committed. Until then it is like a Prepare that waits.
//   - The abort of a dependent vote precedes the abort of its dependency in the log. So in any
//     prefix of the log, a dependency that is no longer undecided has committed.
const (
	// maxDependencyDepth bounds the votes that one abort can take with it along one object.
	maxDependencyDepth = 8
	// maxDeferredInquiries bounds the inquiries that wait for one vote's dependencies. Their senders
	// repeat them.
	maxDeferredInquiries = 16
)

var dependencyAborted = &wire.Failure{Code: wire.Code_CODE_STALE, Message: "the transaction read a prepared value that was not committed"}

// dependencyState is the part of a vote that orders it after other votes.
type dependencyState struct {
	undecidedDependencyCount int
	dependents               []*vote // by ascending index
	deferredInquiries        []pendingInquiry
	// isUnreported is set while no leader can have reported the vote as prepared.
	isUnreported bool
	// abortReason is sent to the coordinator, which has had no reply, once the vote's abort is chosen.
	abortReason *wire.Failure
}

// canDepend reports whether evaluating part needs only the versions of bodies, not their content,
// their existence or counters.
func canDepend(part *wire.Part) bool {
	return len(part.Adds) == 0 && len(part.Ranges) == 0 && !slices.ContainsFunc(part.Writes, func(write *wire.Write) bool {
		return write.Delete || write.ClearCounters || len(write.RefEdits) > 0
	})
}

// findDependency returns the last undecided writer of o if part has read its write and may be voted
// on before its decision. Every earlier vote that conflicts with part on o precedes that writer.
func findDependency(part *wire.Part, o *object) *vote {
	writer, writerCount := o.findLastWriter()
	if writer == nil || writer.isAbortLogged || writerCount >= maxDependencyDepth || !hasReadVersion(part, o.key, writer.index) ||
		!canDepend(part) || !canDepend(writer.Part) {
		return nil
	}
	return writer
}

// collectDependencies returns the votes whose commit a vote on part has to wait for. A vote that
// is its own decision needs no mention, because it commits before any later entry is chosen; the
// merger inherits its clock here.
func (l *leader) collectDependencies(part *wire.Part, reads []*object) (dependencies []*vote) {
	for _, o := range reads {
		switch dependency := findDependency(part, o); {
		case dependency == nil, slices.Contains(dependencies, dependency):
		case dependency.Decided:
			l.lane.merger.Inherit(dependency.Clock, l.lane.watermarks)
		default:
			dependencies = append(dependencies, dependency)
		}
	}
	if len(dependencies) > 0 {
		l.lane.Process.Counters.DependentVotes++
		l.scheduleTicks()
	}
	return dependencies
}

// linkDependencies follows openVote. Dependencies that are not among undecided have committed.
func (v *vote) linkDependencies(undecided []*vote) {
	for _, index := range v.Dependencies {
		for _, dependency := range undecided {
			if dependency.index == index {
				dependency.dependents = append(dependency.dependents, v)
				dependency.holder.isContended = true
				v.undecidedDependencyCount++
				break
			}
		}
	}
}

// releaseDependents follows the commit entry of v.
func (l *leader) releaseDependents(v *vote, clock []byte) {
	for _, dependent := range v.dependents {
		if dependent.isDecideLogged {
			continue
		}
		l.lane.merger.Inherit(dependent.inheritedClock, l.lane.watermarks)
		l.lane.merger.Inherit(clock, l.lane.watermarks)
		dependent.inheritedClock = l.lane.merger.Finish()
		if dependent.undecidedDependencyCount--; dependent.undecidedDependencyCount > 0 {
			continue
		}
		if dependent.isUnreported && dependent.index <= l.replica.GetAppliedIndex() {
			l.sendVote(dependent)
		}
		l.handleDeferredInquiries(dependent)
	}
	v.dependents = nil
}

// logAbort aborts v, which is undecided, after the votes that depend on it. A Decide is a fact, so
// it releases the locks at once. Any other abort keeps them until it is chosen (S4).
func (l *leader) logAbort(v *vote, isDecide bool) {
	for _, dependent := range v.dependents {
		if !dependent.isDecideLogged {
			l.lane.Process.Counters.DependentAborts++
			dependent.abortReason = dependencyAborted
			l.logAbort(dependent, isDecide)
			l.replica.Expedite()
		}
	}
	v.dependents, v.isAbortLogged = nil, true
	l.logDecision(v, abortEntry, &wire.Decision{})
	if isDecide {
		l.releaseLocks(v)
	}
	l.handleDeferredInquiries(v)
}

// deferInquiry reports whether an inquiry about v has to wait for v's dependencies.
func (l *leader) deferInquiry(from uint32, inquiry *wire.Inquiry, v *vote) bool {
	if v.undecidedDependencyCount == 0 || v.isDecideLogged {
		return false
	}
	isRevoke := inquiry.Kind == wire.InquiryKind_INQUIRY_KIND_REVOKE && !v.isSealLogged
	switch {
	case inquiry.Run == v.Run && (isRevoke || inquiry.Kind == wire.InquiryKind_INQUIRY_KIND_ABORT):
		return false
	case inquiry.Kind == wire.InquiryKind_INQUIRY_KIND_PROBE && v.isUnreported:
		// As for a Prepare that waits: a pending dependency must not keep v's other shards locked.
		l.lane.Process.Counters.ProbeAborts++
		v.abortReason = alreadyDecided
		l.logAbort(v, false)
		return false
	case len(v.deferredInquiries) < maxDeferredInquiries:
		v.deferredInquiries = append(v.deferredInquiries, pendingInquiry{from, inquiry.CloneVT()})
	}
	return true
}

func (l *leader) handleDeferredInquiries(v *vote) {
	inquiries := v.deferredInquiries
	v.deferredInquiries = nil
	for _, deferred := range inquiries {
		l.handleInquiry(deferred.from, deferred.inquiry)
	}
}
