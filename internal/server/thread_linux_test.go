package server

import (
	"os"
	"runtime"
	"testing"
	"time"
)

func TestThreadStatisticsCountWakeUps(t *testing.T) {
	if _, err := os.Stat("/proc/thread-self/schedstat"); err != nil {
		t.Skip("the kernel has no scheduler statistics")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := readThreadStatistics()
	time.Sleep(20 * time.Millisecond)
	if after := readThreadStatistics(); after.thread != before.thread || after.wakeupCount <= before.wakeupCount {
		t.Errorf("got %+v after a sleep, expected more wake-ups than in %+v", after, before)
	}
}
