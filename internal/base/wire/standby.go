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

// SelectHigherFence returns the one with the higher term, or first. Either may be nil.
func SelectHigherFence(first, second *RemoteCluster) *RemoteCluster {
	if second.GetTerm() > first.GetTerm() {
		return second
	}
	return first
}

// DescribeAsRemote returns what another cluster stores about this one.
func (l *Layout) DescribeAsRemote() *RemoteCluster {
	remote := &RemoteCluster{Id: l.ClusterId, Term: l.ClusterRole.GetTerm(), FaultTolerance: l.FaultTolerance, AncestorIds: l.AncestorClusterIds}
	remote.Unfenced = l.ClusterRole.GetSuccession().ListUnfenced()
	for _, server := range l.Servers {
		if !l.IsForgotten(server.Id) {
			remote.Addresses = append(remote.Addresses, server.Address)
		}
	}
	return remote
}

// ListUnfenced returns copies of the former primaries that the cluster still has to fence, the last one first (R3). s may be nil.
func (s *Succession) ListUnfenced() (unfenced []*RemoteCluster) {
	clusters := s.GetEarlierUnfenced()
	if s.GetFormer() != nil && !s.IsFenced {
		clusters = slices.Concat([]*RemoteCluster{s.Former}, clusters)
	}
	for _, cluster := range clusters {
		cluster = cluster.CloneVT()
		cluster.Unfenced, unfenced = nil, append(unfenced, cluster)
	}
	return unfenced
}

// EndFencing removes the cluster with clusterID from ListUnfenced.
func (s *Succession) EndFencing(clusterID uint64) {
	s.IsFenced = s.IsFenced || s.Former.GetId() == clusterID
	s.EarlierUnfenced = slices.DeleteFunc(s.EarlierUnfenced, func(cluster *RemoteCluster) bool { return cluster.Id == clusterID })
}

// NewDefaultRetention returns the limits that apply unless an operator chooses others.
func NewDefaultRetention() *ChangeRetention {
	return &ChangeRetention{MaxAgeMs: uint64(DefaultRetentionAge.Milliseconds()), MaxBytes: DefaultRetentionBytes}
}

// StandbyLagGauge is the gauge of NodeStatus with the age of StandbyProgress.CurrentAtMs.
const StandbyLagGauge = "standby_lag_milliseconds"
