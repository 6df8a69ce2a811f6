package sandbox

import (
	"context"
	"sync"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// The tests share loadSampleModule. Under the race detector a compilation takes a minute, so they also share machine code with other runs.
func TestMain(m *testing.M) {
	clustertest.MainInOneProcess(2, func() int {
		sharedCodeDirectory = clustertest.GetSharedDirectory()
		return m.Run()
	})
}

var loadSampleModule = sync.OnceValues(func() (*Module, error) {
	built, err := functionbuild.Build(context.Background(), "../../testing/samplefunctions")
	if err != nil {
		return nil, err
	}
	return NewEngine(128<<20).Load(context.Background(), built.Code, nil)
})

// fixture runs the sample functions against a small cluster.
type fixture struct {
	t       testing.TB
	module  *Module
	session *session.Session
}

func newFixture(t testing.TB) *fixture {
	module, err := loadSampleModule()
	requireNoError(t, err)
	servers := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 4})
	connected, err := session.Connect(t.Context(), session.Config{Addresses: servers.GetAddresses()})
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return &fixture{t, module, connected}
}

func (f *fixture) runTransaction(function func(*txn.Tx) error) error {
	return f.session.Engine.Run(f.t.Context(), txn.Options{}, function)
}

func (f *fixture) callFunction(name, argument string) (string, error) {
	var result []byte
	err := f.runTransaction(func(tx *txn.Tx) (err error) {
		result, err = f.module.functions[name].Run(f.t.Context(), tx, "alice", []byte(argument))
		return err
	})
	return string(result), err
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
