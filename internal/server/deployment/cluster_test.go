package deployment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
	"github.com/dalmoor-freight/qgraph/internal/server/sandbox"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/maptx"
)

type memoryFiles struct {
	sync.Map
	metadata atomic.Pointer[wire.Metadata]
}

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

const serverCount = 5

// testCluster has F=2. Its metadata's shard serves every server that is not isolated, unless isShardDown.
type testCluster struct {
	t       *testing.T
	layout  atomic.Pointer[wire.Layout]
	servers sync.Map // by index
	// isolated has the indexes of the servers that reach no other, and labels the label of each *sandbox.Function.
	isolated, labels sync.Map
	isShardDown      atomic.Bool

	mutex    sync.Mutex // guards the shard's contents
	metadata *wire.Metadata
	objects  maptx.Tx
}

// testServer implements Store and metadatacache.Store.
type testServer struct {
	*Registry
	cluster *testCluster
	index   int
	files   *memoryFiles
	stop    func()
}

func runWithCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	bubble.Run(t, func(t *testing.T) {
		c := &testCluster{t: t, metadata: new(wire.Metadata), objects: maptx.Tx{}}
		layout := &wire.Layout{ClusterId: 1, ClusterVersion: wire.Version3, FaultTolerance: 2}
		for index := range uint32(serverCount) {
			layout.Servers = append(layout.Servers, &wire.ServerInfo{Id: index + 1, Name: fmt.Sprint("s", index), Address: fmt.Sprint(index)})
		}
		c.layout.Store(layout)
		for index := range serverCount {
			c.startServer(index, new(memoryFiles))
		}
		test(t, c)
	})
}

func (c *testCluster) editLayout(edit func(*wire.Layout)) {
	layout := c.layout.Load().CloneVT()
	edit(layout)
	c.layout.Store(layout)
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
	s, logger := &testServer{cluster: c, index: index, files: files, stop: stop}, slog.New(slog.DiscardHandler)
	cache := metadatacache.New(metadatacache.Config{
		Peers: metadatacache.Peers{
			ServerName: fmt.Sprint("s", index), GetLayout: c.layout.Load, GetDeclaredAddress: func(uint32) string { return "" }, CallAdmin: s.callAdmin,
		},
		Store: s, Logger: logger, Save: func(adopted *wire.Metadata) error { files.metadata.Store(adopted); return nil },
	}, files.metadata.Load())
	s.Registry = Open(ctx, Config{Metadata: cache, Store: s, Files: files, Logger: logger, Compile: s.compileCode})
	c.servers.Store(index, s)
	go cache.Run(ctx)
	go s.Run()
}

func (s *testServer) compileCode(code, _ []byte) (Module, error) {
	fields := strings.Fields(string(code))
	switch fields[0] {
	case fmt.Sprint("refused-by-", s.index):
		return nil, errors.New("init needs too much memory")
	case fmt.Sprint("slow-at-", s.index):
		time.Sleep(time.Minute)
	case "seeded":
		return nil, new(sandbox.InitializationError)
	}
	module := fakeModule{fields[1:], new(sandbox.Function)}
	s.cluster.labels.Store(module.function, fields[0])
	return module, nil
}

func (s *testServer) callAdmin(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	index := int(address[0] - '0')
	if s.cluster.isIsolated(s.index) || s.cluster.isIsolated(index) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	var failure *wire.Failure
	peer, response := s.cluster.getServer(index), &wire.AdminResponse{ServerName: "s" + address}
	if request.ExchangeMetadata != nil {
		response.Metadata, failure = peer.Metadata.HandleExchange(request.ExchangeMetadata)
	} else {
		failure = peer.HandleRequest(ctx, request, response)
	}
	if failure != nil {
		return nil, &transport.RefusedError{Address: address, Failure: failure}
	}
	return response, nil
}

func (s *testServer) IsLeader() bool { return false }

func (s *testServer) IsReachable(context.Context) bool { return !s.cluster.isIsolated(s.index) }

func (s *testServer) RunTransaction(ctx context.Context, function func(functionstore.Tx) error) error {
	c := s.cluster
	if c.isShardDown.Load() || c.isIsolated(s.index) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Minute):
		}
		return txn.ErrUnavailable
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	objects := maps.Clone(c.objects)
	err := function(objects)
	if err == nil {
		c.objects = objects
	}
	return err
}

