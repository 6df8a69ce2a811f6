package deployment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/sandbox"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

type memoryFiles struct{ sync.Map }

func (f *memoryFiles) Read(name string) ([]byte, error) {
	if data, found := f.Load(name); found {
		return data.([]byte), nil
	}
	return nil, fs.ErrNotExist
}

func (f *memoryFiles) Replace(name string, data []byte) error { f.Store(name, data); return nil }
func (f *memoryFiles) Remove(name string) error               { f.Delete(name); return nil }

func (f *memoryFiles) List() (names []string, _ error) {
	for name := range f.Range {
		names = append(names, name.(string))
	}
	return names, nil
}

// fakeModule is compiled from the code "LABEL NAME...".
type fakeModule struct {
	names    []string
	function *sandbox.Function
}

func (m fakeModule) ListNames() []string              { return m.names }
func (m fakeModule) Acquire(string) *sandbox.Function { return m.function }
func (fakeModule) EstimateCodeBytes() int64           { return 1 }
func (fakeModule) TakeMachineCode() []byte            { return nil }
func (fakeModule) Release()                           {}

type testServer struct {
	*Registry
	files *memoryFiles
	stop  func()
}

type testCluster struct {
	t       *testing.T
	layout  *wire.Layout
	servers sync.Map // by index
	// isolated has the indexes of the servers that reach no other, and labels the label of each *sandbox.Function.
	isolated, labels sync.Map
}

const serverCount = 5

func runWithCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	bubble.Run(t, func(t *testing.T) {
		c := &testCluster{t: t, layout: &wire.Layout{ClusterVersion: wire.Version2}}
		for index := range uint32(serverCount) {
			c.layout.Servers = append(c.layout.Servers, &wire.ServerInfo{Id: index + 1, Name: fmt.Sprint("s", index)})
		}
		for index := range serverCount {
			c.startServer(index, new(memoryFiles))
		}
		test(t, c)
	})
}

func (c *testCluster) getServer(index int) *testServer {
	server, _ := c.servers.Load(index)
	found, _ := server.(*testServer)
	return found
}

func (c *testCluster) isIsolated(index int) bool {
	_, found := c.isolated.Load(index)
	return found || c.getServer(index) == nil
}

func (c *testCluster) startServer(index int, files *memoryFiles) {
	if previous := c.getServer(index); previous != nil {
		previous.stop()
		synctest.Wait()
	}
	ctx, stop := context.WithCancel(c.t.Context())
	registry := Open(ctx, Config{
		ServerName: c.layout.Servers[index].Name, Files: files, Logger: slog.New(slog.DiscardHandler),
		GetLayout: func() *wire.Layout { return c.layout },
		Compile: func(code, _ []byte) (Module, error) {
			fields := strings.Fields(string(code))
			if fields[0] == fmt.Sprint("refused-by-", index) {
				return nil, errors.New("init needs too much memory")
			}
			module := fakeModule{fields[1:], new(sandbox.Function)}
			c.labels.Store(module.function, fields[0])
			return module, nil
		},
		CallPeer: func(ctx context.Context, peer *wire.ServerInfo, request *wire.FunctionRequest) (*wire.FunctionResponse, error) {
			if c.isIsolated(index) || c.isIsolated(int(peer.Id-1)) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			response, failure := c.getServer(int(peer.Id-1)).HandleRequest(ctx, request)
			if failure != nil {
				return nil, txn.ConvertFailure(failure)
			}
			return response, nil
		},
	})
	c.servers.Store(index, &testServer{registry, files, stop})
	go registry.Run()
}

func (c *testCluster) deployCode(index int, code string) *wire.Failure {
	request, _ := (&functionbuild.Module{Code: []byte(code)}).NewDeployRequest()
	_, failure := c.getServer(index).HandleRequest(c.t.Context(), request)
	return failure
}

// expectLabel checks the label of the module that a call would run, or else the start of its error.
func (c *testCluster) expectLabel(index int, name, expected string) {
	c.t.Helper()
	function, err := c.getServer(index).Acquire(c.t.Context(), name)
	if label, _ := c.labels.Load(function); label != expected && (err == nil || !strings.HasPrefix(err.Error(), expected)) {
		c.t.Fatalf("server %d has %v and the error %v for %q, expected %s", index, label, err, name, expected)
	}
}

// exchangeBatches passes the generations between all connected servers, as their links do.
func (c *testCluster) exchangeBatches() {
	for receiver := range serverCount {
		for sender := range serverCount {
			if !c.isIsolated(sender) && !c.isIsolated(receiver) {
				c.getServer(receiver).ObserveGeneration(uint32(sender+1), c.getServer(sender).GetGeneration())
			}
		}
	}
}

