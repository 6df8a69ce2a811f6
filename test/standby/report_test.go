package standby

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

func TestStatusShowsASealedStandby(t *testing.T) {
	_, south, _ := startPair(t)
	south.killPromotionAfterSeal()
	south.waitForRole("a sealed standby", func(role status.ClusterRole) bool { return role.IsSealed && !role.AcceptsLoss })
	waitUntil(t, func() error { _, err := south.runCommand("cluster", "promote"); return err })
}

// The feed is disabled, so the follower gets a cursor, and never reaches the end.
func TestLagOfAFormerPrimaryStartsAtTheSwitch(t *testing.T) {
	north, south, follower := startPair(t)
	follower.kill()
	south.expectSuccess("cluster", "promote")
	south.expectSuccess("put", "key", "second")
	acknowledgedAt := time.Now()
	south.expectSuccess("changes", "disable")
	south.startCommand("standby", "follow")
	var minLag time.Duration
	north.waitForRole("a standby with a cursor", func(role status.ClusterRole) bool {
		hasCursor := role.Standby != nil && role.Standby.Cursor != ""
		if !hasCursor {
			minLag = time.Since(acknowledgedAt) // before the next request
		} else if role.Standby.LagSeconds <= minLag.Seconds() {
			t.Errorf("the lag is %v s, expected over %v", role.Standby.LagSeconds, minLag)
		}
		return hasCursor
	})
}
