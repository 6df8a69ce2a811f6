package standby

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// startCopy returns a new cluster that has restored a backup of s.
func (s site) startCopy() site {
	path := filepath.Join(s.t.TempDir(), "backup")
	s.expectSuccess("backup", path)
	restored := site{clustertest.Start(s.t, devcluster.Config{ServerCount: serverCount, FaultTolerance: 1, ShardCount: 3}), s.t}
	restored.expectSuccess("restore", path)
	return restored
}

func startPrimary(t *testing.T) site {
	primary := site{clustertest.Start(t, devcluster.Config{ServerCount: serverCount, FaultTolerance: 1, ShardCount: 2}), t}
	primary.expectSuccess("put", "key", "first")
	return primary
}

func TestPromotedRestoreFencesItsSource(t *testing.T) {
	north := startPrimary(t)
	restored := north.startCopy()
	restored.expectFailure("still serves", "cluster", "promote")
	north.expectSuccess("put", "key", "after the refusal")

	north.forEachServer(north.Kill)
	restored.expectSuccess("cluster", "promote")
	restored.waitForRole("a term and a warning", func(role status.ClusterRole) bool { return role.Term > 0 && len(role.UnfencedIDs) == 1 })
	north.forEachServer(north.Restart)
	north.waitUntilFenced()
	restored.waitUntilFencesAreConfirmed()
	north.expectFailure("is fenced", "put", "key", "misdirected")
	restored.expectValue("key", "first")
}

func TestPromotedRestoreFencesTheSuccessorOfItsSource(t *testing.T) {
	north, south, _ := startPair(t)
	restored := north.startCopy()
	south.expectSuccess("cluster", "promote")
	north.waitUntilCurrent()
	restored.expectFailure("cluster "+south.fetchClusterID()+" still serves", "cluster", "promote")
	restored.expectSuccess("cluster", "promote", "--accept-loss")
	south.waitUntilFenced()
	restored.waitUntilFencesAreConfirmed()
}

func TestPromotedStandbyOfADrillTakesNoClientOfTheSource(t *testing.T) {
	north := startPrimary(t)
	drillStandby := north.startCopy().startStandby()
	drillStandby.expectSuccess("cluster", "promote", "--accept-loss")
	drillStandby.waitUntilFencesAreConfirmed()
	north.expectSuccess("put", "key", "second")
	layout, err := status.Caller{}.FetchLayout(newStepContext(t), drillStandby.GetAddresses()...)
	requireNoError(t, err)
	if replacedIDs := layout.NewWelcome(1).ReplacedClusterIds; len(replacedIDs) != 1 {
		t.Errorf("the cluster takes the clients of the clusters %x, expected only those of the copy", replacedIDs)
	}
}

func TestLaterOfTwoPromotedStandbysFencesTheOther(t *testing.T) {
	north, south, _ := startPair(t)
	east := north.startStandby()
	client := connectClient(t, north, south, east)
	south.expectSuccess("cluster", "promote", "--accept-loss")
	south.waitUntilFencesAreConfirmed()
	waitUntil(t, func() error { return putObject(newStepContext(t), client, "key", "in the south") })

	east.expectSuccess("cluster", "promote", "--accept-loss")
	south.waitUntilFenced()
	east.waitUntilFencesAreConfirmed()
	waitUntil(t, func() error {
		if err := putObject(newStepContext(t), client, "moved", ""); err != nil {
			return err
		}
		_, err := east.runCommand("get", "moved")
		return err
	})
}

func TestPromotionOfAReturnedPrimaryWinsBeforeItsFenceArrives(t *testing.T) {
	north, south, follower := startPair(t)
	north.expectSuccess("changes", "consumer", "create", "billing")
	waitUntil(t, func() error {
		if output := north.expectSuccess("changes", "consumer", "list"); !strings.Contains(output, "standby-") {
			return fmt.Errorf("the consumers are %q, expected that of the standby", output)
		}
		return nil
	})
	follower.kill()
	client := connectClient(t, north, south)
	north.forEachServer(north.Kill)
	south.expectSuccess("cluster", "promote", "--accept-loss")
	waitUntil(t, func() error { return putObject(newStepContext(t), client, "key", "in the south") })
	south.forEachServer(south.Kill)
	north.forEachServer(north.Restart)
	requireNoError(t, north.WaitUntilReady(newStepContext(t)))

	expectText(t, north.expectSuccess("cluster", "promote", "--accept-loss"), "it lacks the transactions")
	north.expectFailure("reset it", "changes", "--consumer=billing", "--exec=cat")
	north.expectSuccess("changes", "consumer", "reset", "billing", "--after=latest")
	waitUntil(t, func() error { return putObject(newStepContext(t), client, "key", "in the north") })
	expectText(t, north.expectSuccess("changes", "--consumer=billing", "--exec=cat"), "in the north")
	south.forEachServer(south.Restart)
	south.waitUntilFenced()
	north.waitUntilFencesAreConfirmed()
	north.expectValue("key", "in the north")
}

func TestReturnedClusterWithoutAStandbyExpiresItsConsumers(t *testing.T) {
	north, south, follower := startPair(t)
	follower.kill()
	south.expectSuccess("cluster", "promote", "--accept-loss")
	south.waitUntilFencesAreConfirmed()
	south.expectSuccess("changes", "consumer", "create", "billing")
	south.forEachServer(south.Kill)
	north.expectSuccess("cluster", "promote", "--accept-loss")
	north.forEachServer(north.Kill)
	south.forEachServer(south.Restart)
	requireNoError(t, south.WaitUntilReady(newStepContext(t)))
	expectText(t, south.expectSuccess("cluster", "promote", "--accept-loss"), "after cursor")
	south.expectFailure("reset it", "changes", "--consumer=billing", "--exec=cat")
}

func TestStandbyOfAReplacedPrimaryLagsAndFencesTheSuccessor(t *testing.T) {
	north, south, _ := startPair(t)
	east := north.startStandby()
	south.expectSuccess("cluster", "promote", "--accept-loss")
	south.expectSuccess("put", "key", "in the south")
	acknowledgedAt := time.Now()
	east.waitForRole("a replaced primary", func(role status.ClusterRole) bool {
		return role.Standby != nil && strings.Contains(role.Standby.Error, "has replaced the primary")
	})
	waitUntil(t, func() error {
		layout, err := status.Caller{}.FetchLayout(newStepContext(t), east.GetAddresses()...)
		if err == nil && len(layout.ClusterRole.Pairing.Primary.Unfenced) == 0 {
			return fmt.Errorf("the pairing %v lacks the successor", layout.ClusterRole.Pairing)
		}
		return err
	})
	north.forEachServer(north.Kill)
	east.expectSuccess("cluster", "promote", "--accept-loss")
	role := east.waitForRole("a primary", func(role status.ClusterRole) bool { return role.Former != nil })
	if role.Former.CurrentAt.After(acknowledgedAt) {
		t.Errorf("the loss starts at %v, but a commit that was acknowledged at %v is lost", role.Former.CurrentAt, acknowledgedAt)
	}
	south.waitUntilFenced()
}

func TestRestoreIsNotPromotedBesideTheFormerPrimaryOfItsLostSource(t *testing.T) {
	north, south, _ := startPair(t)
	south.expectSuccess("cluster", "promote")
	north.waitUntilCurrent()
	restored := south.startCopy()
	south.forEachServer(south.Kill)
	north.expectSuccess("cluster", "promote", "--accept-loss")
	restored.expectFailure("cluster "+north.fetchClusterID()+" still serves", "cluster", "promote")
}
