package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

func TestOnlyAPromotionMovesClientsToARestoredCluster(t *testing.T) {
	addresses, backupPath := reserveAddresses(t, 2), filepath.Join(t.TempDir(), "backup")
	config := qgraph.Config{Addresses: addresses}
	primary := startClusterAt(t, addresses[:1])
	client := connect(t, config)
	putObject(t, client, "key", "in the backup")
	expectSuccess(t, "backup", backupPath, primary.formatAddressFlag())
	putObject(t, client, "key", "in the primary")
	expectFailure(t, "not restored", "cluster", "promote", primary.formatAddressFlag())
	checkValue := func(client *qgraph.Client, expected string) error {
		return client.View(newStepContext(t), func(tx *qgraph.Tx) error {
			object, err := tx.Get("key")
			if err == nil && string(object.Value) != expected {
				err = fmt.Errorf("read %q, expected %q", object.Value, expected)
			}
			return err
		})
	}

	drill := startClusterAt(t, addresses[1:])
	expectSuccess(t, "restore", backupPath, drill.formatAddressFlag())
	if output := expectSuccess(t, "status", drill.formatAddressFlag()); !strings.Contains(output, "restored copy") {
		t.Errorf("status does not say that the cluster is a copy:\n%s", output)
	}
	for range 8 { // a client dials its addresses in random order
		requireNoError(t, checkValue(connect(t, config), "in the primary"))
	}

	primary.kill()
	// The client's first search lasts until calls fail, and only the later ones consider other clusters.
	expectErrorIs(t, checkValue(client, "in the primary"), qgraph.ErrUnavailable)
	for startedAt := time.Now(); time.Since(startedAt) < 2*timeouts.Outage && !t.Failed(); time.Sleep(timeouts.Stall) {
		expectErrorIs(t, checkValue(client, "in the primary"), qgraph.ErrUnavailable)
	}
	_, err := qgraph.Connect(newStepContext(t), config)
	expectErrorIs(t, err, qgraph.ErrUnavailable)
	expectFailure(t, "qgraph cluster promote", "put", "key", "misdirected", "--address", strings.Join(addresses, ","))
	drillClient := connect(t, qgraph.Config{Addresses: addresses[1:]})
	requireNoError(t, checkValue(drillClient, "in the backup"))
	putObject(t, drillClient, "key", "in the copy")

	primary.start(t)
	waitUntil(t, func() error { return checkValue(client, "in the primary") })

	primary.kill()
	for range 2 {
		expectSuccess(t, "cluster", "promote", drill.formatAddressFlag())
	}
	waitUntil(t, func() error { return checkValue(client, "in the copy") })
	requireNoError(t, checkValue(connect(t, config), "in the copy"))
	primary.start(t)
	for range 8 {
		requireNoError(t, checkValue(connect(t, config), "in the copy"))
	}
}
