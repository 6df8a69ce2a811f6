package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Each of the two shards gets one batch, which needs a plate that the other frees. So no order of the batches succeeds.
func TestImportReusesUniqueValuesThatEarlierRowsFree(t *testing.T) {
	const truckCount = 20
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 2})
	address, path := formatAddressFlag(local), filepath.Join(t.TempDir(), "input.jsonl")
	writeInput := func(rows string) string {
		requireNoError(t, os.WriteFile(path, []byte(rows), 0o600))
		return path
	}
	index := qgraph.Index{Name: "plate", Prefix: "truck/", Fields: []string{"plate"}, Unique: true}
	requireNoError(t, connectTo(t, local, 0).CreateIndex(newStepContext(t), index))
	var oldRows, deletionRows, newRows string
	for plate := range truckCount {
		oldRows += fmt.Sprintf(`{"key":"truck/old%d","plate":%[1]d}`+"\n", plate)
		deletionRows += fmt.Sprintf(`{"key":"truck/old%d","exists":false}`+"\n", plate)
		newRows += fmt.Sprintf(`{"key":"truck/new%d","plate":%[1]d}`+"\n", plate)
	}
	expectSuccess(t, "import", writeInput(oldRows), address)

	_, stderr, violation := runCommand(t, "import", writeInput(deletionRows+newRows), address)
	if violation != nil {
		if !strings.Contains(stderr, "unique index violated") || !strings.Contains(stderr, "import those rows first") {
			t.Fatalf("got %q, expected a unique violation with advice on the order of rows", stderr)
		}
		expectSuccess(t, "import", writeInput(deletionRows), address)
		expectSuccess(t, "import", writeInput(deletionRows+newRows), address)
	}
	if exported := expectSuccess(t, "export", address); strings.Count(exported, "truck/new") != truckCount || strings.Contains(exported, "truck/old") {
		t.Errorf("got %s, expected only %d new trucks", exported, truckCount)
	}
	knownbug.ExpectFailure(t, violation)
}
