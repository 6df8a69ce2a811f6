package deployment

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// maxEntryCount bounds the names of functions, removed ones included.
const maxEntryCount = 10_000

// deploy installs a module in two phases. All servers that answer first compile it, and only then does a transaction
// switch to it. So a module that a server refuses changes nothing, and no call waits for a compilation.
func (r *Registry) deploy(
	ctx context.Context, condition *wire.MetadataCondition, request *wire.FunctionDeployment, response *wire.AdminResponse,
) *wire.Failure {
	if failure := r.Store.CheckChange(condition); failure != nil {
		return failure
	}
	// The load and the transaction may outlast the request's frame.
	module, importPath := slices.Clone(request.GetModule()), strings.Clone(request.GetImportPath())
	if len(module) > functionstore.MaxModuleBytes {
		return wire.NewFailure(wire.Code_CODE_INVALID,
			"the compressed module has %d bytes; the limit is %d", len(module), functionstore.MaxModuleBytes)
	}
	digest := functionstore.ComputeDigest(module)
	names, err := r.stageModule(ctx, digest, module)
	if err != nil {
		return convertLoadError(ctx, err)
	}
	var version uint64
	failure := r.Store.ChangeMetadata(ctx, condition, response, func(tx functionstore.Tx, draft *wire.Metadata) (err error) {
		if version, err = r.writeEntries(tx, draft, names, &wire.FunctionEntry{ModuleDigest: digest, ImportPath: importPath}); err != nil {
			return err
		}
		return functionstore.PutModule(tx, module)
	})
	entries := r.getEntries()
	if version == 0 { // an earlier copy of the request has been applied
		version = findEntry(entries, names[0]).GetVersion()
	}
	response.Functions = &wire.FunctionResponse{Catalog: &wire.FunctionCatalog{Entries: entries}, Version: version}
	return failure
}

func (r *Registry) remove(ctx context.Context, condition *wire.MetadataCondition, name string, response *wire.AdminResponse) *wire.Failure {
	if failure := r.Store.CheckChange(condition); failure != nil {
		return failure
	}
	name = strings.Clone(name)
	return r.Store.ChangeMetadata(ctx, condition, response, func(tx functionstore.Tx, draft *wire.Metadata) error {
		// A removed function is removed again, so that repeating an interrupted command succeeds.
		if _, found := draft.Get(functionstore.Kind, name); !found {
			return fmt.Errorf("%w: %s", txn.ErrInvalid, describeUnknownFunction(name))
		}
		_, err := r.writeEntries(tx, draft, []string{name}, new(wire.FunctionEntry))
		return err
	})
}

// writeEntries gives each of names the module and import path of template and the next version, which it returns.
// It deletes the modules that no function uses afterwards.
func (r *Registry) writeEntries(tx functionstore.Tx, draft *wire.Metadata, names []string, template *wire.FunctionEntry) (version uint64, _ error) {
	if r.Metadata.GetLayout().IsRestoring() { // it writes modules before their functions
		return 0, fmt.Errorf("%w: functions cannot change until the cluster's restore has finished", txn.ErrInvalid)
	}
	entries, err := functionstore.ListEntries(draft)
	if err != nil {
		return 0, err
	}
	for _, entry := range entries {
		version = max(version, entry.Version)
	}
	version++
	for _, name := range names {
		entry := template.CloneVT()
		entry.Name, entry.Version, entry.DeployedAt = name, version, time.Now().Unix()
		draft.Put(functionstore.Kind, name, wire.Encode(entry))
	}
	changed, err := functionstore.ListEntries(draft)
	if err != nil {
		return 0, err
	}
	// A restore can exceed the limits, so only an increase is refused.
	digests := functionstore.CollectDigests(changed)
	switch {
	case len(digests) > max(maxModuleCount, len(functionstore.CollectDigests(entries))):
		return 0, fmt.Errorf("%w: the deployed functions use %d modules, which is the limit; remove some", txn.ErrInvalid, maxModuleCount)
	case len(changed) > max(maxEntryCount, len(entries)):
		return 0, fmt.Errorf("%w: the cluster would have %d names of functions; the limit is %d", txn.ErrInvalid, len(changed), maxEntryCount)
	}
	return version, functionstore.DeleteModulesExcept(tx, digests)
}
