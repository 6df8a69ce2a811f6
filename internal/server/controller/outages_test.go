package controller

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func (f *fakeCluster) restartRepeatedly(name string, count int, downtime, uptime time.Duration) {
	for range count {
		f.stopServers(name)
		time.Sleep(downtime)
		f.startServer(name)
		time.Sleep(uptime)
	}
}

func TestServerThatKeepsCrashingIsReplaced(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 7)
		f.restartRepeatedly("s7", 15, 3*time.Second, 3*time.Second)
		for range 5 {
			if f.restartRepeatedly("s7", 1, 3*time.Second, 3*time.Second); f.countReplicas(7) > 0 {
				t.Fatalf("s7 has %d replicas after crashing for 90 s, with a delay of 60 s", f.countReplicas(7))
			}
		}
		time.Sleep(30 * time.Second)
		if f.countReplicas(7) == 0 || len(f.GetLayout().Outages) > 0 {
			t.Fatalf("s7 has %d replicas after working for 30 s; the outages are %v", f.countReplicas(7), f.GetLayout().Outages)
		}
	})
}

func TestSeparateOutagesDoNotAddUp(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 7)
		time.Sleep(10 * time.Second)
		f.mutex.Lock()
		before := f.copyCount
		f.mutex.Unlock()
		f.restartRepeatedly("s7", 4, 56*time.Second, 10*time.Second)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.copyCount != before {
			t.Fatalf("%d replicas were copied, although each outage was shorter than the delay", f.copyCount-before)
		}
	})
}

func TestLostServerThatReturnsOnceIsUsedAtOnce(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 7)
		f.restartRepeatedly("s7", 1, 80*time.Second, 4*time.Second)
		if f.GetLayout().FindServer(7).Lost {
			t.Fatal("s7 is still marked as lost 4 s after its return")
		}
	})
}

const contactInterval = 500 * time.Millisecond

// reportContacts makes the peers of s7 hear it for duration. getStartTime returns when its process has started.
func (f *fakeCluster) reportContacts(duration time.Duration, getStartTime func() uint64) {
	for range duration / contactInterval {
		f.mutex.Lock()
		f.contacts = &wire.Contacts{Servers: []uint32{7}, FirstTimes: []uint64{getStartTime()}, LastTimes: []uint64{f.GetClusterTime()}}
		f.mutex.Unlock()
		time.Sleep(contactInterval)
	}
}

func TestServerThatAnswersOnlyItsPeersIsNotReplaced(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 7)
		startTime := f.GetClusterTime()
		time.Sleep(10 * time.Second)
		replicaCount := f.countReplicas(7)
		f.stopServers("s7")
		f.reportContacts(5*time.Minute, func() uint64 { return startTime })
		if time.Sleep(50 * time.Second); f.countReplicas(7) != replicaCount {
			t.Fatalf("s7 has %d of its %d replicas 50 s after its last answer, with a delay of 60 s", f.countReplicas(7), replicaCount)
		}
		if time.Sleep(20 * time.Second); f.countReplicas(7) > 0 {
			t.Fatalf("s7 has %d replicas 70 s after its last answer", f.countReplicas(7))
		}
	})
}

func TestAnswersOfShortLivedProcessesDoNotPreventReplacement(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 7)
		f.stopServers("s7")
		f.reportContacts(90*time.Second, func() uint64 { return f.GetClusterTime() - uint64(time.Second.Microseconds()) })
		if f.countReplicas(7) > 0 {
			t.Fatalf("s7 has %d replicas after crashing for 90 s", f.countReplicas(7))
		}
	})
}

func TestAnswersOfAServerThatDoesNotCatchUpDoNotPreventReplacement(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 7)
		startTime := f.GetClusterTime()
		f.setVotingLimit("s7", 0)
		for end := time.Now().Add(70 * time.Second); !f.GetLayout().FindServer(7).Lost; {
			if f.reportContacts(contactInterval, func() uint64 { return startTime }); time.Now().After(end) {
				t.Fatal("s7 is not lost after 70 s without progress")
			}
		}
	})
}

// A server derives the time of its disk's last progress from its own clock, which drifts against the cluster time.
func TestDriftOfAStallTimeIsNoProgress(t *testing.T) {
	const firstTime = 1_000_000
	var tracker livenessTracker
	for _, step := range []struct{ reportedTime, expectedTime uint64 }{{firstTime, firstTime}, {firstTime + 40, firstTime}, {7 * firstTime, 7 * firstTime}} {
		status := &wire.NodeStatus{Gauges: map[string]uint64{wire.DiskStallGauge: step.reportedTime}}
		tracker.recordReports(&observation{reports: map[uint32]*wire.AdminResponse{1: {Status: status}}}, nil, 0)
		if runningTime := tracker.getRunningTime(1, false); runningTime != step.expectedTime {
			t.Errorf("after a report of %d, the running time is %d, expected %d", step.reportedTime, runningTime, step.expectedTime)
		}
	}
}
