package txn

import (
	"testing"
	"time"
)

func TestThrottleLimitsConcurrencyOnlyAfterARefusal(t *testing.T) {
	var limiter throttle
	now := time.Second
	countAdmitted := func(offeredCount int) (count int) {
		for range offeredCount {
			if limiter.admit(func() time.Duration { return now }) {
				count++
			}
		}
		return count
	}
	if count := countAdmitted(400); count != 400 {
		t.Fatalf("admitted %d of 400 transactions without a refusal", count)
	}
	limiter.lowerLimit(now)
	limiter.lowerLimit(now) // the same overload
	for range 400 {
		limiter.release(true)
	}
	if count, expected := countAdmitted(1000), 300+400/successesPerIncrement; count != expected {
		t.Errorf("admitted %d transactions, expected %d", count, expected)
	}
	now += 2 * throttleLifetime
	if count := countAdmitted(1000); count != 1000 {
		t.Errorf("admitted %d of 1000 transactions after the overload", count)
	}
}
