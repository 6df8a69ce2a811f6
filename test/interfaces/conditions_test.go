package interfaces

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func (c secureCluster) startPythonInterpreter(t *testing.T, url string) interpreter {
	clustertest.RequireProgram(t, "python3", "-c", "from typing import Self")
	command := exec.Command("python3", "-B", "-m", "tests.interpreter", url, c.GetIssuer().GetTrustPath())
	command.Dir, command.Env = "../../clients/python", append(os.Environ(), "TOKEN="+c.token)
	exchange := startScript(t, command)
	return interpreter{name: "python", isPython: true, run: func(t *testing.T, program transaction) (actual result) {
		exchange(t, program, &actual)
		return actual
	}}
}

// The interfaces that validate their reads with conditions, directly and through each proxy. Each route has other seeds.
func TestConditionalTransactionsAreSerializable(t *testing.T) {
	local := startSecureCluster(t)
	createIndexes(t, qgraphv1.NewGraphServiceClient(local.newHTTPClient(t, false), local.GetURL(0)))
	writer := newAPIInterpreter("writer", local.newHTTPClient(t, true), local.GetURL(1), connect.WithGRPC())
	routes := append([]string{"direct"}, proxyPrograms...)
	for routeIndex, route := range routes {
		t.Run(route, func(t *testing.T) {
			server := local.startRelay(t)
			url := server.URL
			if route != "direct" {
				url = local.startProxy(t, route, url)
			}
			subjects := []interpreter{
				local.startPythonInterpreter(t, url),
				newAPIInterpreter("http", local.newHTTPClient(t, false), url, connect.WithProtoJSON()),
				newAPIInterpreter("grpc", local.newHTTPClient(t, true), url, connect.WithGRPC()),
			}
			for seed := uint64(routeIndex); seed < *seedCount/6; seed += uint64(len(routes)) {
				for _, subject := range subjects {
					t.Run(fmt.Sprint(subject.name, "/", seed), func(t *testing.T) {
						compareWithModel(t, seed, subject)
						compareInterleavedWithModel(t, seed, subject, writer, server)
					})
				}
			}
		})
	}
}

// compareInterleavedWithModel commits other writes before some of the requests of each program. Its last request
// validates it, so its result must be that of the model after all those writes.
func compareInterleavedWithModel(t *testing.T, seed uint64, subject, writer interpreter, server *relay) {
	g, store := newGenerator(seed, indexedPrefix+t.Name()+"+/"), newModel()
	g.keys = []string{g.namespace + "a", g.namespace + "{t}/a", g.namespace + "{t}/b", g.namespace + "{t}/c"}
	var mutex sync.Mutex // guards store, which the relay's goroutines change
	defer server.setInterceptor(nil)
	for range 2 * transactionsPerProgram {
		program, concurrentWrites := g.drawConditionalProgram(subject), drawList(g.IntN(5), g.drawConcurrentWrite)
		losesResponse := subject.isPython && !program.IsReadOnly && g.IntN(4) == 0
		server.setInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if request.URL.Path == "/v1/listindexes" { // from the parent of a forked worker
				forward.ServeHTTP(response, request)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if len(concurrentWrites) > 0 {
				if write := concurrentWrites[0]; len(write.Steps) > 0 && writer.run(t, write).Error == "" {
					store.applyRequest(write)
				}
				concurrentWrites = concurrentWrites[1:]
			}
			isCommit := strings.EqualFold(path.Base(request.URL.Path), "commit")
			if isCommit {
				concurrentWrites = nil // the next request may repeat one that has committed
			}
			if isCommit && losesResponse {
				losesResponse = false
				dieDuringResponse(response, request, forward, -1)
			} else {
				forward.ServeHTTP(response, request)
			}
		})
		actual := subject.run(t, program)
		mutex.Lock()
		expected := store.applyRequest(program)
		concurrentWrites = nil
		mutex.Unlock()
		requireExpectedResult(t, subject, program, actual, expected)
	}
	state := transaction{Steps: g.listStateReads(), IsReadOnly: true}
	requireExpectedResult(t, writer, state, writer.run(t, state), store.applyRequest(state))
}

// drawConcurrentWrite returns no write, or one that may move an object in the index "next".
func (g *generator) drawConcurrentWrite() transaction {
	key := drawElement(g, g.keys...)
	move := []step{{Kind: "put", Key: key, Refs: []reference{{"next", drawElement(g, g.keys...)}}}}
	return transaction{Steps: drawElement(g, nil, move, move, move, []step{{Kind: "delete", Key: key}}, []step{g.drawStep(g.writeKinds...)})}
}

// drawConditionalProgram returns valid reads, many of them in pages, and then perhaps writes.
func (g *generator) drawConditionalProgram(subject interpreter) transaction {
	drawRead := func() step {
		switch kind := g.IntN(5); {
		case kind < 2 && !subject.isPython:
			return step{Kind: "scanTwoPages", Key: g.namespace + "{t}/", Limit: 1 + g.IntN(2)}
		case kind < 3:
			return step{Kind: "query", Query: &query{Index: "next", Prefix: g.namespace, KeysOnly: true, Reverse: g.IntN(2) == 0, Limit: 1 + g.IntN(2)}}
		}
		return g.drawStep("getMany", "getCounter", "traverse", "query", "count")
	}
	reads := slices.DeleteFunc(drawList(1+g.IntN(2), drawRead), func(s step) bool {
		return len(checkArguments(s)) > 0 || s.Query != nil && s.Query.Index == "missing"
	})
	writes := drawList(g.IntN(2), func() step { return g.drawStep("put", "add") })
	if len(reads) == 0 {
		return g.drawConditionalProgram(subject)
	}
	return transaction{Steps: append(reads, writes...), IsReadOnly: len(writes) == 0}
}
