// Package deployment replicates deployed functions to all servers, and gives each call the current version of one.
//
// Every server stores the catalog of functions and their modules. No shard is involved, so neither deployments nor
// calls wait for a shard that is down. A change is stored by all reachable servers, and at least by a majority.
// Any other server fetches it as soon as it hears from one that has it, and starts no call meanwhile.
package deployment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/sandbox"
)

const (
	gossipInterval = 2 * time.Second
	// layoutPollInterval lets a server with an empty disk start its loads before it leads a shard.
	layoutPollInterval = 100 * time.Millisecond
	// emptyGossipCount is the number of exchanges after which a server with an empty catalog stops gossiping.
	emptyGossipCount = 3
)

// Files is a directory.
type Files interface {
	Read(name string) ([]byte, error)
	// Replace writes a file atomically and durably.
	Replace(name string, data []byte) error
	Remove(name string) error
	List() ([]string, error)
}

// Module is the interface of *sandbox.Module.
type Module interface {
	ListNames() []string
	TakeMachineCode() []byte
	EstimateCodeBytes() int64
	Acquire(name string) *sandbox.Function
	Release()
}

// Config connects a Registry to its server.
type Config struct {
	ServerName string
	Files      Files
	Compile    func(code, machineCode []byte) (Module, error)
	// GetLayout returns nil while the server has no cluster.
	GetLayout func() *wire.Layout
	// CallPeer converts a failure with txn.ConvertFailure.
	CallPeer func(context.Context, *wire.ServerInfo, *wire.FunctionRequest) (*wire.FunctionResponse, error)
	Logger   *slog.Logger
}

// Registry is one server's copy of the deployed functions. It is safe for concurrent use.
type Registry struct {
	lifetime  context.Context
	config    Config
	catalog   catalog
	modules   moduleStore
	lastFetch atomic.Pointer[catalogFetch]
}

// Open returns the Registry that config.Files holds. It works until lifetime ends. The caller must call Run.
func Open(lifetime context.Context, config Config) *Registry {
	r := &Registry{
		lifetime: lifetime, config: config, catalog: catalog{files: config.Files},
		modules: moduleStore{files: config.Files, compile: config.Compile, slots: map[string]*moduleSlot{}},
	}
	if err := r.catalog.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Error("cannot read the catalog of functions; copying it from the other servers", "error", err)
	}
	return r
}

// Run loads the deployed modules, fetches missed changes and drops unused modules, until the lifetime ends.
func (r *Registry) Run() {
	defer r.modules.close()
	for exchangeCount := 0; r.lifetime.Err() == nil; {
		if r.isEnabled() {
			r.startLoads()
			if exchangeCount < emptyGossipCount || len(r.catalog.state.Load().Entries) > 0 {
				peers := r.listPeers()
				exchangeCount += len(r.exchangeWithPeers(r.lifetime, peers[:min(len(peers), 1)], 1).confirmed)
			}
			if err := r.modules.dropUnused(&r.catalog); err != nil && !errors.Is(err, fs.ErrNotExist) {
				r.config.Logger.Warn("cannot delete the modules of replaced functions", "error", err)
			}
		}
		interval := gossipInterval
		if r.config.GetLayout() == nil {
			interval = layoutPollInterval
		}
		select {
		case <-r.lifetime.Done():
		case <-time.After(interval):
		}
	}
}

func (r *Registry) isEnabled() bool { return r.config.GetLayout().HasVersion(wire.Version2) }

func (r *Registry) mergeEntries(entries []*wire.FunctionEntry) error {
	hasChanged, err := r.catalog.merge(entries)
	if hasChanged {
		r.startLoads()
	}
	return err
}

func (r *Registry) startLoads() {
	for digest := range r.catalog.collectModuleDigests() {
		r.startLoad(digest)
		r.modules.endStaging(digest)
	}
}

func (r *Registry) startLoad(digest string) *moduleSlot {
	return r.modules.startLoad(digest, 0, func() ([]byte, error) { return r.fetchModule(digest) })
}

// IsLoading reports whether a call might wait for a module, as after a restart or a missed deployment.
func (r *Registry) IsLoading() bool { return r.modules.deployedLoadCount.Load() > 0 }

// EstimateCodeBytes returns the memory of the compiled modules, which is 0 if there are none.
func (r *Registry) EstimateCodeBytes() int64 { return r.modules.sumMemoryBytes() }

func newUnknownFunctionError(name string) error {
	return &funcabi.Error{
		Code: funcabi.CodeUnknownFunction, Cause: txn.ErrNotFound,
		Message: fmt.Sprintf("no function %.140q is deployed; see `qgraph function list`", name),
	}
}

