// Package deployment installs functions, and gives each call the current version of one.
//
// Package functionstore keeps the functions and their modules as objects. Every server has a copy of the functions as part
// of its metadata, and keeps their modules on disk and compiled in memory. So a call reads no object for its function.
package deployment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
	"github.com/dalmoor-freight/qgraph/internal/server/sandbox"
)

const (
	// maintenanceInterval is the period at which failed fetches are repeated, and unused modules dropped.
	maintenanceInterval = 2 * time.Second
	// maxCatchUpWait bounds how long calls wait for a change that a peer has announced, which may have failed since.
	maxCatchUpWait = 2 * metadatacache.ExchangeTimeout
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

// Edit is a metadata.Edit.
type Edit func(tx functionstore.Tx, draft *wire.Metadata) error

// Store is the cluster's objects.
type Store interface {
	// CheckChange fails if ChangeMetadata would refuse every request with condition now.
	CheckChange(condition *wire.MetadataCondition) *wire.Failure
	// ChangeMetadata commits edit, and gives the result to every server but response.UnconfirmedServers.
	ChangeMetadata(ctx context.Context, condition *wire.MetadataCondition, response *wire.AdminResponse, edit Edit) *wire.Failure
	RunTransaction(ctx context.Context, function func(functionstore.Tx) error) error
}

// Config connects a Registry to its server.
type Config struct {
	Metadata *metadatacache.Cache
	Store    Store
	Files    Files
	Compile  func(code, machineCode []byte) (Module, error)
	Logger   *slog.Logger
}

// Registry is one server's copy of the deployed functions. It is safe for concurrent use.
type Registry struct {
	Config
	lifetime context.Context
	modules  moduleStore
	entries  atomic.Pointer[[]*wire.FunctionEntry] // immutable, and ascending by name
	// metadataVersion is that of entries. While it is 0, they are those of version2.
	metadataVersion atomic.Uint64
	adoptionMutex   sync.Mutex // orders the stores to entries and metadataVersion
	catchUp         atomic.Pointer[catchUp]

	version2      version2Catalog
	version2Fetch atomic.Pointer[catalogFetch]
}

// catchUp is the wait for an announced version of the metadata.
type catchUp struct {
	version  uint64
	deadline time.Time
}

// Open returns a Registry that works until lifetime ends. The caller must call Run.
func Open(lifetime context.Context, config Config) *Registry {
	r := &Registry{
		Config: config, lifetime: lifetime, version2: version2Catalog{files: config.Files},
		modules: moduleStore{files: config.Files, compile: config.Compile, logger: config.Logger, slots: map[string]*moduleSlot{}},
	}
	r.entries.Store(new([]*wire.FunctionEntry))
	if err := r.version2.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Error("cannot read the catalog of functions; copying it from the other servers", "error", err)
	}
	config.Metadata.Subscribe(r.adoptMetadata)
	r.adoptVersion2Catalog()
	return r
}

func (r *Registry) adoptMetadata(metadata *wire.Metadata) {
	if metadata.Version == 0 {
		return
	}
	entries, err := functionstore.ListEntries(metadata)
	if err != nil {
		r.Logger.Error("the cluster's functions are unreadable; the previous ones stay in use", "error", err)
		return
	}
	r.adoptionMutex.Lock()
	defer r.adoptionMutex.Unlock()
	r.entries.Store(&entries)
	r.metadataVersion.Store(metadata.Version)
	r.startLoads()
}

// Run repeats failed fetches and drops unused modules, until the lifetime ends.
func (r *Registry) Run() {
	defer r.modules.close()
	for hasVersion2File := true; ; {
		select {
		case <-r.lifetime.Done():
			return
		case <-time.After(maintenanceInterval):
		}
		r.repeatVersion2Fetch()
		r.startLoads()
		err := r.modules.dropUnused(r.collectUsedDigests)
		if err == nil && hasVersion2File && r.hasMetadataEntries() {
			err, hasVersion2File = r.Files.Remove(catalogFileName), false
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			r.Logger.Warn("cannot delete the files of replaced functions", "error", err)
		}
	}
}