func TestOnlyIsolatedServersRunAnOlderVersionAfterDeployReturns(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		random := rand.New(rand.NewPCG(1, 2))
		expectedLabels := slices.Repeat([]string{"no function"}, serverCount)
		expectLabels := func(newestLabel string) {
			for index := range serverCount {
				if !c.isIsolated(index) {
					expectedLabels[index] = newestLabel
				}
				c.expectLabel(index, "f", expectedLabels[index])
			}
		}
		label := expectedLabels[0]
		for version := range 40 {
			order := random.Perm(serverCount)
			c.isolated.Clear()
			for _, index := range order[:random.IntN(3)] {
				c.isolated.Store(index, true)
			}
			c.exchangeBatches()
			expectLabels(label)
			label = fmt.Sprint("v", version)
			startedAt := time.Now()
			if failure := c.deployCode(order[2], label+" f"); failure != nil || time.Since(startedAt) > 2*exchangeTimeout {
				t.Fatalf("deploy returned %v after %v", failure, time.Since(startedAt))
			}
			if restarted := random.IntN(2 * serverCount); restarted < serverCount {
				c.startServer(restarted, c.getServer(restarted).files)
			}
			expectLabels(label)
		}
	})
}

func TestCallsWaitOnlyOnceForAGenerationThatNoReachableServerHas(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.deployCode(0, "v1 f")
		c.isolated.Store(4, true)
		for _, maxWait := range []time.Duration{2 * exchangeTimeout, 0} {
			startedAt := time.Now()
			c.getServer(0).ObserveGeneration(5, 2)
			if c.expectLabel(0, "f", "v1"); time.Since(startedAt) > maxWait {
				t.Errorf("a call waited for %v, expected at most %v", time.Since(startedAt), maxWait)
			}
		}
	})
}

func TestFailedDeploymentChangesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.deployCode(0, "v1 f")
		if failure := c.deployCode(0, "refused-by-3 f"); !strings.Contains(failure.GetMessage(), "too much memory") {
			t.Errorf("got %v, expected the refusal of s3", failure)
		}
		c.isolated.Store(0, true)
		if failure := c.deployCode(0, "v2 f"); failure.GetCode() != wire.Code_CODE_UNAVAILABLE {
			t.Errorf("got %v without a majority", failure)
		}
		c.isolated.Clear()
		time.Sleep(2 * stagingRetention)
		for index := range serverCount {
			c.expectLabel(index, "f", "v1")
			if names, _ := c.getServer(index).files.List(); len(names) != 2 || c.getServer(index).EstimateCodeBytes() != 1 {
				t.Errorf("server %d has the files %q, expected the catalog and one module", index, names)
			}
		}
	})
}

func TestServerWithEmptyOrDamagedFilesCopiesFunctionsFromOthers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.deployCode(0, "v1 kept replaced removed")
		c.deployCode(1, "v2 replaced")
		remove := &wire.FunctionRequest{Operation: &wire.FunctionRequest_Remove{Remove: "removed"}}
		c.getServer(2).HandleRequest(t.Context(), remove)
		damaged := new(memoryFiles)
		for name, data := range c.getServer(4).files.Range {
			damaged.Store(name, []byte(strings.ReplaceAll(string(data.([]byte)), "kept", "kelp")))
		}
		c.startServer(3, new(memoryFiles))
		c.startServer(4, damaged)
		c.exchangeBatches()
		for index := range serverCount {
			c.expectLabel(index, "kept", "v1")
			c.expectLabel(index, "replaced", "v2")
			c.expectLabel(index, "removed", "no function")
			c.expectLabel(index, "kelp", "no function")
		}
	})
}

func TestCallsDoNotWaitWhileAServerIsDown(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.deployCode(0, "v1 f")
		c.expectLabel(0, "f", "v1")
		c.isolated.Store(4, true)
		go c.deployCode(1, "v2 other")
		for range 300 {
			startedAt := time.Now()
			if c.expectLabel(0, "f", "v1"); time.Since(startedAt) > 0 {
				t.Fatalf("a call waited for %v", time.Since(startedAt))
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestFunctionsAreListedWithoutReplacedServers(t *testing.T) {
	for holderCount, isListed := range map[int]bool{3: true, serverCount: false} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			c.deployCode(0, "v1 f")
			synctest.Wait()
			c.layout.Shards = []*wire.ReplicaSet{{Servers: []uint32{1, 2, 3, 4, 5}[:holderCount]}}
			for _, index := range []int{2, 3, 4} {
				c.isolated.Store(index, true)
			}
			response, failure := c.getServer(0).HandleRequest(t.Context(), &wire.FunctionRequest{Operation: &wire.FunctionRequest_List{List: true}})
			if (failure == nil) != isListed || isListed && len(response.Catalog.Entries) != 1 {
				t.Errorf("two of %d holders gave %v and %v, expected the function: %t", holderCount, response, failure, isListed)
			}
		})
	}
}

func TestServersWithoutReplicasCannotConfirmADeployment(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		synctest.Wait()
		c.layout.Shards = []*wire.ReplicaSet{{Servers: []uint32{1, 2, 3}}}
		c.isolated.Store(1, true)
		c.isolated.Store(2, true)
		if failure := c.deployCode(0, "v1 f"); failure.GetCode() != wire.Code_CODE_UNAVAILABLE {
			t.Errorf("a deployment with one of three replica holders returned %v, expected unavailable", failure)
		}
	})
}
