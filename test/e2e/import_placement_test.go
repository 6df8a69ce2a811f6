package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestImportPlacesLinkedObjectsTogether(t *testing.T) {
	const depotCount, truckCount = 40, 200
	config := devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 32}
	local := clustertest.Start(t, config)
	address := formatAddressFlag(local)
	// Depots and trailers precede the first reference, and the shipments are a later import.
	var rows, trucks, shipments []string
	for index := range truckCount {
		if index < depotCount {
			rows = append(rows, fmt.Sprintf(`{"key":"depot/%d"}`+"\n", index))
		}
		rows = append(rows, fmt.Sprintf(`{"key":"trailer/%d"}`+"\n", index))
		trucks = append(trucks, fmt.Sprintf(`{"key":"truck/%d","refs":{"depot":"depot/%d","trailer":"trailer/%[1]d","tariff":"tariff"}}`+"\n", index, index%depotCount))
		shipments = append(shipments, fmt.Sprintf(`{"key":"shipment/%d","refs":{"truck":"truck/%[1]d"}}`+"\n", index))
	}
	expectSuccess(t, "put", "depot/7", "", "--group=north", address)
	expectSuccess(t, "put", "tariff", "", address)
	importLines(t, address, append(rows, trucks...))
	importLines(t, address, shipments)
	groups := readGroups(t, local)
	for index := range truckCount {
		expected := strings.Fields(groups[fmt.Sprint("depot/", index%depotCount)] + " none")[0] + " false"
		for _, kind := range []string{"truck/", "trailer/", "shipment/"} {
			if actual := groups[fmt.Sprint(kind, index)]; actual != expected {
				t.Fatalf("%s%d has the group %q, expected that of its depot, %q", kind, index, actual, expected)
			}
		}
	}
	if expectSameShard(t, address, "{north}", "depot/7", "shipment/47"); groups["tariff"] != "" {
		t.Errorf("the tariff has the group %q, expected none", groups["tariff"])
	}

	importLines(t, address, strings.SplitAfter(strings.ReplaceAll(strings.Join(trucks, ""), `"depot/`, `"depot/1`), "\n"))
	if !maps.Equal(readGroups(t, local), groups) {
		t.Error("an import with other references has changed the groups of existing objects")
	}

	backupPath, target := filepath.Join(t.TempDir(), "backup"), clustertest.Start(t, config)
	expectSuccess(t, "backup", backupPath, address)
	expectSuccess(t, "restore", backupPath, formatAddressFlag(target))
	if !maps.Equal(readGroups(t, target), groups) {
		t.Error("the groups differ after a restore")
	}
	if count := getStatusReport(t, target.GetAddresses()[0]).Servers[0].Counters["objects_moved"]; count > 0 {
		t.Errorf("the restore has moved %d objects, expected it to create each in its group", count)
	}
}

func TestImportNeedsNoShardOfAReferent(t *testing.T) {
	const shardCount = 8
	local := clustertest.Start(t, devcluster.Config{ServerCount: 2, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: shardCount})
	address := "--address=" + local.GetAddresses()[0]
	layout, err := local.GetCaller().FetchLayout(newStepContext(t), local.GetAddresses()...)
	requireNoError(t, err)
	var keys, rows []string
	for index := range 200 {
		if key := fmt.Sprint("truck/", index); layout.Shards[keyspace.FindShard(key, shardCount)].Servers[0] == 1 {
			keys = append(keys, key)
			rows = append(rows, fmt.Sprintf(`{"key":%q,"value":"v","refs":{"trailer":"trailer/%d"}}`+"\n", key, index))
		}
	}
	requireNoError(t, local.Kill(1))
	importLines(t, address, rows)
	requireNoError(t, connect(t, qgraph.Config{Addresses: local.GetAddresses()[:1]}).View(newStepContext(t), func(tx *qgraph.Tx) error {
		for _, key := range keys {
			if _, err := tx.Get(key); err != nil {
				return err
			}
		}
		return nil
	}))
}