func (s *testServer) Read(ctx context.Context) (stored *wire.Metadata, err error) {
	err = s.RunTransaction(ctx, func(functionstore.Tx) error { stored = s.cluster.metadata; return nil })
	return stored, err
}

func (s *testServer) ReadVersion(ctx context.Context) (uint64, error) {
	stored, err := s.Read(ctx)
	return stored.GetVersion(), err
}

func (*testServer) CheckChange(*wire.MetadataCondition) *wire.Failure { return nil }

// ChangeMetadata ignores its condition, which test/e2e covers.
func (s *testServer) ChangeMetadata(ctx context.Context, _ *wire.MetadataCondition, response *wire.AdminResponse, edit Edit) *wire.Failure {
	var draft *wire.Metadata
	err := s.RunTransaction(ctx, func(tx functionstore.Tx) error {
		draft = s.cluster.metadata.CloneVT()
		draft.Version++
		err := edit(tx, draft)
		if err == nil {
			s.cluster.metadata = draft
		}
		return err
	})
	if err == nil {
		err = s.Metadata.Install(draft)
		response.UnconfirmedServers = s.Metadata.Publish(ctx)
	}
	return txn.ConvertError(err)
}

func compressCode(code string) []byte {
	request, _ := (&functionbuild.Module{Code: []byte(code)}).NewDeployRequest()
	return request.GetDeploy().Module
}

func (c *testCluster) sendRequest(index int, request *wire.FunctionRequest) (*wire.AdminResponse, *wire.Failure) {
	response := new(wire.AdminResponse)
	return response, c.getServer(index).HandleRequest(c.t.Context(), &wire.AdminRequest{Functions: request}, response)
}

func (c *testCluster) deployCode(index int, code string) *wire.Failure {
	deployment := &wire.FunctionDeployment{Module: compressCode(code)}
	_, failure := c.sendRequest(index, &wire.FunctionRequest{Operation: &wire.FunctionRequest_Deploy{Deploy: deployment}})
	return failure
}

func (c *testCluster) removeFunction(index int, name string) *wire.Failure {
	_, failure := c.sendRequest(index, &wire.FunctionRequest{Operation: &wire.FunctionRequest_Remove{Remove: name}})
	return failure
}

func (c *testCluster) requireSuccess(failure *wire.Failure) {
	c.t.Helper()
	if failure != nil {
		c.t.Fatal(failure)
	}
}

// expectLabel checks the label of the module that a call would run, or else the start of its error.
func (c *testCluster) expectLabel(index int, name, expected string) {
	c.t.Helper()
	function, err := c.getServer(index).Acquire(c.t.Context(), name)
	if label, _ := c.labels.Load(function); label != expected && (err == nil || !strings.HasPrefix(err.Error(), expected)) {
		c.t.Fatalf("server %d has %v and the error %v for %q, expected %s", index, label, err, name, expected)
	}
}

func (c *testCluster) expectLabelEverywhere(name, expected string) {
	c.t.Helper()
	for index := range serverCount {
		c.expectLabel(index, name, expected)
	}
}

// expectStoredModules checks that the shard has the modules of codes, and no other object.
func (c *testCluster) expectStoredModules(codes ...string) {
	c.t.Helper()
	expected := maptx.Tx{}
	for _, code := range codes {
		_ = functionstore.PutModule(expected, compressCode(code)) // a map has no errors
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if fmt.Sprint(c.objects) != fmt.Sprint(expected) {
		c.t.Errorf("the shard has %d objects, expected the %d of the modules %q", len(c.objects), len(expected), codes)
	}
}

// exchangeBatches passes the versions between all connected servers, as their links do.
func (c *testCluster) exchangeBatches() {
	for receiver := range serverCount {
		for sender := range serverCount {
			if !c.isIsolated(sender) && !c.isIsolated(receiver) {
				c.getServer(receiver).Metadata.ObserveVersion(uint32(sender+1), c.getServer(sender).Metadata.GetVersion())
				c.getServer(receiver).ObserveGeneration(uint32(sender+1), c.getServer(sender).GetGeneration())
			}
		}
	}
}
