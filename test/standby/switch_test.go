package standby

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

func startPair(t *testing.T) (primary, standby site, follower backgroundCommand) {
	primary, standby = startSites(t)
	primary.expectSuccess("put", "key", "first")
	standby.expectSuccess("standby", "init", "--primary", primary.joinAddresses())
	follower = standby.startCommand("standby", "follow")
	standby.waitUntilCurrent()
	return primary, standby, follower
}

func putObject(ctx context.Context, client *qgraph.Client, key, value string) error {
	return client.Update(ctx, func(tx *qgraph.Tx) error { return tx.Put(key, []byte(value)) })
}

func (s site) expectValue(key, expected string) {
	s.t.Helper()
	if actual := strings.TrimSpace(s.expectSuccess("get", key)); actual != expected {
		s.t.Errorf("%q is %q, expected %q", key, actual, expected)
	}
}

func TestClientDoesNotReturnToAnUnfencedFormerPrimary(t *testing.T) {
	north, south, _ := startPair(t)
	for _, sites := range [][2]site{{south, north}, {north, south}} { // afterwards each lists the other as its ancestor
		sites[0].expectSuccess("cluster", "promote")
		sites[1].waitUntilCurrent()
	}
	client := connectClient(t, north, south)
	north.forEachServer(north.Kill)
	south.expectSuccess("cluster", "promote", "--accept-loss")
	waitUntil(t, func() error { return putObject(newStepContext(t), client, "key", "in the south") })

	south.forEachServer(south.Kill)
	north.forEachServer(north.Restart)
	requireNoError(t, north.WaitUntilReady(newStepContext(t)))
	north.expectValue("key", "first")
	for startedAt := time.Now(); time.Since(startedAt) < 2*timeouts.Outage; time.Sleep(timeouts.Stall) {
		if err := putObject(newStepContext(t), client, "key", "misdirected"); !errors.Is(err, qgraph.ErrUnavailable) {
			t.Fatalf("got %v, expected %v", err, qgraph.ErrUnavailable)
		}
	}

	// The fence needs no quorum, and a server that has missed it gets it from the others.
	requireNoError(t, errors.Join(north.Kill(1), north.Kill(2)))
	south.forEachServer(south.Restart)
	north.waitForRole("a fenced cluster", func(role status.ClusterRole) bool { return role.Name == status.RoleFenced })
	south.forEachServer(south.Kill)
	requireNoError(t, errors.Join(north.Restart(1), north.Restart(2), north.WaitUntilReady(newStepContext(t))))
	north.expectFailure("is fenced", "put", "key", "misdirected")
}

func TestSwitchLeavesNoConsumerBehindUnlessToldTo(t *testing.T) {
	primary, standby, _ := startPair(t)
	for _, name := range []string{"stopped", "unaffected"} {
		primary.expectSuccess("changes", "consumer", "create", name, "--prefix", name+"/")
	}
	primary.expectSuccess("put", "stopped/1", "unprocessed")
	standby.expectFailure(`the consumers ["stopped"] have not caught up`, "cluster", "promote")
	primary.expectSuccess("put", "key", "second")
	standby.expectSuccess("cluster", "promote", "--expire-consumers")
	standby.expectValue("key", "second")
	standby.expectFailure("reset it", "changes", "--consumer=stopped", "--exec=cat")
	standby.expectSuccess("put", "unaffected/1", "new")
	if output := standby.expectSuccess("changes", "--consumer=unaffected", "--exec=cat"); !strings.Contains(output, "unaffected/1") {
		t.Errorf("the consumer that had caught up got %q, expected unaffected/1", output)
	}
}

