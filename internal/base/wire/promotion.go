package wire

import "slices"

// A restored cluster is a copy of its ancestors until an operator promotes it. Only a promoted cluster takes over
// their clients, because an ancestor that does not answer may still be running.

// IsUnpromotedCopy reports whether the cluster has been restored, and not promoted.
func (l *Layout) IsUnpromotedCopy() bool {
	return len(l.GetAncestorClusterIds()) > 0 && !l.GetRestore().GetIsPromoted()
}

// ListAncestors returns Layout.AncestorClusterIds of the server's cluster.
func (w *Welcome) ListAncestors() []uint64 {
	return slices.Concat(w.ReplacedClusterIds, w.CopiedClusterIds)
}

// IsPromoted reports whether the server's cluster replaces its ancestors. A binary of version 2 sets
// ReplacedClusterIds without a promotion.
func (w *Welcome) IsPromoted() bool {
	return len(w.ReplacedClusterIds) > 0 && w.BinaryVersion >= Version3
}

// IsUnpromotedCopy reports whether the server's cluster has been restored, and not promoted.
func (w *Welcome) IsUnpromotedCopy() bool { return len(w.ListAncestors()) > 0 && !w.IsPromoted() }

// Replaces reports whether the server's cluster has been promoted in place of the cluster with clusterID, which had term and
// ancestorIDs. Two clusters may list each other, and then the higher term counts (R3). A restored cluster that a binary of version 3
// has promoted has no term.
func (w *Welcome) Replaces(clusterID, term uint64, ancestorIDs []uint64) bool {
	isLater := w.Term > term || w.Term == 0 && !slices.Contains(ancestorIDs, w.ClusterId)
	return isLater && w.IsPromoted() && slices.Contains(w.ReplacedClusterIds, clusterID)
}

// Outranks reports whether a new client that finds the clusters of w and other uses that of w.
func (w *Welcome) Outranks(other *Welcome) bool {
	return w.Replaces(other.ClusterId, other.Term, other.ListAncestors()) || other.IsUnpromotedCopy() && slices.Contains(other.ListAncestors(), w.ClusterId)
}
