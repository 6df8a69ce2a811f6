package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
)

func TestClientFollowsOnlyAClusterRestoredFromItsOwn(t *testing.T) {
	addresses := reserveAddresses(t, 3)
	backupPath := filepath.Join(t.TempDir(), "backup")
	own := startClusterAt(t, addresses[:1])
	client := connect(t, qgraph.Config{Addresses: addresses[:2]})
	putObject(t, client, "key", "in the backup")
	expectSuccess(t, "backup", backupPath, own.formatAddressFlag())
	putObject(t, client, "key", "in the cache")

	unrelated := startClusterAt(t, addresses[1:2])
	own.kill()
	// A commit that is sent before the client has seen the connection end would have an unknown outcome.
	expectErrorIs(t, client.View(newStepContext(t), func(tx *qgraph.Tx) error { _, err := tx.Get("key"); return err }), qgraph.ErrUnavailable)
	for start := time.Now(); time.Since(start) < 4*time.Second; time.Sleep(50 * time.Millisecond) {
		err := client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put("key", []byte("misdirected")) })
		if !errors.Is(err, qgraph.ErrUnavailable) {
			t.Fatalf("an update while the client's cluster is down returned %v, expected ErrUnavailable", err)
		}
	}
	expectOutput(t, "", "export", unrelated.formatAddressFlag())
	unrelated.kill()

	// The client never connects to the first successor, so it has to recognize an indirect one.
	for _, address := range []string{addresses[2], addresses[1]} {
		successor := startClusterAt(t, []string{address})
		expectSuccess(t, "restore", backupPath, successor.formatAddressFlag())
		expectSuccess(t, "backup", backupPath, successor.formatAddressFlag())
	}
	expectSuccess(t, "cluster", "promote", "--accept-loss", "--address", addresses[1]) // the first successor still serves
	waitUntil(t, func() error { return client.View(newStepContext(t), func(*qgraph.Tx) error { return nil }) })
	if value := string(getObjects(t, client, "key")[0].Value); value != "in the backup" {
		t.Errorf("the client reads %q from the restored cluster", value)
	}
}

func TestAddressesOfTwoClustersAreRefused(t *testing.T) {
	addresses := reserveAddresses(t, 6)
	both := slices.Concat(startClusterAt(t, addresses[:3]), startClusterAt(t, addresses[3:]))
	backupPath := filepath.Join(t.TempDir(), "backup")
	expectSuccess(t, "backup", backupPath, both[:3].formatAddressFlag())
	for _, arguments := range [][]string{
		{"put", "key", "value"}, {"get", "key"}, {"status"}, {"verify"}, {"export"}, {"backup", backupPath},
		{"restore", backupPath}, {"cluster", "wait"}, {"cluster", "undrain", "s1"}, {"init"},
	} {
		expectFailure(t, "different clusters", append(arguments, both.formatAddressFlag())...)
	}
	if _, err := qgraph.Connect(t.Context(), qgraph.Config{Addresses: addresses}); !errors.Is(err, qgraph.ErrInvalid) {
		t.Errorf("Connect returned %v, expected ErrInvalid", err)
	}
}

func TestStatusDoesNotCountAServerOfAnotherCluster(t *testing.T) {
	servers := startClusterAt(t, reserveAddresses(t, 3))
	servers[:1].kill()
	other := newServerProcesses(t, servers[:1].listAddresses()) // its server gets ID 1 too
	other[0].name = "other"
	other.start(t)
	expectSuccess(t, other.listInitArguments()...)
	row := getStatusReport(t, servers[1].address).Servers[0]
	if row.State != "unreachable" || !strings.Contains(row.Error, "belongs to cluster") {
		t.Errorf("s1 is %s with the error %q, expected it to be unreachable", row.State, row.Error)
	}
}

func TestInitRefusesTheSecondHalfOfTheServers(t *testing.T) {
	servers := newServerProcesses(t, reserveAddresses(t, 6))
	servers.start(t)
	expectSuccess(t, append(servers[:3].listInitArguments(), servers.formatAddressFlag())...)
	expectFailure(t, "--join", append(servers[3:].listInitArguments(), servers.formatAddressFlag())...)
}

func TestConcurrentInitsCreateOneCluster(t *testing.T) {
	for round := range 5 {
		t.Run(fmt.Sprint("round ", round), func(t *testing.T) {
			servers := newServerProcesses(t, reserveAddresses(t, 5))
			servers.start(t)
			outputs := make([]string, len(servers))
			var commands sync.WaitGroup
			for index := range servers {
				first := index * (round % 2) // in odd rounds, each command lists the servers in another order
				arguments := slices.Concat(servers[first:], servers[:first]).listInitArguments()
				commands.Go(func() {
					stdout, stderr, err := runCommand(t, arguments...)
					if err != nil {
						t.Errorf("init %d: %v: %s", index, err, stderr)
					}
					outputs[index] = stdout
				})
			}
			commands.Wait()
			if distinct := slices.Compact(outputs); len(distinct) != 1 {
				t.Fatalf("the commands printed %q, expected one cluster", distinct)
			}
			expectSuccess(t, "put", "key", "value", servers.formatAddressFlag())
		})
	}
}
