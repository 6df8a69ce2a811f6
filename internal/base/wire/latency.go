package wire

import (
	"math"
	"slices"
	"time"
)

// LatencyBounds holds the inclusive upper bound of each bucket of a LatencyHistogram. There are two
// buckets per doubling, from 250 µs to about 4 s.
var LatencyBounds = func() (bounds [29]time.Duration) {
	for index := range bounds {
		bounds[index] = time.Duration(math.Round(250*math.Exp2(float64(index)/2))) * time.Microsecond
	}
	return bounds
}()

// LatencyHistogram counts durations by bucket. The last element counts those above all LatencyBounds.
type LatencyHistogram [len(LatencyBounds) + 1]uint64

// Observe counts one duration.
func (h *LatencyHistogram) Observe(latency time.Duration) {
	index, _ := slices.BinarySearch(LatencyBounds[:], latency)
	h[index]++
}
