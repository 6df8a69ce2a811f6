package server

import (
	"math"
	"runtime"
	"testing"
	"time"
)

func TestLoopYieldsToAGoroutineThatNoProcessorTakes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var monitor handoffMonitor
	now := time.Second
	if deadline := monitor.yieldIfOverdue(now); deadline != math.MaxInt64 {
		t.Fatalf("the deadline is %v without a request, expected none", deadline)
	}
	monitor.recordRequest()
	if deadline := monitor.yieldIfOverdue(now); deadline != now+handoffTimeout {
		t.Fatalf("the deadline is %v after a request, expected %v", deadline, now+handoffTimeout)
	}
	go monitor.recordStart()
	const maxCallCount = 1000
	for callCount := 0; now != math.MaxInt64; callCount++ {
		if now = monitor.yieldIfOverdue(now); callCount == maxCallCount {
			t.Fatalf("the goroutine has not started after %d deadlines", callCount)
		}
	}
}
