package standby

import (
	"bufio"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// killPromotionAfterSeal leaves the standby sealed by a planned switch, and its primary fenced.
func (s site) killPromotionAfterSeal() {
	connected, err := session.Connect(newStepContext(s.t), session.Config{Addresses: s.GetAddresses(), IsMaintenance: true})
	requireNoError(s.t, err)
	defer connected.Close()
	// The command then waits for this server's timeout when it publishes the metadata, which follows the seal.
	requireNoError(s.t, s.Pause(serverCount-1))
	command := s.startCommand("cluster", "promote")
	waitUntil(s.t, func() error {
		return connected.Engine.Run(newStepContext(s.t), txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
			control, err := tx.Get(keyspace.StandbyPrefix + "control")
			if phase := gjson.GetBytes(control.Value, "phase").Str; err == nil && phase != "sealed" {
				return fmt.Errorf("the phase is %q, expected sealed", phase)
			}
			return err
		})
	})
	command.kill()
	requireNoError(s.t, s.Resume(serverCount-1))
}

func TestInterruptedSwitchDoesNotOverrideALaterPromotionOfThePrimary(t *testing.T) {
	north, south, _ := startPair(t)
	north.expectSuccess("changes", "consumer", "create", "billing", "--prefix=invoice/")
	south.killPromotionAfterSeal()
	north.expectSuccess("cluster", "promote", "--accept-loss")
	north.expectSuccess("put", "key", "after the second promotion")
	north.waitForRole("a confirmed fence", func(role status.ClusterRole) bool { return role.Former.IsFenced })
	south.expectFailure("has been promoted again", "cluster", "promote")
	south.expectFailure("is a standby", "put", "key", "misdirected")
	north.expectValue("key", "after the second promotion")

	if output := south.expectSuccess("cluster", "promote", "--accept-loss"); !strings.Contains(output, "it lacks the transactions") {
		t.Errorf("the promotion has printed %q, expected a report of the loss", output)
	}
	north.waitForRole("a fenced cluster", func(role status.ClusterRole) bool { return role.Name == status.RoleFenced })
	south.expectFailure("reset it", "changes", "--consumer=billing", "--exec=cat")
	if output := south.expectSuccess("standby", "lost"); !strings.Contains(output, "after the second promotion") {
		t.Errorf("the lost transactions are %q, expected the last commit of the former primary", output)
	}
}

func TestConsumerContinuesAfterAnImmediateSwitchBack(t *testing.T) {
	north, south, _ := startPair(t)
	north.expectSuccess("changes", "consumer", "create", "billing")
	for number, sites := range [][2]site{{north, south}, {south, north}, {north, south}, {south, north}} {
		key := fmt.Sprint("invoice/", number)
		sites[0].expectSuccess("put", key, "unpaid")
		if output := sites[0].expectSuccess("changes", "--consumer=billing", "--json", "--exec=cat"); gjson.Get(output, "changes.0.key").Str != key {
			t.Fatalf("the consumer got %q, expected %s first", output, key)
		}
		sites[1].waitForRole("a standby", func(role status.ClusterRole) bool { return role.Name == status.RoleStandby })
		sites[1].expectSuccess("cluster", "promote")
	}
}

func TestWaitingBackupOutlastsARestartOfTheStandby(t *testing.T) {
	_, south, _ := startPair(t)
	archivePath := t.TempDir()
	backup := south.newCommand(t.Context(), "backup", "--continuous", archivePath)
	messages, err := backup.StderrPipe()
	requireNoError(t, err)
	requireNoError(t, backup.Start())
	defer backgroundCommand{backup, backup.Wait}.kill()
	if line, err := bufio.NewReader(messages).ReadString('\n'); !strings.HasPrefix(line, "waiting:") {
		t.Fatalf("the backup wrote %q, with the error %v, expected it to wait", line, err)
	}
	south.forEachServer(south.Kill)
	time.Sleep(3 * time.Second) // it connects once a second
	south.forEachServer(south.Restart)
	south.waitUntilCurrent()
	south.expectSuccess("cluster", "promote")
	waitUntil(t, func() error {
		_, err := south.runCommand("export", "--archive", archivePath, "--as-of=latest")
		return err
	})
}

func TestContinuousBackupOfEachSiteHasTheOthersCommits(t *testing.T) {
	north, south, _ := startPair(t)
	archivePaths := map[site]string{north: t.TempDir(), south: t.TempDir()}
	for s, path := range archivePaths {
		s.startCommand("backup", "--continuous", path)
	}
	waitUntilArchived := func(s site, expectedKeys ...string) {
		waitUntil(t, func() error {
			output, err := s.runCommand("export", "--archive", archivePaths[s], "--as-of=latest")
			var keys []string
			for line := range strings.Lines(output) {
				keys = append(keys, gjson.Get(line, "key").Str)
			}
			if slices.Sort(keys); err == nil && !slices.Equal(keys, expectedKeys) {
				return fmt.Errorf("the archive has the keys %q, expected %q", keys, expectedKeys)
			}
			return err
		})
	}
	waitUntilArchived(north, "key")
	south.expectSuccess("cluster", "promote")
	south.expectSuccess("put", "south", "")
	waitUntilArchived(south, "key", "south")
	north.waitUntilCurrent()
	north.expectSuccess("cluster", "promote")
	north.expectSuccess("put", "north", "")
	waitUntilArchived(north, "key", "north", "south")
}

func TestClientWithoutAnyRequestMovesAfterASwitch(t *testing.T) {
	north, south, _ := startPair(t)
	reader, writer := connectClient(t, north, south), connectClient(t, north, south)
	south.expectSuccess("cluster", "promote")
	waitUntil(t, func() error { return putObject(newStepContext(t), writer, "key", "second") })
	waitUntil(t, func() error {
		return reader.View(newStepContext(t), func(tx *qgraph.Tx) error {
			object, err := tx.Get("key")
			if err == nil && string(object.Value) != "second" {
				t.Errorf("the value is %q, expected second", object.Value)
			}
			return err
		})
	})
}

// The standby is down during the primary's second promotion, so it has not received that fence.
func TestInterruptedSwitchNeedsThePrimary(t *testing.T) {
	north, south, _ := startPair(t)
	south.killPromotionAfterSeal()
	south.forEachServer(south.Kill)
	north.expectSuccess("cluster", "promote", "--accept-loss")
	north.expectSuccess("put", "key", "after the second promotion")
	north.expectSuccess("standby", "forget")
	north.forEachServer(north.Kill)
	south.forEachServer(south.Restart)
	south.waitForRole("a standby", func(role status.ClusterRole) bool { return role.Name == status.RoleStandby })
	south.expectFailure("needs the primary", "cluster", "promote")
	north.forEachServer(north.Restart)
	north.waitForRole("a primary", func(role status.ClusterRole) bool { return role.Name == status.RolePrimary })
	south.expectFailure("has been promoted again", "cluster", "promote")
	south.expectFailure("is a standby", "put", "key", "misdirected")

	north.forEachServer(north.Kill)
	if output := south.expectSuccess("cluster", "promote", "--accept-loss"); !strings.Contains(output, "it lacks the transactions") {
		t.Errorf("the promotion has printed %q, expected a report of the loss", output)
	}
}
