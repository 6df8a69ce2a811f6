package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// startPlateCluster has a unique index on the plates of trucks.
func startPlateCluster(t *testing.T, shardCount int) (addressFlag string) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: shardCount})
	index := qgraph.Index{Name: "plate", Prefix: "truck/", Fields: []string{"plate"}, Unique: true}
	requireNoError(t, connectTo(t, local, 0).CreateIndex(newStepContext(t), index))
	return formatAddressFlag(local)
}

func writeRows(t *testing.T, rows ...string) (path string) {
	path = filepath.Join(t.TempDir(), "input.jsonl")
	requireNoError(t, os.WriteFile(path, []byte(strings.Join(rows, "")), 0o600))
	return path
}

// formatRows returns count lines. format has the line's number as its first argument, and that plus offset as its second.
func formatRows(count int, format string, offset int) string {
	var rows strings.Builder
	for number := range count {
		fmt.Fprintf(&rows, format+"\n", number, number+offset)
	}
	return rows.String()
}

// Each of the two shards gets batches that need plates that the other frees. So no order of the batches succeeds.
func TestImportReusesUniqueValuesThatEarlierRowsFree(t *testing.T) {
	const truckCount, oldRow, newRow = 1500, `{"key":"truck/old%d","plate":%d}`, `{"key":"truck/new%d","plate":%d}`
	address := startPlateCluster(t, 2)
	expectPlates := func(offset int) {
		t.Helper()
		keys := formatRows(truckCount, "truck/new%[1]d", 0)
		expectOutput(t, keys, "scan", "--index=plate", "--keys-only", address)
		expectOutput(t, "truck/new0\n", "scan", "--index=plate", fmt.Sprint("--equal=", offset), "--keys-only", address)
	}
	expectSuccess(t, "import", writeRows(t, formatRows(truckCount, oldRow, 0)), address)
	expectSuccess(t, "import", writeRows(t, formatRows(truckCount, `{"key":"truck/old%[1]d","exists":false}`, 0), formatRows(truckCount, newRow, 0)), address)
	expectPlates(0)

	// Each row takes the plate that the row before it has freed. Together they exceed what the loader defers at once.
	largeRow := `{"notes":"` + strings.Repeat("x", 16<<10) + `",` + newRow[1:]
	expectSuccess(t, "import", writeRows(t, formatRows(truckCount, largeRow, -1)), address)
	expectPlates(-1)

	// Each key has three rows.
	rows := []string{formatRows(truckCount, newRow, truckCount), formatRows(truckCount, newRow, 0), formatRows(truckCount, newRow, -1)}
	expectSuccess(t, "import", writeRows(t, rows...), "--duplicates=last", address)
	expectPlates(-1)
}

// The last row of each key needs the value of another, and more rows lie between them than one transaction takes.
func TestImportSwapsUniqueValuesThroughTemporaryOnes(t *testing.T) {
	const truckCount, firstRow, secondRow = 1100, `{"key":"truck/a%d","plate":%d}`, `{"key":"truck/b%d","plate":%d}`
	address := startPlateCluster(t, 16)
	expectSuccess(t, "import", writeRows(t, formatRows(truckCount, firstRow, 0), formatRows(truckCount, secondRow, truckCount)), address)
	rows := []string{formatRows(truckCount, firstRow, -truckCount), formatRows(truckCount, secondRow, 0), formatRows(truckCount, firstRow, truckCount)}
	expectSuccess(t, "import", writeRows(t, rows...), "--duplicates=last", address)
	keys := formatRows(truckCount, "truck/b%[1]d", 0) + formatRows(truckCount, "truck/a%[1]d", 0)
	expectOutput(t, keys, "scan", "--index=plate", "--start=0", "--keys-only", address)
}

// No order of the rows is valid, and each rotation among three keys spans several batches.
func TestImportRotatesUniqueValuesUnlessOneIsADuplicate(t *testing.T) {
	const truckCount = 400
	address := startPlateCluster(t, 16)
	formatRotation := func(offset int) (rows []string) {
		for index, name := range []string{"a", "b", "c"} {
			rows = append(rows, formatRows(truckCount, `{"key":"truck/`+name+`%d","plate":%d}`, (index+offset)%3*truckCount))
		}
		return rows
	}
	expectSuccess(t, "import", writeRows(t, formatRotation(0)...), address)
	expectSuccess(t, "import", writeRows(t, formatRotation(1)...), address)
	keys := formatRows(truckCount, "truck/c%[1]d", 0) + formatRows(truckCount, "truck/a%[1]d", 0) + formatRows(truckCount, "truck/b%[1]d", 0)
	expectOutput(t, keys, "scan", "--index=plate", "--keys-only", address)

	expectFailure(t, "unique index violated", "import", writeRows(t, formatRotation(2)[:2]...), address)
	expectOutput(t, keys, "scan", "--index=plate", "--keys-only", address)
}

// The rows fit one transaction, but not one batch of the loader.
func TestImportRotatesUniqueValuesOfMoreThanOneBatch(t *testing.T) {
	const truckCount = 12
	importRotation := func(paddingBytes int) error {
		address := startPlateCluster(t, 1)
		var rows []string
		for index := range truckCount {
			rows = append(rows, fmt.Sprintf(`{"key":"truck/%d","plate":%d,"padding":%q}`+"\n", index, (index+1)%truckCount, strings.Repeat("x", paddingBytes)))
		}
		expectSuccess(t, "import", writeRows(t, formatRows(truckCount, `{"key":"truck/%d","plate":%d}`, 0)), address)
		_, stderr, err := runCommand(t, "import", writeRows(t, rows...), address)
		if err != nil && !strings.Contains(stderr, "unique index violated") {
			t.Fatalf("the import returned %v: %s", err, stderr)
		}
		return err
	}
	requireNoError(t, importRotation(1))
	knownbug.ExpectFailure(t, importRotation(200<<10))
}

func TestImportReportsEveryRowThatItHasStoredAfterAViolation(t *testing.T) {
	address := startPlateCluster(t, 16)
	path := writeRows(t, `{"key":"truck/copy","plate":7}`+"\n", formatRows(20_000, `{"key":"truck/%d","plate":%d}`, 0))
	_, stderr, err := runCommand(t, "import", path, address)
	reported := regexp.MustCompile(`unique index violated.*truck/copy.*; (\d+) rows were imported`).FindStringSubmatch(stderr)
	if err == nil || reported == nil {
		t.Fatalf("got %v and %q, expected a unique violation with a count", err, stderr)
	}
	expectOutput(t, reported[1]+"\n", "scan", "truck/", "--count", address)
}
