package transport

import (
	"testing"
	"time"
)

func TestIdlePollerReturnsAtItsTimeoutOrAfterWake(t *testing.T) {
	poller, err := NewPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	poller.SetIdle(true)
	const timeout = 20 * time.Millisecond
	start := time.Now()
	poller.Wait(0, timeout)
	if elapsed := time.Since(start); elapsed < timeout-time.Millisecond {
		t.Errorf("Wait returned after %v, expected its timeout of %v", elapsed, timeout)
	}
	for index := range 100 {
		start = time.Now()
		time.AfterFunc(time.Duration(index)*10*time.Microsecond, poller.Wake)
		poller.Wait(0, testTimeout)
		if elapsed := time.Since(start); elapsed > testTimeout-time.Millisecond {
			t.Fatalf("Wait %d returned after %v, expected Wake to end it", index, elapsed)
		}
	}
}
