package wire

import (
	"slices"
	"time"
)

// Terms and fences order the promotions of clusters that replace each other (R3).

// SelectHigherFence returns the one with the higher term, or first. Either may be nil.
func SelectHigherFence(first, second *RemoteCluster) *RemoteCluster {
	if second.GetTerm() > first.GetTerm() {
		return second
	}
	return first
}

// DescribeAsRemote returns what another cluster stores about this one.
func (l *Layout) DescribeAsRemote() *RemoteCluster {
	remote := &RemoteCluster{Id: l.ClusterId, Term: l.ClusterRole.GetTerm(), FaultTolerance: l.FaultTolerance}
	if !l.IsUnpromotedCopy() { // the standby of a drill must not take over the clients of the drill's source
		remote.AncestorIds = l.AncestorClusterIds
	}
	remote.Unfenced = l.ClusterRole.GetSuccession().ListUnfenced()
	for _, server := range l.Servers {
		if !l.IsForgotten(server.Id) {
			remote.Addresses = append(remote.Addresses, server.Address)
		}
	}
	return remote
}

// DescribeAsSource is DescribeAsRemote for a backup. A promoted restore also replaces the former primary, which may have been promoted
// again by then, and the source of a copy.
func (l *Layout) DescribeAsSource() *RemoteCluster {
	remote := l.DescribeAsRemote()
	if last := l.ClusterRole.GetSuccession(); last.GetIsFenced() && len(last.Former.GetAddresses()) > 0 {
		remote.Unfenced = append(remote.Unfenced, last.Former.cloneWithoutLists())
	}
	if source := l.Restore.GetSource(); source != nil {
		remote.Unfenced = slices.Concat(remote.Unfenced, []*RemoteCluster{source.cloneWithoutLists()}, source.Unfenced)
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
		unfenced = append(unfenced, cluster.cloneWithoutLists())
	}
	return unfenced
}

// EndFencing removes the cluster with clusterID from ListUnfenced, for the rest of the term.
func (s *Succession) EndFencing(clusterID uint64) {
	if s.Former.GetId() == clusterID {
		s.IsFenced = true
	} else if !slices.Contains(s.FencedIds, clusterID) {
		s.FencedIds = append(s.FencedIds, clusterID)
	}
	s.EarlierUnfenced = slices.DeleteFunc(s.EarlierUnfenced, func(cluster *RemoteCluster) bool { return cluster.Id == clusterID })
}

// AddUnfenced adds those of clusters to ListUnfenced that are new in this term, apart from that with ownID. It returns their IDs.
func (s *Succession) AddUnfenced(ownID uint64, clusters []*RemoteCluster) (addedIDs []uint64) {
	for _, cluster := range clusters {
		if !containsCluster(s.EarlierUnfenced, cluster.Id) && cluster.Id != ownID && cluster.Id != s.Former.GetId() && !slices.Contains(s.FencedIds, cluster.Id) {
			s.EarlierUnfenced, addedIDs = append(s.EarlierUnfenced, cluster.cloneWithoutLists()), append(addedIDs, cluster.Id)
		}
	}
	return addedIDs
}

// AddLater adds those of clusters to s.Later whose term is at least that of own. Their fences may be lower than one that it has already.
func (s *Succession) AddLater(own *RemoteCluster, clusters []*RemoteCluster) {
	for _, cluster := range clusters {
		if cluster.Term >= own.Term && cluster.Id != own.Id && !containsCluster(s.Later, cluster.Id) {
			s.Later = append(s.Later, cluster.cloneWithoutLists())
		}
	}
}

func containsCluster(clusters []*RemoteCluster, id uint64) bool {
	return slices.ContainsFunc(clusters, func(cluster *RemoteCluster) bool { return cluster.Id == id })
}

func (c *RemoteCluster) cloneWithoutLists() *RemoteCluster {
	clone := c.CloneVT()
	clone.Unfenced, clone.Superseded = nil, nil
	return clone
}

// MergeFence returns the higher of l.Fence and other. A fence that this supersedes stays listed in it, because its sender may
// have stopped sending it, and would then never learn of the higher term.
func (l *Layout) MergeFence(other *RemoteCluster) *RemoteCluster {
	higher := SelectHigherFence(l.Fence, other)
	if higher == l.Fence || l.Fence.GetTerm() <= l.ClusterRole.GetTerm() {
		return higher
	}
	merged := higher.CloneVT()
	for _, lower := range slices.Concat([]*RemoteCluster{l.Fence}, l.Fence.Superseded) {
		if lower.Id != merged.Id && !containsCluster(merged.Superseded, lower.Id) {
			merged.Superseded = append(merged.Superseded, lower.cloneWithoutLists())
		}
	}
	return merged
}

// ListSuccessors returns the clusters that have been promoted in place of this one since its own last promotion, as far as it knows.
func (l *Layout) ListSuccessors() (successors []*RemoteCluster) {
	if l.Fence.GetTerm() > l.ClusterRole.GetTerm() {
		successors = slices.Concat([]*RemoteCluster{l.Fence}, l.Fence.Superseded)
	}
	if primary := l.ClusterRole.GetPairing().GetPrimary(); slices.Contains(primary.GetAncestorIds(), l.ClusterId) {
		successors = append(successors, primary)
	}
	return append(successors, l.ClusterRole.GetSuccession().GetLater()...)
}

// ListRivals returns the other clusters that may serve this one's applications, as far as it knows. It may repeat one.
func (l *Layout) ListRivals() []*RemoteCluster {
	rivals := l.ClusterRole.GetSuccession().ListUnfenced()
	for _, successor := range l.ListSuccessors() {
		rivals = slices.Concat(rivals, []*RemoteCluster{successor}, successor.Unfenced)
	}
	return rivals
}

// ComputeNextTerm returns a term above formerTerm and above all that l has, and at least the Unix time of startedAt in milliseconds.
func (l *Layout) ComputeNextTerm(formerTerm uint64, startedAt time.Time) uint64 {
	knownTerm := max(l.ClusterRole.GetTerm(), l.Fence.GetTerm(), formerTerm)
	return max(knownTerm+1, uint64(max(startedAt.UnixMilli(), 0)))
}

// MakePrimary edits role, which equals that of l. The cluster takes over every fence that it or succession.Former has not delivered,
// and fences its other successors.
func (l *Layout) MakePrimary(role *ClusterRole, term uint64, succession *Succession) {
	succession.AddUnfenced(l.ClusterId, slices.Concat(succession.Former.Unfenced, role.Succession.ListUnfenced()))
	for _, successor := range l.ListSuccessors() {
		if successor.Id != succession.Former.Id || successor.Term > succession.Former.Term {
			succession.AddUnfenced(l.ClusterId, append([]*RemoteCluster{successor}, successor.Unfenced...))
		}
	}
	role.Term, role.IsPaused, role.Pairing, role.Succession = term, false, nil, succession
}
