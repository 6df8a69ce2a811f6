package wire

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

const pausedMessage = "the cluster accepts no writes during a switch to its standby; if the promote command was interrupted, run it again"

// IsStandby reports whether the cluster follows a primary.
func (l *Layout) IsStandby() bool { return l.GetClusterRole().GetPairing() != nil }

// IsFenced reports whether the cluster was a primary, and another has been promoted in its place.
func (l *Layout) IsFenced() bool {
	return l.GetFence().GetTerm() > l.GetClusterRole().GetTerm() && !l.IsStandby()
}

// IsFrozen reports whether the cluster's replicated objects cannot change, even in a maintenance session (R1).
func (l *Layout) IsFrozen() bool { return l.GetClusterRole().GetIsPaused() || l.IsFenced() }

// RefusesApplications reports whether the cluster serves only maintenance sessions and administrative requests.
func (l *Layout) RefusesApplications() bool { return l.IsRestoring() || l.IsStandby() || l.IsFenced() }

// RefusesWrites reports whether the cluster refuses the commits of applications.
func (l *Layout) RefusesWrites() bool { return l.RefusesApplications() || l.IsFrozen() }

// DescribeRefusal returns why RefusesWrites is true, or "".
func (l *Layout) DescribeRefusal() string {
	switch {
	case l.IsRestoring():
		return UnfinishedRestoreMessage
	case l.IsStandby():
		return fmt.Sprintf("the cluster is a standby of cluster %016x, and serves no application until %s", l.ClusterRole.Pairing.Primary.GetId(),
			cmdline.FormatInline("cluster promote"))
	case l.IsFenced():
		return fmt.Sprintf("the cluster is fenced, because cluster %016x has been promoted in its place", l.Fence.Id)
	case l.IsFrozen():
		return pausedMessage
	}
	return ""
}

// ChangesReplicatedKey reports whether p changes an object for which keyspace.IsReplicatedKey holds.
func (p *Part) ChangesReplicatedKey() bool {
	return len(p.Adds) > 0 || slices.ContainsFunc(p.Writes, func(write *Write) bool { return keyspace.IsReplicatedKey(write.Key) })
}

// NewDefaultRetention returns the limits that apply unless an operator chooses others.
func NewDefaultRetention() *ChangeRetention {
	return &ChangeRetention{MaxAgeMs: uint64(DefaultRetentionAge.Milliseconds()), MaxBytes: DefaultRetentionBytes}
}

// StandbyLagGauge is the gauge of NodeStatus with the age of StandbyProgress.CurrentAtMs.
const StandbyLagGauge = "standby_lag_milliseconds"
