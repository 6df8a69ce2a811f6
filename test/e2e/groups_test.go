package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// readGroups returns the group of each object that has one, and whether it is declared.
func readGroups(t *testing.T, local *devcluster.Cluster) map[string]string {
	connected, err := session.Connect(newStepContext(t), session.Config{Addresses: local.GetAddresses()})
	requireNoError(t, err)
	defer connected.Close()
	var mutex sync.Mutex
	groups := map[string]string{}
	requireNoError(t, backup.ReadLocations(newStepContext(t), connected, func(_ int, objects []*wire.SnapshotObject) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, object := range objects {
			if object.Placement != nil {
				groups[object.Key] = fmt.Sprint(object.Placement.Group, object.Placement.IsDeclared)
			}
		}
		return nil
	}))
	return groups
}

func expectSameShard(t *testing.T, addressFlag string, keys ...string) {
	t.Helper()
	shards := map[uint32]bool{}
	for _, key := range keys {
		var location struct {
			Shard    uint32
			Replicas []string
			Leader   string
		}
		requireNoError(t, json.Unmarshal([]byte(expectSuccess(t, "locate", "--json", key, addressFlag)), &location))
		if shards[location.Shard] = true; len(shards) > 1 || !slices.Contains(location.Replicas, location.Leader) {
			t.Fatalf("%s is at %+v, expected the shard of %s and a leader among the replicas", key, location, keys[0])
		}
	}
}

func TestGroupsSurviveImportBackupAndRestore(t *testing.T) {
	const truckCount = 3000
	input := "key,value,depot,counter:trips\n"
	for index := range truckCount {
		input += fmt.Sprintf("truck/%d,red,%d,%d\n", index, index%100, index)
	}
	inputPath, backupPath := filepath.Join(t.TempDir(), "input.csv"), filepath.Join(t.TempDir(), "backup")
	requireNoError(t, os.WriteFile(inputPath, []byte(input), 0o600))
	sourceCluster := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 32})
	source := formatAddressFlag(sourceCluster)
	exportLines := func(addressFlag string) []string {
		return slices.Sorted(strings.Lines(expectSuccess(t, "export", addressFlag)))
	}
	expectSuccess(t, "put", "depot/7", "", "--group=depot/7", source)
	expectSuccess(t, "import", inputPath, "--ignore-field=depot", source)
	expected := exportLines(source)

	expectSuccess(t, "import", inputPath, "--group-field=depot=depot/", source)
	expectSuccess(t, "import", inputPath, "--ignore-field=depot", source) // keeps the groups
	expectSuccess(t, "set-group", "truck/1", "depot/7", source)
	expectSuccess(t, "set-group", "truck/2", "", source)
	expectFailure(t, "does not exist", "set-group", "absent", "depot/7", source)
	requireNoError(t, connectTo(t, sourceCluster, 0).Update(newStepContext(t), func(tx *qgraph.Tx) error {
		return (*txn.Tx)(tx).ChangeGroup(&wire.GroupChange{Key: "truck/2", Group: keyspace.HashGroup("depot/7")})
	}))
	expectSuccess(t, "backup", backupPath, source)

	targetCluster := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 21})
	target := formatAddressFlag(targetCluster)
	expectSuccess(t, "restore", backupPath, target)
	for _, addressFlag := range []string{source, target} {
		expectSameShard(t, addressFlag, "{depot/7}", "depot/7", "truck/7", "truck/2907", "truck/1", "truck/2")
		if actual := exportLines(addressFlag); !slices.Equal(actual, expected) {
			t.Errorf("the export has %d lines, which differ from the %d before the moves", len(actual), len(expected))
		}
		if report := expectSuccess(t, "verify", addressFlag); !strings.Contains(report, "objects: 0 are misplaced") || strings.Contains(report, " 0 moved") {
			t.Errorf("verify has checked no moved object:\n%s", report)
		}
	}
	if groups := readGroups(t, sourceCluster); len(groups) != truckCount+1 || !maps.Equal(groups, readGroups(t, targetCluster)) {
		t.Errorf("the groups of %d objects differ after the restore, or are not all", len(groups))
	}
}
