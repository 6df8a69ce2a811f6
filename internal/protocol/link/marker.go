package link

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// GetEpoch returns this server's epoch. Every later batch and marker has a higher one, and no earlier one does.
func (t *Table) GetEpoch() uint64 { return t.epoch }

// BuildMarker returns a new epoch of this server, and that of the last batch from each other server (V4).
func (t *Table) BuildMarker() *wire.Marker {
	t.epoch++
	marker := &wire.Marker{Incarnations: []uint64{t.process.Incarnation}, Epochs: []uint64{t.epoch}}
	for _, l := range t.links {
		if l.receivedEpoch != 0 {
			marker.Incarnations = append(marker.Incarnations, l.incarnation)
			marker.Epochs = append(marker.Epochs, l.receivedEpoch)
		}
	}
	return marker
}
