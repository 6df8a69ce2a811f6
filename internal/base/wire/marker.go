package wire

import "slices"

// FindEpoch returns the marker's epoch of the process with incarnation, or 0.
func (m *Marker) FindEpoch(incarnation uint64) uint64 {
	if index := slices.Index(m.Incarnations, incarnation); index >= 0 && index < len(m.Epochs) {
		return m.Epochs[index]
	}
	return 0
}

// Truncate returns the epochs of at most serverCount processes, without unknown fields. m may be nil. The leaders of the
// other processes find every read stale.
func (m *Marker) Truncate(serverCount int) *Marker {
	if m == nil {
		return nil
	}
	count := min(len(m.Incarnations), len(m.Epochs), serverCount)
	return &Marker{Incarnations: m.Incarnations[:count], Epochs: m.Epochs[:count]}
}
