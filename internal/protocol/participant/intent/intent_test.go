package intent

import (
	"testing"
	"time"
)

func TestOnlyOverwrittenObjectsHaveIntents(t *testing.T) {
	const keyHash, collidingHash = 7 << 32, (7 + slotCount) << 32
	var table Table
	expectIntent := func(step string, isExpected bool) {
		t.Helper()
		if expiry := table.GetExpiry(keyHash); (expiry != 0) != isExpected {
			t.Errorf("after %s the expiry is %v, expected an intent: %t", step, expiry, isExpected)
		}
	}
	table.RecordRead(keyHash, time.Second)
	expectIntent("a read of an object that was never written", false)
	table.RecordWrite(keyHash, time.Second)
	expectIntent("a write", false)
	table.RecordRead(keyHash, time.Second)
	table.Remove(collidingHash)
	expectIntent("a write and a read", true)
	table.RecordWrite(collidingHash, time.Second)
	expectIntent("an eviction", false)
	table.RecordWrite(keyHash, time.Second)
	table.Remove(keyHash)
	table.RecordRead(keyHash, time.Second)
	expectIntent("a transaction without a write, and a read", false)
}

func TestTimeoutFollowsDurationUpToLimit(t *testing.T) {
	for duration, expected := range map[time.Duration]time.Duration{
		2 * time.Millisecond: timeoutFactor * 2 * time.Millisecond,
		time.Second:          maxTimeout,
	} {
		var table Table
		var now time.Duration
		for range 1000 {
			now += duration
			table.RecordWrite(1, now)
			table.RecordRead(1, now)
		}
		if timeout := table.GetExpiry(1) - now; timeout.Round(100*time.Microsecond) != expected {
			t.Errorf("transactions of %v give a timeout of %v, expected %v", duration, timeout, expected)
		}
	}
}
