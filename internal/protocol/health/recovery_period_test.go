package health

import (
	"testing"
	"time"
)

func TestRecoveryPeriodDoublesOnlyAfterARepeatedStall(t *testing.T) {
	var period recoveryPeriod
	for _, stall := range []struct{ second, expectedEnd time.Duration }{{1, 4}, {2, 5}, {6, 12}, {7, 13}, {20, 32}, {33, 57}, {58, 106}, {107, 155}, {200, 203}} {
		if period.recordStall(stall.second * time.Second); period.endsAt != stall.expectedEnd*time.Second {
			t.Errorf("after a stall in second %d the period ends at %v, expected second %d", stall.second, period.endsAt, stall.expectedEnd)
		}
	}
}
