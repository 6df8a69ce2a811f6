package e2e

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

var singleServer = devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 4}

func importLines(t *testing.T, addressFlag string, lines []string) {
	path := filepath.Join(t.TempDir(), "input.jsonl")
	requireNoError(t, os.WriteFile(path, []byte(strings.Join(lines, "")), 0o600))
	expectSuccess(t, "import", path, addressFlag)
}

func TestExportOfIntactShards(t *testing.T) {
	const shardCount = 16
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5, FaultTolerance: 1, ShardCount: shardCount})
	address, linesByShard := formatAddressFlag(local), make([][]string, shardCount)
	for index := range 500 {
		key := fmt.Sprint("truck/", index)
		shard := keyspace.FindShard(key, shardCount)
		linesByShard[shard] = append(linesByShard[shard], fmt.Sprintf(`{"key":%q,"value":"v","counters":{"trips":%d}}`+"\n", key, index+1))
	}
	importLines(t, address, slices.Concat(linesByShard...))
	expectSuccess(t, "export", address) // waits until each shard has applied its commits

	// Shard 0 is among the lost ones, because a consistent snapshot needs it.
	layout, err := local.GetCaller().FetchLayout(newStepContext(t), local.GetAddresses()...)
	requireNoError(t, err)
	killed := layout.Shards[0].Servers[:2]
	for _, id := range killed {
		requireNoError(t, local.Kill(int(id)-1))
	}
	var lostShards []uint32
	for shard, replicas := range layout.Shards {
		if slices.Contains(replicas.Servers, killed[0]) && slices.Contains(replicas.Servers, killed[1]) {
			lostShards = append(lostShards, uint32(shard))
		}
	}
	// A survivor that has won an election between the kills leads its shard for a moment.
	waitForReport(t, local, func(report *status.Report) bool {
		var reported []uint32
		for _, problem := range report.Shards.Problems {
			if problem.State == status.ShardUnavailable && len(problem.WaitingFor) == 2 {
				reported = append(reported, problem.Shards...)
			}
		}
		slices.Sort(reported)
		leaderCount := 0 // a shard is unavailable already while its leader lacks a quorum
		for _, server := range report.Servers {
			leaderCount += server.LeaderCount
		}
		return slices.Equal(reported, lostShards) && len(lostShards) == report.Shards.Unavailable && leaderCount == shardCount-len(lostShards)
	})
	for _, shard := range lostShards {
		linesByShard[shard] = nil
	}
	stdout, stderr, err := runCommand(t, "export", "--skip-unavailable", "--address", strings.Join(local.GetAddresses(), ","))
	expected := slices.Sorted(slices.Values(slices.Concat(linesByShard...)))
	if actual := slices.Sorted(strings.Lines(stdout)); err != nil || len(expected) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("exported %d objects with the error %v, expected %d:\n%s", len(actual), err, len(expected), stderr)
	}
	if notice := fmt.Sprintf("lacks the objects of %d of %d shards", len(lostShards), shardCount); !strings.Contains(stderr, notice) {
		t.Errorf("got the message %q, expected %q", stderr, notice)
	}
}

func TestCSVExportHasNoFormulaAndImportsExactly(t *testing.T) {
	source, target := formatAddressFlag(clustertest.Start(t, singleServer)), formatAddressFlag(clustertest.Start(t, singleServer))
	lines := []string{`{"key":"binary","value_base64":"+/8=","counters":{}}` + "\n"}
	for _, text := range []string{`=HYPERLINK("x")`, "+44 113", "-2+3", "@SUM(A1)", " =1", "\t1", "'=kept", "'", "-12.5", "Zoë"} {
		lines = append(lines, fmt.Sprintf(`{"key":%q,"value":%[1]q,"counters":{}}`+"\n", text))
	}
	importLines(t, source, lines)
	exported := expectSuccess(t, "export", "--format=csv", source)
	rows, err := csv.NewReader(strings.NewReader(exported)).ReadAll()
	requireNoError(t, err)
	for _, cell := range slices.Concat(rows...) {
		if strings.IndexAny(strings.TrimLeft(cell, " "), "=+-@\t") == 0 && cell != "-12.5" {
			t.Errorf("a spreadsheet would evaluate the cell %q", cell)
		}
	}
	for format, part := range map[string]string{"csv": `"'+44 113"`, "raw-csv": `"+44 113"`} {
		path := filepath.Join(t.TempDir(), "export")
		expectSuccess(t, "export", path, "--format", format, source)
		if content, err := os.ReadFile(path); err != nil || !strings.Contains(string(content), part) {
			t.Errorf("the %s export is %q (error %v), expected %s in it", format, content, err, part)
		}
		expectSuccess(t, "import", path, target)
		if actual := slices.Sorted(strings.Lines(expectSuccess(t, "export", target))); !slices.Equal(actual, slices.Sorted(slices.Values(lines))) {
			t.Errorf("the import of the %s export gave %q, expected %q", format, actual, lines)
		}
	}
}
