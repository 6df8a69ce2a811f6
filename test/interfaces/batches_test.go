package interfaces

import (
	"cmp"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const concurrentFunctionCount = 40

// All functions of a seed write one object, so they form batches. That object also tells their serial order, in
// which they are then run one by one in another namespace.
func TestBatchedFunctionsEqualFunctionsRunOneByOne(t *testing.T) {
	const serverCount = 3
	local := clustertest.Start(t, devcluster.Config{ServerCount: serverCount, FaultTolerance: 1, ShardCount: 8})
	countSharedGrants := func() (count float64) {
		for index := range serverCount {
			count += fetchMetric(t, local.GetURL(index), "batch_members") - fetchMetric(t, local.GetURL(index), "lock_grants")
		}
		return count
	}
	interpreters := []interpreter{startGoInterpreter(t, local.GetAddresses())}
	if *usesTypeScript {
		interpreters = append(interpreters, startTypeScriptInterpreter(t, local.GetURL(1)))
	}
	for _, subject := range interpreters {
		t.Run(subject.name, func(t *testing.T) {
			countBefore := countSharedGrants()
			for seed := range *seedCount / 2 {
				t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { compareWithSerialRun(t, seed, subject) })
			}
			count := countSharedGrants() - countBefore
			if t.Logf("%v runs have shared a lock", count); count == 0 {
				t.Error("no transaction was batched")
			}
		})
	}
}

func fetchMetric(t *testing.T, url, name string) float64 {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/metrics", nil)
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	match := regexp.MustCompile(`(?m)^qgraph_` + name + `\S* (\S+)$`).FindSubmatch(text)
	if match == nil {
		t.Fatalf("%s has no metric %s", url, name)
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	requireNoError(t, err)
	return value
}

// drawSequencedFunctions creates the objects of g, and returns functions that share a SequenceKey.
func drawSequencedFunctions(t *testing.T, g *generator, subject interpreter) []transaction {
	sequenceKey := g.namespace + "sequence"
	setUp := transaction{Steps: []step{{Kind: "put", Key: sequenceKey}}}
	for _, key := range g.keys[g.IntN(2):] {
		setUp.Steps = append(setUp.Steps, step{Kind: "put", Key: key})
	}
	requireEqualJSON(t, setUp, subject.run(t, setUp).Error, "")
	return drawList(concurrentFunctionCount, func() transaction {
		function := g.drawFunction()
		if g.IntN(2) == 0 { // leaves its writes blind
			function.Steps = function.Steps[:len(function.Steps)-len(g.listStateReads())]
		}
		function.IsReadOnly, function.SequenceKey = false, sequenceKey
		return function
	})
}

func compareWithSerialRun(t *testing.T, seed uint64, subject interpreter) {
	batched, serial := newGenerator(seed, t.Name()+"/1/"), newGenerator(seed, t.Name()+"/2/")
	results := subject.runConcurrently(t, drawSequencedFunctions(t, batched, subject))
	functions := drawSequencedFunctions(t, serial, subject)
	describe := func(g *generator, observed result) string {
		if observed.SequenceVersion = 0; observed.IsReplayed { // an earlier run's outputs mean nothing
			observed = result{IsReplayed: true, Error: observed.Error}
		}
		if observed.Error == "not_found" && len(g.keys) > 1 { // if several shards refuse, any may answer first
			observed.Error = "bound"
		}
		return strings.ReplaceAll(encodeJSON(observed), g.namespace, "")
	}
	for _, index := range listSerialOrder(results) {
		expected := subject.run(t, functions[index])
		requireEqualJSON(t, functions[index], describe(batched, results[index]), describe(serial, expected))
	}
	var final [2]result
	for index, g := range []*generator{batched, serial} {
		final[index] = subject.run(t, transaction{Steps: g.listStateReads(), SequenceKey: g.namespace + "sequence"})
	}
	requireEqualJSON(t, transaction{}, describe(batched, final[0]), describe(serial, final[1]))
	checkVersionsGrow(t, append(results, final[0]))
}

// listSerialOrder puts the functions that failed before the one that committed from the same state, and replays last.
func listSerialOrder(results []result) (indexes []int) {
	getRank := func(index int) int {
		switch r := results[index]; {
		case r.IsReplayed:
			return 2 * len(results)
		case r.Error != "":
			return 2 * r.SequenceNumber
		default:
			return 2*r.SequenceNumber + 1
		}
	}
	for index := range results {
		indexes = append(indexes, index)
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(getRank(a), getRank(b)) })
	return indexes
}

func checkVersionsGrow(t *testing.T, results []result) {
	results = slices.DeleteFunc(results, func(r result) bool { return r.IsReplayed })
	for _, earlier := range results {
		for _, later := range results {
			if later.SequenceVersion == 0 ||
				earlier.SequenceNumber < later.SequenceNumber && earlier.SequenceVersion >= later.SequenceVersion {
				t.Fatalf("write %d has the version %d and write %d has %d, expected nonzero versions that grow",
					earlier.SequenceNumber, earlier.SequenceVersion, later.SequenceNumber, later.SequenceVersion)
			}
		}
	}
}
