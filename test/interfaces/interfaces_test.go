// Package interfaces runs the same seeded random programs through the Go, TypeScript and Python clients
// and the HTTP API on a real cluster, also behind proxies, and compares their results, errors and final states.
package interfaces

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

var (
	seedCount      = flag.Uint64("seeds", 40, "the number of programs of each kind")
	usesTypeScript = flag.Bool("typescript", false, "include the TypeScript client, which must be built; `npm test` sets this")
)

const transactionsPerProgram = 20

// interpreter runs transactions through one interface.
type interpreter struct {
	name      string
	isLibrary bool
	isPython  bool // it has neither scans nor idempotency keys, and repeats a commit whose response is lost
	run       func(*testing.T, transaction) result
	// runConcurrently is nil unless isLibrary.
	runConcurrently func(*testing.T, []transaction) []result
}

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestInterfacesAgree(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 8})
	createIndexes(t, qgraphv1.NewGraphServiceClient(http.DefaultClient, local.GetURL(0)))
	goClient := startGoInterpreter(t, local.GetAddresses())
	interpreters := []interpreter{goClient, newHTTPInterpreter(local.GetURL(0))}
	if *usesTypeScript { // a TypeScript interpreter runs one transaction at a time, so each subtest has its own
		interpreters = append(interpreters, startTypeScriptInterpreter(t, local.GetURL(1)))
		typeScript := startTypeScriptInterpreter(t, local.GetURL(2))
		runSeeds(t, "functions", func(t *testing.T, seed uint64) { compareFunctions(t, seed, goClient, typeScript) })
	}
	for _, subject := range interpreters {
		runSeeds(t, subject.name, func(t *testing.T, seed uint64) { compareWithModel(t, seed, subject) })
	}
}

func createIndexes(t *testing.T, client qgraphv1.GraphServiceClient) {
	for name, field := range map[string]string{"referrers": "*:ref", "next": "next:ref"} {
		_, err := client.CreateIndex(t.Context(), &qgraphv1.CreateIndexRequest{Name: name, Prefix: indexedPrefix, Fields: []string{field}})
		requireNoError(t, err)
	}
}

func TestPatchesAgree(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 2})
	interpreters := []interpreter{newHTTPInterpreter(local.GetURL(0)), startGoInterpreter(t, local.GetAddresses())}
	if *usesTypeScript {
		interpreters = append(interpreters, startTypeScriptInterpreter(t, local.GetURL(0)))
	}
	for seed := range *seedCount / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { comparePatches(t, seed, interpreters) })
	}
}

// runSeeds starts a parallel subtest that calls test for each seed in turn.
func runSeeds(t *testing.T, name string, test func(t *testing.T, seed uint64)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		for seed := range *seedCount {
			t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
		}
	})
}

// formatNamespace returns the prefix of a program's keys. Every other program is indexed.
func formatNamespace(t *testing.T, seed uint64) string {
	return strings.Repeat(indexedPrefix, int(seed%2)) + t.Name() + "/"
}

// compareWithModel runs a program that every interface can express.
func compareWithModel(t *testing.T, seed uint64, subject interpreter) {
	store := newModel()
	for _, request := range newGenerator(seed, formatNamespace(t, seed)).drawRequests(transactionsPerProgram) {
		if subject.isPython {
			if request.IdempotencyKey = ""; request.Steps[0].Kind == "scan" {
				continue
			}
		}
		expected := store.applyRequest(request)
		if subject.isLibrary && expected.hasHiddenFailure {
			continue // a failed request has not changed the model
		}
		requireExpectedResult(t, subject, request, subject.run(t, request), expected)
	}
}

func requireExpectedResult(t *testing.T, subject interpreter, request transaction, actual result, expected expectation) {
	t.Helper()
	if !subject.isLibrary && slices.Contains(expected.errorNames, "too_large") {
		expected.errorNames = append(expected.errorNames, "invalid") // the API has one code for both
	}
	if request.IsReadOnly && actual.Error == "" {
		actual.Error = actual.Outputs[0].Error
	}
	if len(expected.errorNames) == 0 {
		requireEqualJSON(t, request, encodeJSON(actual), encodeJSON(expected.result))
	} else if !slices.Contains(expected.errorNames, actual.Error) {
		t.Fatalf("%s\nhas the error %q, expected one of %q", encodeJSON(request), actual.Error, expected.errorNames)
	}
}

// compareFunctions runs functions that read their own writes, nest and ignore errors through two libraries.
func compareFunctions(t *testing.T, seed uint64, first, second interpreter) {
	firstGenerator, secondGenerator := newGenerator(seed, formatNamespace(t, seed)+"1/"), newGenerator(seed, formatNamespace(t, seed)+"2/")
	for range transactionsPerProgram {
		function, expected := runNextFunction(t, firstGenerator, first)
		_, actual := runNextFunction(t, secondGenerator, second)
		requireEqualJSON(t, function, actual, expected)
	}
}

// runNextFunction returns a function of g, and its result and the following state without g's namespace.
func runNextFunction(t *testing.T, g *generator, subject interpreter) (function transaction, observed string) {
	function = g.drawFunction()
	actual := subject.run(t, function)
	state := subject.run(t, transaction{Steps: g.listStateReads(), IsReadOnly: true})
	if actual.Error == "" && !actual.IsReplayed { // what the function read last is what it has committed
		lastReads := actual.Outputs[len(actual.Outputs)-len(state.Outputs):]
		requireEqualJSON(t, function, encodeJSON(state.Outputs), encodeJSON(lastReads))
	}
	if actual.Error == "not_found" && len(g.keys) > 1 { // if several shards refuse, any may answer first
		actual.Error = "bound"
	}
	return function, strings.ReplaceAll(encodeJSON([]result{actual, state}), g.namespace, "")
}

func encodeJSON(value any) string {
	text, _ := json.Marshal(value) // the types of this package have no value that fails
	return strings.ReplaceAll(string(text), oversizedKey, "(oversized)")
}

func requireEqualJSON(t *testing.T, program transaction, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s\nresult:   %s\nexpected: %s", encodeJSON(program), actual, expected)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
