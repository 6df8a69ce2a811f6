package committime

// A cluster that replaces another one raises its commit clock to the floor of its term, which is a wall time. The floor grows
// floorRate times as fast as a commit clock, so it exceeds the times of every earlier primary, also unknown ones (H13).
const (
	// FirstSuccessorTime is that of a cluster that has run for almost 9 years. No floor is lower.
	FirstSuccessorTime Time = 1 << 48 << depthBits
	// MaxFloor is reached in 2077. It leaves 71 years before a Time exceeds 63 bits, and a version the integers of a float64.
	MaxFloor = 3 << 51

	floorRate     = 4
	floorOriginMs = 1_767_225_600_000 // the start of 2026
)

// ComputeFloor returns a microsecond of the commit clock for a Unix time in milliseconds.
func ComputeFloor(wallTimeMs uint64) uint64 {
	elapsedMs := min(max(wallTimeMs, floorOriginMs)-floorOriginMs, MaxFloor/1000)
	return min(ToMicroseconds(FirstSuccessorTime)+floorRate*1000*elapsedMs, MaxFloor)
}
