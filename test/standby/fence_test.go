package standby

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	adminstandby "github.com/dalmoor-freight/qgraph/internal/admin/standby"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// startStandby returns a new cluster that follows s.
func (s site) startStandby() site {
	standby := site{clustertest.Start(s.t, devcluster.Config{ServerCount: serverCount, FaultTolerance: 1, ShardCount: 3}), s.t}
	standby.expectSuccess("standby", "init", "--primary", s.joinAddresses())
	standby.startCommand("standby", "follow")
	standby.waitUntilCurrent()
	return standby
}

func (s site) waitUntilFenced() {
	s.t.Helper()
	s.waitForRole("a fenced cluster", func(role status.ClusterRole) bool { return role.Name == status.RoleFenced })
}

func (s site) waitUntilFencesAreConfirmed() {
	s.t.Helper()
	s.waitForRole("no unfenced cluster", func(role status.ClusterRole) bool { return len(role.UnfencedIDs) == 0 })
}

func (s site) fetchClusterID() string {
	report, err := s.GetStatus(newStepContext(s.t))
	requireNoError(s.t, err)
	return report.ClusterID
}

func TestSecondPromotionFencesTheFirstLostSite(t *testing.T) {
	north, south, _ := startPair(t)
	northID, southID := north.fetchClusterID(), south.fetchClusterID()
	north.forEachServer(north.Kill)
	south.expectSuccess("cluster", "promote", "--accept-loss")
	east := south.startStandby()
	south.forEachServer(south.Kill)
	east.expectSuccess("cluster", "promote", "--accept-loss")
	expectWarnings := func(expected map[string]bool) {
		t.Helper()
		output, _ := east.runCommand("status")
		for id, isExpected := range expected {
			if strings.Contains(output, "the former primary "+id+" is not fenced yet") != isExpected {
				t.Errorf("status has printed %q; a warning about cluster %s is expected: %t", output, id, isExpected)
			}
		}
	}
	expectWarnings(map[string]bool{northID: true, southID: true})
	east.expectFailure("name one of", "standby", "forget")
	east.expectSuccess("standby", "forget", southID)
	expectWarnings(map[string]bool{northID: true, southID: false})

	north.forEachServer(north.Restart)
	north.waitUntilFenced()
	east.waitUntilFencesAreConfirmed()
	expectWarnings(map[string]bool{northID: false})
}

func TestSwitchPassesOnTheFenceOfAnEarlierPrimary(t *testing.T) {
	north, south, _ := startPair(t)
	north.forEachServer(north.Kill)
	south.expectSuccess("cluster", "promote", "--accept-loss")
	east := south.startStandby()
	east.expectSuccess("cluster", "promote")
	east.expectValue("key", "first")
	south.forEachServer(south.Kill)
	north.forEachServer(north.Restart)
	north.waitUntilFenced()
	east.waitUntilFencesAreConfirmed()
}

func TestSwitchBackKeepsTheStandbysOwnFence(t *testing.T) {
	north, south, _ := startPair(t)
	north.forEachServer(north.Kill)
	south.expectSuccess("cluster", "promote", "--accept-loss")
	east := south.startStandby()
	east.expectSuccess("cluster", "promote", "--accept-loss")
	east.waitForRole("a confirmed fence", func(role status.ClusterRole) bool { return role.Former.IsFenced })
	east.expectSuccess("standby", "forget") // so only the south knows of the north
	south.waitUntilFenced()
	south.expectSuccess("standby", "init", "--discard-data", "--primary", east.joinAddresses())
	south.waitUntilCurrent()
	south.expectSuccess("cluster", "promote")
	south.expectValue("key", "first")
	north.forEachServer(north.Restart)
	north.waitUntilFenced()
}

// missPromotion leaves south a sealed standby that has missed a later promotion of north, which is down.
func missPromotion(t *testing.T) (north, south site) {
	north, south, _ = startPair(t)
	south.killPromotionAfterSeal()
	south.forEachServer(south.Kill)
	north.expectSuccess("cluster", "promote", "--accept-loss")
	north.expectSuccess("put", "key", "in the north")
	north.expectSuccess("standby", "forget")
	north.forEachServer(north.Kill)
	south.forEachServer(south.Restart)
	south.waitForRole("a standby", func(role status.ClusterRole) bool { return role.Name == status.RoleStandby })
	return north, south
}

func TestStandbyFencesAPrimaryWhosePromotionItHasMissed(t *testing.T) {
	north, south := missPromotion(t)
	south.expectSuccess("cluster", "promote", "--accept-loss")
	north.forEachServer(north.Restart)
	north.waitUntilFenced()
	south.expectSuccess("put", "key", "in the south")
	if output := south.expectSuccess("standby", "lost"); !strings.Contains(output, "in the north") {
		t.Errorf("the lost transactions are %q, expected the last commit of the former primary", output)
	}
}

func TestPromotionWithASlowClockYieldsToTheOneThatItHasMissed(t *testing.T) {
	north, south := missPromotion(t)
	clusterID, err := strconv.ParseUint(south.fetchClusterID(), 16, 64)
	requireNoError(t, err)
	target, err := adminstandby.Connect(newStepContext(t), session.Config{Addresses: south.GetAddresses(), ClusterID: clusterID})
	requireNoError(t, err)
	defer target.Close()
	options := adminstandby.PromotionOptions{AcceptsLoss: true, StartedAt: time.Now().Add(-time.Hour), Report: func(string) {}}
	_, err = adminstandby.Promote(newStepContext(t), target, options)
	requireNoError(t, err)
	north.forEachServer(north.Restart)
	south.waitUntilFenced()
	requireNoError(t, north.WaitUntilReady(newStepContext(t)))
	north.expectValue("key", "in the north")

	south.expectSuccess("cluster", "promote", "--accept-loss")
	north.waitUntilFenced()
}