func TestPromotionOfAPausedPrimaryCancelsTheSwitch(t *testing.T) {
	primary, standby, _ := startPair(t)
	client := connectClient(t, primary)
	primary.expectSuccess("changes", "consumer", "create", "slow")
	primary.expectSuccess("changes", "consumer", "create", "complete", "--prefix=invoice/")
	// The consumer's worker lets the switch begin, and then keeps it from finishing.
	stopWorkers := startWorkers(t, func(ctx context.Context) {
		_ = client.Consume(ctx, "slow", qgraph.ConsumeOptions{}, func([]qgraph.CommittedTransaction) error { // until ctx ends
			time.Sleep(500 * time.Millisecond) // so there are always later transactions
			if report, err := primary.GetStatus(ctx); err == nil && report.Role.Name == status.RolePaused {
				<-ctx.Done()
			}
			return ctx.Err()
		})
	}, func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			_ = putObject(ctx, client, "busy", "") // it fails during the pause
		}
	})
	primary.expectSuccess("put", "key", "before the pause")
	stalled := standby.startCommand("cluster", "promote")
	primary.waitForRole("a paused primary", func(role status.ClusterRole) bool { return role.Name == status.RolePaused })
	requireNoError(t, stalled.Process.Signal(syscall.SIGSTOP))
	stopWorkers()
	primary.expectFailure("no writes during a switch", "put", "key", "refused")
	primary.expectValue("key", "before the pause")
	// The switch may have found that consumer complete already, and would lose the reset.
	resetCtx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := client.ResetConsumer(resetCtx, "complete", qgraph.ConsumerOptions{After: qgraph.CursorEarliest, Prefixes: []string{"invoice/"}}); err == nil {
		t.Error("a paused primary has reset a consumer")
	}

	primary.expectSuccess("cluster", "promote")
	primary.expectSuccess("put", "key", "after the cancellation")
	primary.expectSuccess("changes", "consumer", "delete", "slow")
	requireNoError(t, stalled.Process.Signal(syscall.SIGCONT))
	if stalled.wait() == nil {
		t.Fatal("the cancelled switch has finished")
	}
	primary.expectSuccess("put", "key", "after the stalled command")
	standby.expectSuccess("cluster", "promote")
	standby.expectValue("key", "after the stalled command")
}

func TestStandbyFollowsIndexesThatItsObjectsViolateInBetween(t *testing.T) {
	primary, standby, follower := startPair(t)
	createIndex := func() {
		primary.expectSuccess("index", "create", "plates", "--prefix=truck/", "--field=plate", "--unique")
	}
	putTruck := func(number, plate int) {
		primary.expectSuccess("put", formatTruckKey(number), fmt.Sprintf(`{"plate":%d}`, plate))
	}
	putTruck(1, 1)
	createIndex()
	standby.waitUntilCurrent()
	for _, change := range []func(){
		func() { primary.expectSuccess("index", "drop", "plates"); putTruck(2, 1) },
		func() { putTruck(2, 2); createIndex() },
	} {
		requireNoError(t, follower.Process.Signal(syscall.SIGSTOP)) // so the changes share a window
		change()
		requireNoError(t, follower.Process.Signal(syscall.SIGCONT))
		standby.waitUntilCurrent()
	}
	standby.expectSuccess("cluster", "promote", "--accept-loss")
	standby.expectFailure("unique", "put", formatTruckKey(3), `{"plate":2}`)
	standby.expectSuccess("verify")
}

func TestStandbyIsSeededAgainAfterAGapInTheFeed(t *testing.T) {
	primary, standby, follower := startPair(t)
	follower.kill()
	report, err := standby.GetStatus(newStepContext(t))
	requireNoError(t, err)
	primary.expectSuccess("changes", "consumer", "delete", "standby-"+report.ClusterID)
	primary.expectSuccess("changes", "disable")
	primary.expectSuccess("delete", "key")
	primary.expectSuccess("changes", "enable")
	primary.expectSuccess("put", "other", "after the gap")
	standby.startCommand("standby", "follow")
	standby.waitForRole("a request for a seeding", func(role status.ClusterRole) bool {
		return role.Standby != nil && strings.Contains(role.Standby.Error, "--discard-data")
	})
	standby.expectSuccess("standby", "init", "--primary", primary.joinAddresses(), "--discard-data")
	standby.waitUntilCurrent()
	standby.expectSuccess("cluster", "promote")
	standby.expectValue("other", "after the gap")
	standby.expectFailure("not found", "get", "key")
}
