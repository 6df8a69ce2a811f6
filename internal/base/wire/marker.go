package wire

import "slices"

// FindEpoch returns the marker's epoch of the process with incarnation, or 0.
func (m *Marker) FindEpoch(incarnation uint64) uint64 {
	if index := slices.Index(m.Incarnations, incarnation); index >= 0 && index < len(m.Epochs) {
		return m.Epochs[index]
	}
	return 0
}
