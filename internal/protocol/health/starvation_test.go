package health

import (
	"testing"
	"time"
)

func TestOwnWorkIsNeverStolenTime(t *testing.T) {
	const ms, coreCount = time.Millisecond, 3
	for name, test := range map[string]struct{ awake, overslept, cpu, expected time.Duration }{
		"long iteration":                {awake: 100 * ms, cpu: 100 * ms},
		"iteration beside own threads":  {awake: 100 * ms, cpu: 300 * ms},
		"own threads occupy every core": {awake: ms, overslept: 9 * ms, cpu: 28 * ms},
		"stall in an iteration":         {awake: 30 * ms, cpu: 10 * ms, expected: 20 * ms},
		"stall in a sleep":              {awake: ms, overslept: 15 * ms, cpu: 4 * ms, expected: 14 * ms},
	} {
		if stolen := ComputeLoopTimes(test.awake, test.overslept, test.cpu, coreCount).Stolen; stolen != test.expected {
			t.Errorf("%s: the stolen time is %v, expected %v", name, stolen, test.expected)
		}
	}
}

func TestOnlyRecurringStallsMakeAServerStarved(t *testing.T) {
	const tick = 10 * time.Millisecond
	var starvation Starvation
	var now time.Duration
	runTicks := func(duration, lateness, peerDelay time.Duration) bool {
		for end := now + duration; now < end; {
			now += tick + lateness
			starvation.RecordTick(tick+lateness, lateness)
			starvation.CompareWithPeers(now, []time.Duration{0, peerDelay, peerDelay})
		}
		return starvation.IsStarved(now)
	}
	if runTicks(time.Second, time.Second, 0) || runTicks(300*time.Millisecond, 20*time.Millisecond, 0) {
		t.Error("the server is starved after one pause and a burst of stalls")
	}
	if runTicks(time.Minute, 5*time.Millisecond, 3*time.Millisecond) {
		t.Error("the server is starved although its peers lose nearly as much time")
	}
	if !runTicks(time.Second, 5*time.Millisecond, 0) || !runTicks(time.Minute, 800*time.Microsecond, 0) {
		t.Error("the server is not starved while its stalls last")
	}
	if runTicks(2*starvationMemory, 0, 0) {
		t.Error("the server is starved long after its stalls")
	}
}