// Acquire returns the function with name, in the newest version that the server has heard of.
// The caller must release it. It waits if the server has not compiled that version yet.
func (r *Registry) Acquire(ctx context.Context, name string) (*sandbox.Function, error) {
	if !r.isEnabled() {
		return nil, newUnknownFunctionError(name)
	}
	if err := r.waitForFetch(ctx); err != nil {
		return nil, err
	}
	// The loop repeats only after a load, or if a deployment has replaced the module meanwhile.
	for loadedDigest := ""; ; {
		digest := r.catalog.findModuleDigest(name)
		if function := r.modules.acquireFunction(digest, name); function != nil {
			return function, nil
		} else if digest == "" || digest == loadedDigest {
			return nil, newUnknownFunctionError(name)
		}
		if err := r.startLoad(digest).waitUntilLoaded(ctx); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err != nil {
			return nil, fmt.Errorf("%w: server %s cannot load function %q: %s",
				txn.ErrUnavailable, r.config.ServerName, name, err.Error())
		}
		loadedDigest = digest
	}
}

// HandleRequest answers AdminRequest.functions.
func (r *Registry) HandleRequest(
	ctx context.Context, request *wire.FunctionRequest,
) (*wire.FunctionResponse, *wire.Failure) {
	response, err := r.executeRequest(ctx, request)
	code := wire.Code_CODE_INVALID
	switch {
	case err == nil:
		return response, nil
	case errors.Is(err, txn.ErrUnavailable) || ctx.Err() != nil:
		code = wire.Code_CODE_UNAVAILABLE
	case errors.Is(err, txn.ErrNotFound):
		code = wire.Code_CODE_NOT_FOUND
	}
	return nil, wire.NewFailure(code, "%s", strings.TrimPrefix(err.Error(), txn.ErrUnavailable.Error()+": "))
}

func newModuleResponse(module []byte, err error) (*wire.FunctionResponse, error) {
	if err != nil {
		return nil, fmt.Errorf("%w: %w", txn.ErrUnavailable, err)
	}
	return &wire.FunctionResponse{Module: module}, nil
}

func (r *Registry) executeRequest(ctx context.Context, request *wire.FunctionRequest) (*wire.FunctionResponse, error) {
	if r.config.GetLayout() == nil {
		return nil, fmt.Errorf("%w: server %s has no cluster yet", txn.ErrUnavailable, r.config.ServerName)
	}
	switch operation := request.Operation.(type) {
	case *wire.FunctionRequest_Exchange:
		return r.handleExchange(operation.Exchange)
	case *wire.FunctionRequest_Stage:
		return nil, r.handleStage(ctx, operation.Stage)
	case *wire.FunctionRequest_GetModule:
		return newModuleResponse(r.modules.readFile(operation.GetModule))
	case *wire.FunctionRequest_FindModule:
		if module, err := r.modules.readFile(operation.FindModule); err == nil {
			return newModuleResponse(module, nil)
		}
		return newModuleResponse(r.fetchModule(operation.FindModule))
	}
	if !r.isEnabled() {
		return nil, fmt.Errorf("functions need cluster version %d; upgrade every server first", wire.Version2)
	}
	switch operation := request.Operation.(type) {
	case *wire.FunctionRequest_Deploy:
		return r.deploy(ctx, operation.Deploy, request.Sequence)
	case *wire.FunctionRequest_Remove:
		return r.remove(ctx, operation.Remove, request.Sequence)
	case *wire.FunctionRequest_ReserveSequence:
		return r.reserveSequence(ctx)
	case *wire.FunctionRequest_List:
		return r.listFunctions(ctx)
	}
	return nil, errors.New("the function request names no operation that this server knows")
}

// listFunctions returns a catalog with every confirmed change. Half of the servers with replicas suffice for that,
// so that backups do not depend on replaced servers.
func (r *Registry) listFunctions(ctx context.Context) (*wire.FunctionResponse, error) {
	peers := r.listPeers()
	quorum := computeReadQuorum(peers)
	fetchErr, result := r.waitForFetch(ctx), r.exchangeWithPeers(ctx, peers, quorum)
	err := result.requireCount(quorum, "list their functions")
	if confirmedCount, holderCount := r.countReplicaHolders(result.confirmed); holderCount > 0 && 2*confirmedCount >= holderCount {
		err = nil
	}
	return &wire.FunctionResponse{Catalog: r.catalog.state.Load()}, cmp.Or(fetchErr, err)
}
