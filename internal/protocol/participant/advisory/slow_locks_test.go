package advisory

import (
	"testing"
	"time"
)

func TestSlowLocksLeaveFastOnesAsMuchTimeAsTheyHaveTaken(t *testing.T) {
	const start, holdTime = time.Hour, 300 * time.Millisecond
	table, age := NewTable(func(int) {}), 0
	requestLock := func(isSlow bool, now time.Duration) (*Lock[int], Status) {
		age++
		lock := &Lock[int]{Owner: newOwner(age), Keys: []string{"a"}, IsSlow: isSlow, MayYield: isSlow}
		table.Add(lock)
		return lock, table.TryGrant(lock, now)
	}
	first, status := requestLock(true, start)
	expectStatus(t, "the first slow lock", status, Granted)
	table.Renew(first.Transaction, start, MaxLease)
	table.Remove(first, start+holdTime)
	for _, step := range []struct {
		name     string
		isSlow   bool
		now      time.Duration
		expected Status
	}{
		{"a fast lock", false, start + holdTime, Granted},
		{"an early slow lock", true, start + 2*holdTime - 1, Refused},
		{"a later slow lock", true, start + 2*holdTime, Granted},
	} {
		lock, status := requestLock(step.isSlow, step.now)
		expectStatus(t, step.name, status, step.expected)
		table.Remove(lock, step.now)
	}
}
