package link

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
)

// measureDetection silences server 1, and returns how long the given server takes to suspect it.
func (n *network) measureDetection(server uint32) (duration time.Duration) {
	for to := range uint32(len(n.endpoints)) {
		n.isCut[[2]uint32{1, to + 1}] = true
	}
	for ; !n.endpoints[server-1].IsSuspected(1) && duration < time.Second; duration += 2 * time.Millisecond {
		n.runFor(2 * time.Millisecond)
	}
	return duration
}

func (n *network) countSuspicions() (count uint64) {
	for _, e := range n.endpoints {
		count += e.process.Counters.Suspicions
	}
	return count
}

func TestSuspicionReachesAServerThatExpectsNoReply(t *testing.T) {
	n := newNetwork()
	n.endpoints[3].SetReplicationPeers(nil)
	if duration := n.measureDetection(4); duration > 130*time.Millisecond {
		t.Errorf("server 4 suspected server 1 after %v, expected at most 130ms", duration)
	}
}

func TestReportAboutAServerThatAnswersIsIgnored(t *testing.T) {
	n := newNetwork()
	n.isCut[[2]uint32{1, 2}] = true
	n.runFor(time.Second)
	if n.endpoints[1].process.Counters.Suspicions == 0 {
		t.Fatal("server 2 has not noticed the cut")
	}
	for _, e := range n.endpoints[2:] {
		if e.process.Counters.Suspicions != 0 || !e.IsResponsive(1) {
			t.Errorf("server %d has suspected server 1, which it hears", e.process.Server)
		}
	}
}

func TestRepeatedDelaysLengthenTheTimeoutUntilTheyEnd(t *testing.T) {
	n := newNetwork()
	const delayCount = 20
	suspectedCount := 0
	for range delayCount {
		before := n.countSuspicions()
		n.delays[1] = 120 * time.Millisecond
		n.runFor(60 * time.Millisecond)
		n.delays[1] = 0
		if n.runFor(time.Second); n.countSuspicions() > before {
			suspectedCount++
		}
	}
	if suspectedCount == 0 || suspectedCount > delayCount/5 {
		t.Errorf("%d of %d delays caused a suspicion, expected between 1 and a fifth", suspectedCount, delayCount)
	}
	n.runFor(3 * accrual.DelayMemory)
	if duration := n.measureDetection(2); duration > 110*time.Millisecond {
		t.Errorf("server 2 suspected server 1 after %v, expected at most 110ms", duration)
	}
}

// runStarved lets the given servers tick only every gap, and the others at every step.
func (n *network) runStarved(duration, gap time.Duration, servers ...uint32) {
	n.tickGaps = map[uint32]time.Duration{}
	for _, server := range servers {
		n.tickGaps[server] = gap
	}
	n.runFor(duration)
}

func TestOnlyAServerThatLagsAloneLosesItsWork(t *testing.T) {
	n := newNetwork()
	n.runStarved(5*time.Second, 90*time.Millisecond, 1)
	if !n.endpoints[0].health.IsSlow() || n.endpoints[1].health.IsSlow() {
		t.Error("expected server 1, and not server 2, to be slow")
	}

	n.runStarved(5*time.Second, 90*time.Millisecond, 1, 2, 3, 4)
	count := n.countSuspicions()
	n.tickGaps[1] = 360 * time.Millisecond
	n.runFor(360 * time.Millisecond)
	if n.endpoints[1].health.IsSlow() || n.countSuspicions() > count {
		t.Errorf("%d suspicions after one long gap while every server lags, expected none", n.countSuspicions()-count)
	}
}
