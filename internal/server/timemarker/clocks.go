package timemarker

import (
	"fmt"
	"slices"
	"time"
)

// maxUncertainty bounds how much missing readings may widen an interval. A marker with the time of a fast clock would make
// every time up to that one ambiguous for a restore.
const maxUncertainty = 10 * time.Second

// ClockReading is a replica's answer to a request for its wall clock.
type ClockReading struct {
	// WallTimeMs is a Unix time, rounded down. It is 0 if the replica has not answered.
	WallTimeMs int64
	// ReceivedAt is used only for its monotonic clock.
	ReceivedAt time.Time
}

// boundInterval returns Unix times in microseconds, on the median clock of readings, that enclose the interval from startedAt
// to the request for readings. A missing reading may have any value, so it widens the result, and a minority of wrong or
// missing clocks never narrows it. It fails if that leaves the median uncertain by over maxUncertainty.
func boundInterval(startedAt time.Time, readings []ClockReading) (earliestUs, latestUs int64, _ error) {
	var lowerBounds, upperBounds []int64
	for _, reading := range readings {
		if reading.WallTimeMs > 0 {
			lowerBounds = append(lowerBounds, 1000*reading.WallTimeMs-reading.ReceivedAt.Sub(startedAt).Microseconds()-1)
			upperBounds = append(upperBounds, 1000*(reading.WallTimeMs+1))
		}
	}
	majority := len(readings)/2 + 1
	if len(lowerBounds) < majority {
		return 0, 0, fmt.Errorf("only %d of %d servers have reported their wall clocks", len(lowerBounds), len(readings))
	}
	slices.Sort(lowerBounds)
	slices.Sort(upperBounds)
	if uncertainty := time.Duration(upperBounds[majority-1]-upperBounds[len(upperBounds)-majority]) * time.Microsecond; uncertainty > maxUncertainty {
		return 0, 0, fmt.Errorf("only %d of %d servers have reported their wall clocks, and those differ by %v", len(upperBounds), len(readings), uncertainty)
	}
	return lowerBounds[len(lowerBounds)-majority], upperBounds[majority-1], nil
}
