package controller

import (
	"testing"
	"time"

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
