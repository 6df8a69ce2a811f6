package health

import (
	"testing"
	"time"
)

const tickInterval = 10 * time.Millisecond

// conditions describes a server for some time.
type conditions struct{ roundTrip, syncLatency, tickLateness time.Duration }

// measureTimeUntilSlow returns 0 if the server is not slow within duration.
func measureTimeUntilSlow(own, peers conditions, duration time.Duration) time.Duration {
	var tracker Tracker
	var tickLag, peerTickLag time.Duration
	for now, elapsed := time.Duration(0), tickInterval+own.tickLateness; now < duration; {
		now += elapsed
		tickLag = SmoothTickLag(tickLag, elapsed, own.tickLateness)
		peerTickLag = SmoothTickLag(peerTickLag, elapsed, peers.tickLateness)
		peerScore := ComputeScore(peers.roundTrip, peers.syncLatency, peerTickLag)
		score := ComputeScore(own.roundTrip, own.syncLatency, tickLag)
		if tracker.Update(now, score, []time.Duration{score, peerScore, peerScore, 0}); tracker.IsSlow() {
			return now
		}
	}
	return 0
}

func TestOnlyALastingOutlierIsSlow(t *testing.T) {
	const ms, minute = time.Millisecond, time.Minute
	for name, test := range map[string]struct {
		own, peers conditions
		duration   time.Duration
		isSlow     bool
	}{
		"slow network":           {conditions{roundTrip: 41 * ms}, conditions{roundTrip: ms}, 500 * ms, true},
		"slow network, loaded":   {conditions{roundTrip: 55 * ms}, conditions{roundTrip: 15 * ms}, 500 * ms, true},
		"a burst of noise":       {conditions{roundTrip: 80 * ms}, conditions{roundTrip: ms}, 400 * ms, false},
		"very slow network":      {conditions{roundTrip: 200 * ms}, conditions{roundTrip: ms}, 200 * ms, true},
		"every network is slow":  {conditions{roundTrip: 80 * ms}, conditions{roundTrip: 60 * ms}, minute, false},
		"slow disk":              {conditions{syncLatency: 400 * ms}, conditions{syncLatency: ms}, 500 * ms, true},
		"every disk is slow":     {conditions{syncLatency: 700 * ms}, conditions{syncLatency: 400 * ms}, minute, false},
		"short of CPU":           {conditions{tickLateness: 80 * ms}, conditions{}, 3 * time.Second, true},
		"all are short of CPU":   {conditions{tickLateness: 120 * ms}, conditions{tickLateness: 80 * ms}, minute, false},
		"a saturated event loop": {conditions{tickLateness: 25 * ms}, conditions{}, minute, false},
		"a single pause":         {conditions{tickLateness: 10 * time.Second}, conditions{}, 10 * time.Second, false},
	} {
		if elapsed := measureTimeUntilSlow(test.own, test.peers, test.duration); (elapsed > 0) != test.isSlow {
			t.Errorf("%s: slow after %v (0: never), expected isSlow=%v", name, elapsed, test.isSlow)
		}
	}
}
