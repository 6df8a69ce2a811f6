package e2e

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// Rows that are close together share a transaction. The result must be that of one import per row.
func TestRowsOfOneKeyHaveTheEffectOfSeparateImports(t *testing.T) {
	const (
		deletionRow = `{"key":"KEY","exists":false}`
		plainRow    = `{"key":"KEY","value":"plain"}`
		groupRow    = `{"key":"KEY","value":"grouped","depot":"8"}`
		countersRow = `{"key":"KEY","value":"counted","counters":{"loads":2}}`
	)
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 8})
	address, path := formatAddressFlag(local), filepath.Join(t.TempDir(), "input.jsonl")
	importRows := func(rows string) {
		requireNoError(t, os.WriteFile(path, []byte(rows), 0o600))
		expectSuccess(t, "import", path, "--duplicates=last", "--group-field=depot", address)
	}
	// Each sequence of three rows has a key, which the digits of the rows' indexes form.
	rows, steps := []string{deletionRow, plainRow, groupRow, countersRow}, make([]string, 3)
	initialRows := ""
	for number := range 64 {
		indexes := []byte{byte(number / 16), byte(number / 4 % 4), byte(number % 4)}
		key := "truck/" + string([]byte{'0' + indexes[0], '0' + indexes[1], '0' + indexes[2]})
		initialRows += `{"key":"` + key + `","value":"initial","depot":"7","refs":{"depot":"depot/7"},"counters":{"trips":5}}` + "\n"
		for step, index := range indexes {
			steps[step] += strings.ReplaceAll(rows[index], "KEY", key) + "\n"
		}
	}
	importAndRead := func(inputs ...string) (lines []string, groups map[string]string) {
		importRows(initialRows)
		for _, input := range inputs {
			importRows(input)
		}
		return slices.Sorted(strings.Lines(expectSuccess(t, "export", address))), readGroups(t, local)
	}
	expectedLines, expectedGroups := importAndRead(steps...)
	if expectedGroups["truck/101"] != "" || expectedGroups["truck/123"] == expectedGroups["truck/111"] {
		t.Fatalf("separate imports have left the groups %v", expectedGroups)
	}
	lines, groups := importAndRead(strings.Join(steps, ""))
	if !slices.Equal(lines, expectedLines) {
		t.Errorf("got the objects %q, expected %q", lines, expectedLines)
	}
	if !maps.Equal(groups, expectedGroups) {
		t.Errorf("got the groups %v, expected %v", groups, expectedGroups)
	}
}

func TestRefusedImportLeavesNoObjectDeletedThatItCreatesAgain(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 1})
	address, path := formatAddressFlag(local), filepath.Join(t.TempDir(), "input.jsonl")
	client := connectTo(t, local, 0)
	requireNoError(t, client.CreateIndex(newStepContext(t), qgraph.Index{Name: "plate", Prefix: "truck/", Fields: []string{"plate"}, Unique: true}))
	putObject(t, client, "truck/1", `{"plate":"A"}`)
	putObject(t, client, "truck/2", `{"plate":"B"}`)
	rows := `{"key":"truck/1","exists":false}` + "\n" + `{"key":"truck/1","value":"{\"plate\":\"B\"}"}` + "\n"
	requireNoError(t, os.WriteFile(path, []byte(rows), 0o600))
	expectFailure(t, "unique", "import", path, "--duplicates=last", address)
	if actual := expectSuccess(t, "get", "truck/1", address); actual != `{"plate":"A"}`+"\n" {
		t.Errorf("truck/1 has %q, expected its former value", actual)
	}
}
