package deployment

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// HandleRequest answers AdminRequest.functions in response.
func (r *Registry) HandleRequest(ctx context.Context, request *wire.AdminRequest, response *wire.AdminResponse) *wire.Failure {
	if r.Metadata.GetLayout() == nil {
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s has no cluster yet", r.Metadata.ServerName)
	}
	result := new(wire.FunctionResponse)
	response.Functions = result
	var err error
	switch operation := request.Functions.Operation.(type) {
	case *wire.FunctionRequest_Deploy:
		return r.deploy(ctx, request.MetadataCondition, operation.Deploy, response)
	case *wire.FunctionRequest_Remove:
		return r.remove(ctx, request.MetadataCondition, operation.Remove, response)
	case *wire.FunctionRequest_Stage:
		return convertLoadError(ctx, r.handleStage(ctx, operation.Stage))
	case *wire.FunctionRequest_CompileModule:
		return r.compileStoredModule(ctx, strings.Clone(operation.CompileModule))
	case *wire.FunctionRequest_List:
		result.Catalog, err = r.listFunctions(ctx)
	case *wire.FunctionRequest_GetModule:
		result.Module, err = r.modules.readFile(operation.GetModule)
	case *wire.FunctionRequest_FindModule:
		result.Module, err = r.findModule(ctx, operation.FindModule)
	case *wire.FunctionRequest_Exchange:
		result.Catalog, err = r.handleVersion2Exchange(operation.Exchange)
	default:
		return wire.NewFailure(wire.Code_CODE_INVALID,
			"the function request names no operation that this server knows; use the qgraph command of the servers' release")
	}
	if err != nil {
		return newFailure(wire.Code_CODE_UNAVAILABLE, err)
	}
	return nil
}

// compileStoredModule is the first phase of deploy, for a restore.
func (r *Registry) compileStoredModule(ctx context.Context, digest string) *wire.Failure {
	module, err := r.findModule(ctx, digest)
	if err != nil {
		return newFailure(wire.Code_CODE_UNAVAILABLE, err)
	}
	_, err = r.stageModule(ctx, digest, module)
	return convertLoadError(ctx, err)
}

func newFailure(code wire.Code, err error) *wire.Failure {
	return wire.NewFailure(code, "%s", strings.TrimPrefix(err.Error(), txn.ErrUnavailable.Error()+": "))
}

// convertLoadError returns an invalid request for a module that a server has refused.
func convertLoadError(ctx context.Context, err error) *wire.Failure {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, txn.ErrUnavailable) || ctx.Err() != nil:
		return newFailure(wire.Code_CODE_UNAVAILABLE, err)
	}
	return newFailure(wire.Code_CODE_INVALID, err)
}

// listFunctions returns a catalog with every change that was confirmed before the call.
func (r *Registry) listFunctions(ctx context.Context) (_ *wire.FunctionCatalog, err error) {
	if r.Metadata.GetLayout().HasVersion(wire.Version3) {
		err = r.Metadata.CatchUp(ctx)
	} else {
		err = r.fetchVersion2Catalogs(ctx, int(r.Metadata.GetLayout().FaultTolerance))
	}
	if err != nil {
		return nil, fmt.Errorf("server %s cannot confirm its list of functions: %w", r.Metadata.ServerName, err)
	}
	err = r.Metadata.WaitForVersion(ctx, r.Metadata.GetVersion()) // its installation may be in progress
	return &wire.FunctionCatalog{Entries: r.getEntries()}, err
}
