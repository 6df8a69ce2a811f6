package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestImportExportBackupAndRestore(t *testing.T) {
	expected := []string{
		`{"key":"binary","value_base64":"/wAB","counters":{}}` + "\n",
		`{"key":"depot/7 ","value":"<Zoë>\r\n","refs":[{"label":"","key":"b"},{"label":"","key":"a"}],"counters":{"a":-9223372036854775808,"b":2}}` + "\n",
	}
	for index := range 3000 { // several pages per shard
		expected = append(expected, fmt.Sprintf(`{"key":"truck/%04d","value":"%s","counters":{"%s":%d}}`+"\n", index, strings.Repeat("v", 500), strings.Repeat("n", 250), index+1))
	}
	directory := t.TempDir()
	inputPath, backupPath := filepath.Join(directory, "input.jsonl"), filepath.Join(directory, "backup")
	laterCounterPath := filepath.Join(directory, "later.jsonl")
	requireNoError(t, os.WriteFile(laterCounterPath, []byte(`{"key":"binary","counters":{"later":1}}`), 0o600))
	superseded := `{"key":"truck/0000","counters":{"old":1}}` + "\n"
	requireNoError(t, os.WriteFile(inputPath, []byte(superseded+"{\n"+strings.Join(expected, "")), 0o600))
	expectExport := func(address string, expected []string, arguments ...string) {
		t.Helper()
		if actual := slices.Sorted(strings.Lines(expectSuccess(t, append(arguments, "export", address)...))); !slices.Equal(actual, expected) {
			t.Errorf("exported %d lines that start with %.500q, expected %d", len(actual), strings.Join(actual, ""), len(expected))
		}
	}

	source := formatAddressFlag(clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 2}))
	for range 2 {
		expectFailure(t, "line 2: invalid JSON", "import", "--duplicates=last", inputPath, source)
		expectExport(source, expected)
	}
	for _, name := range []string{"export.jsonl", "export.csv"} { // an import also resets the counters that an export lacks
		expectSuccess(t, "export", "--prefix=binary", filepath.Join(directory, name), source)
		expectSuccess(t, "import", laterCounterPath, source)
		expectSuccess(t, "import", filepath.Join(directory, name), source)
		expectExport(source, expected[:1], "--prefix=binary")
	}
	expectExport(source, expected[1:2], "--prefix=depot/")
	expectSuccess(t, "backup", backupPath, source)
	expectSuccess(t, "restore", "--check", backupPath)
	expectFailure(t, "not empty", "restore", backupPath, source)
	expectFailure(t, "not a qgraph backup", "restore", inputPath, source)

	target := formatAddressFlag(clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 5}))
	expectSuccess(t, "restore", backupPath, target)
	expectExport(target, expected)
}

func TestObjectsWithTheMostCountersAreImportedAndRestored(t *testing.T) {
	var counters, lines []string
	for number := range keyspace.MaxCountersPerKey {
		counters = append(counters, fmt.Sprintf(`"%02x":%d`, number, number+1))
	}
	for number := range 500 {
		lines = append(lines, fmt.Sprintf(`{"key":"{a}%03d","value":"","counters":{%s}}`+"\n", number, strings.Join(counters, ",")))
	}
	source, backupPath := formatAddressFlag(clustertest.Start(t, singleServer)), filepath.Join(t.TempDir(), "backup")
	importLines(t, source, lines)
	expectSuccess(t, "backup", backupPath, source)
	target := formatAddressFlag(clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 4}))
	expectSuccess(t, "restore", backupPath, target)
	expectSameText(t, getSortedExport(t, target), strings.Join(lines, ""))
}
