package standby

import (
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

func expectText(t *testing.T, output, expected string) {
	t.Helper()
	if !strings.Contains(output, expected) {
		t.Errorf("the output is %q, expected %q in it", output, expected)
	}
}

func TestStatusShowsASealedStandby(t *testing.T) {
	_, south, _ := startPair(t)
	south.killPromotionAfterSeal()
	south.waitForRole("a sealed standby", func(role status.ClusterRole) bool { return role.IsSealed && !role.AcceptsLoss })
	waitUntil(t, func() error { _, err := south.runCommand("cluster", "promote"); return err })
}

func TestPromotionOfAFencedClusterExpiresItsConsumers(t *testing.T) {
	north, south, follower := startPair(t)
	north.expectSuccess("changes", "consumer", "create", "billing", "--prefix=invoice/")
	follower.kill()
	south.expectSuccess("cluster", "promote")
	south.expectSuccess("put", "invoice/1", "lost")
	expectText(t, south.expectSuccess("changes", "--consumer=billing", "--exec=cat"), "invoice/1")

	expectText(t, north.expectSuccess("cluster", "promote", "--accept-loss"), "it lacks the transactions that cluster "+south.fetchClusterID())
	north.expectFailure("reset it", "changes", "--consumer=billing", "--exec=cat")
	south.waitUntilFenced()
	north.expectFailure("--after earliest", "standby", "lost")
	expectText(t, north.expectSuccess("standby", "lost", "--after=earliest"), "invoice/1")
	north.expectSuccess("changes", "consumer", "reset", "billing", "--after=latest")
	north.expectSuccess("put", "invoice/2", "kept")
	expectText(t, north.expectSuccess("changes", "--consumer=billing", "--exec=cat"), "invoice/2")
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
