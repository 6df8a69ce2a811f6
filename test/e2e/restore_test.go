package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// writeTruckBackup returns the path of a backup with objectCount trucks.
func writeTruckBackup(t *testing.T, objectCount int) string {
	var lines []byte
	for index := range objectCount {
		lines = fmt.Appendf(lines, `{"key":%q,"value":"from the backup"}`+"\n", formatTruckKey(index))
	}
	inputPath, backupPath := filepath.Join(t.TempDir(), "trucks.jsonl"), filepath.Join(t.TempDir(), "backup")
	requireNoError(t, os.WriteFile(inputPath, lines, 0o600))
	source := startClusterAt(t, reserveAddresses(t, 1))
	defer source.kill()
	expectSuccess(t, "import", inputPath, source.formatAddressFlag())
	expectSuccess(t, "backup", backupPath, source.formatAddressFlag())
	return backupPath
}

func TestClusterRefusesClientsUntilItsRestoreHasFinished(t *testing.T) {
	const objectCount = 20_000
	backupPath := writeTruckBackup(t, objectCount)
	// The restore commits a batch for each of 1,024 shards, and the latency spreads these over about a second.
	config := devcluster.Config{ServerCount: 3, FaultTolerance: 1}
	config.Conditions.Latency = 15 * time.Millisecond
	local := clustertest.Start(t, config)
	addressFlag := formatAddressFlag(local)
	activeClient, idleClient := connectTo(t, local, 0), connectTo(t, local, 1)
	getObjects(t, activeClient, formatTruckKey(0))

	stopRestore := startBackground(t, exec.Command(clustertest.BuildBinary(t), "restore", backupPath, addressFlag))
	waitUntil(t, func() error {
		report, err := local.GetStatus(newStepContext(t))
		requireNoError(t, err)
		var commitCount uint64
		for _, server := range report.Servers {
			commitCount += server.Counters["commits_coordinated"]
		}
		if commitCount < 50 {
			return fmt.Errorf("the restore has made %d commits", commitCount)
		}
		return nil
	})
	if stopRestore(syscall.SIGKILL) == nil {
		t.Fatal("the restore finished before it was interrupted")
	}

	expectRefusals := func() {
		t.Helper()
		for _, client := range []*qgraph.Client{activeClient, idleClient} {
			err := client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put(formatTruckKey(0), nil) })
			if !errors.Is(err, qgraph.ErrUnavailable) || !strings.Contains(err.Error(), "unfinished restore") {
				t.Errorf("an update returned %v, expected ErrUnavailable because of the restore", err)
			}
		}
		for _, arguments := range [][]string{{"export", filepath.Join(t.TempDir(), "export")}, {"verify"}, {"get", "key"}} {
			expectFailure(t, "unfinished restore", append(arguments, addressFlag)...)
		}
		response, err := http.Post(local.GetURL(2)+"/v1/get", "application/json", strings.NewReader(`{"keys":["key"]}`))
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("an HTTP read returned %s, expected status 503", response.Status)
		}
		if text, _, _ := runCommand(t, "status", addressFlag); !strings.Contains(text, "unfinished restore") {
			t.Errorf("status does not mention the restore:\n%s", text)
		}
	}
	expectRefusals()
	applyToServers(t, local.Kill, 0, 1, 2)
	applyToServers(t, local.Restart, 0, 1, 2)
	requireNoError(t, local.WaitUntilReady(newStepContext(t)))
	expectRefusals()

	requireNoError(t, local.Kill(2))
	expectSuccess(t, "restore", backupPath, addressFlag)
	if count := strings.Count(expectSuccess(t, "export", addressFlag), "from the backup"); count != objectCount {
		t.Errorf("the cluster has %d restored objects, expected %d", count, objectCount)
	}
	putObject(t, activeClient, "key", "value")
}

func TestRestoreNeverOverwritesAnAcknowledgedCommit(t *testing.T) {
	const objectCount, writeCount = 20_000, 20
	backupPath := writeTruckBackup(t, objectCount)
	var keys []string
	for index := range writeCount {
		keys = append(keys, formatTruckKey(index*objectCount/writeCount))
	}
	for delay := time.Duration(0); delay < 150*time.Millisecond; delay += 10 * time.Millisecond {
		t.Run(fmt.Sprint("commit after ", delay), func(t *testing.T) {
			servers := startClusterAt(t, reserveAddresses(t, 3))
			config := qgraph.Config{Addresses: servers.listAddresses()}
			client, commitResult := connect(t, config), make(chan error, 1)
			time.AfterFunc(delay, func() {
				ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
				defer cancel()
				commitResult <- client.Update(ctx, func(tx *qgraph.Tx) (err error) {
					for _, key := range keys {
						err = errors.Join(err, tx.Put(key, []byte("from the client")))
					}
					return err
				})
			})
			_, stderr, err := runCommand(t, "restore", backupPath, servers.formatAddressFlag())
			if err != nil && !strings.Contains(stderr, "not empty") {
				t.Fatalf("restore: %v: %s", err, stderr)
			}
			expected := "from the client"
			if err := <-commitResult; errors.Is(err, qgraph.ErrUnavailable) {
				expected = "from the backup"
			} else {
				requireNoError(t, err)
			}
			for _, object := range getObjects(t, connect(t, config), keys...) {
				if string(object.Value) != expected {
					t.Fatalf("%s is %q, expected %q", object.Key, object.Value, expected)
				}
			}
		})
	}
}
