package wire

import "slices"

// IsLogLost reports whether a replica of v's server that reports logIncarnations has lost the log of v (S12).
func (v *Voter) IsLogLost(logIncarnations []uint64) bool {
	return len(logIncarnations) > 0 && !slices.Contains(logIncarnations, v.Incarnation)
}