func (r *Registry) hasMetadataEntries() bool { return r.metadataVersion.Load() > 0 }

func (r *Registry) getEntries() []*wire.FunctionEntry { return *r.entries.Load() }

func (r *Registry) collectUsedDigests() map[string]bool {
	return functionstore.CollectDigests(r.getEntries())
}

func (r *Registry) startLoads() {
	for digest := range r.collectUsedDigests() {
		r.startLoad(digest)
		r.modules.endStaging(digest)
	}
}

func (r *Registry) startLoad(digest string) *moduleSlot {
	return r.modules.startLoad(digest, 0, func() ([]byte, error) { return r.fetchModule(r.lifetime, digest) })
}

// IsLoading reports whether a call might wait for a module, as after a restart or a missed deployment.
func (r *Registry) IsLoading() bool { return r.modules.isLoading.Load() }

// EstimateCodeBytes returns the memory of the compiled modules, which is 0 if there are none.
func (r *Registry) EstimateCodeBytes() int64 { return r.modules.sumMemoryBytes() }

// findEntry returns nil if entries, which ascend by name, do not have name.
func findEntry(entries []*wire.FunctionEntry, name string) *wire.FunctionEntry {
	index, found := slices.BinarySearchFunc(entries, name, func(entry *wire.FunctionEntry, name string) int {
		return strings.Compare(entry.Name, name)
	})
	if !found {
		return nil
	}
	return entries[index]
}

func describeUnknownFunction(name string) string {
	return fmt.Sprintf("no function %.140q is deployed; see %s", name, cmdline.FormatInline("function list"))
}

// waitForAnnouncedVersion returns once the server has the newest metadata that it has heard of. All calls together wait
// at most maxCatchUpWait for one version.
func (r *Registry) waitForAnnouncedVersion(ctx context.Context) error {
	version := r.Metadata.GetAnnouncedVersion()
	if version <= r.metadataVersion.Load() {
		return nil
	}
	wait := r.catchUp.Load()
	if wait == nil || wait.version < version {
		wait = &catchUp{version, time.Now().Add(maxCatchUpWait)}
		r.catchUp.Store(wait)
	}
	waitCtx, cancel := context.WithDeadline(ctx, wait.deadline)
	defer cancel()
	_ = r.Metadata.WaitForVersion(waitCtx, version) // past the deadline, the call runs the previous version
	return ctx.Err()
}

// Acquire returns the function with name, in the newest version that the server has heard of.
// The caller must release it. It waits if the server has not compiled that version yet.
func (r *Registry) Acquire(ctx context.Context, name string) (*sandbox.Function, error) {
	if err := r.waitForVersion2Fetch(ctx); err != nil {
		return nil, err
	}
	if err := r.waitForAnnouncedVersion(ctx); err != nil {
		return nil, err
	}
	// The loop repeats only after a load, or if a deployment has replaced the module meanwhile.
	for loadedDigest := ""; ; {
		digest := findEntry(r.getEntries(), name).GetModuleDigest()
		if function := r.modules.acquireFunction(digest, name); function != nil {
			return function, nil
		} else if digest == "" || digest == loadedDigest {
			return nil, &funcabi.Error{Code: funcabi.CodeUnknownFunction, Cause: txn.ErrNotFound, Message: describeUnknownFunction(name)}
		}
		if err := r.startLoad(digest).waitUntilLoaded(ctx); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err != nil {
			return nil, r.explainLoadError(name, err)
		}
		loadedDigest = digest
	}
}

// explainLoadError makes the error final if every server has it, as for a module that an earlier release accepted.
func (r *Registry) explainLoadError(name string, err error) error {
	if _, isFinal := errors.AsType[*sandbox.InitializationError](err); isFinal {
		return &funcabi.Error{
			Code: funcabi.CodeInvalid, Cause: txn.ErrInvalid,
			Message: fmt.Sprintf("function %q must be corrected and deployed again: %v", name, err),
		}
	}
	return fmt.Errorf("%w: server %s cannot load function %q: %s", txn.ErrUnavailable, r.Metadata.ServerName, name, err.Error())
}
