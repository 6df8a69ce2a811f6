package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
)

// FetchDeployments returns one deployment for each module that has deployed functions, the oldest first.
func FetchDeployments(ctx context.Context, connected *session.Session) (deployments []*wire.FunctionDeployment, _ error) {
	err := bulk.Retry(func() (err error) {
		deployments, err = fetchDeployments(ctx, connected)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("back up the deployed functions: %w", err)
	}
	return deployments, nil
}

// WriteDeployments writes one block for each of deployments.
func (w *FileWriter) WriteDeployments(deployments []*wire.FunctionDeployment) error {
	for _, deployment := range deployments {
		if err := w.WriteBlock(&wire.BackupBlock{Deployment: deployment}); err != nil {
			return err
		}
	}
	return nil
}

// FetchFunctionCatalog returns the list of the deployed functions.
func FetchFunctionCatalog(ctx context.Context, connected *session.Session) (*wire.FunctionCatalog, error) {
	request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_List{List: true}}
	response, err := connected.CallAdmin(ctx, &wire.AdminRequest{Functions: request})
	return response.GetFunctions().GetCatalog(), err
}

// fetchDeployments is one attempt of FetchDeployments.
func fetchDeployments(ctx context.Context, connected *session.Session) (deployments []*wire.FunctionDeployment, err error) {
	catalog, err := FetchFunctionCatalog(ctx, connected)
	if err != nil {
		return nil, err
	}
	entries := slices.DeleteFunc(catalog.GetEntries(), func(entry *wire.FunctionEntry) bool { return entry.ModuleDigest == "" })
	slices.SortFunc(entries, func(a, b *wire.FunctionEntry) int { return cmp.Compare(a.Version, b.Version) })
	byDigest := map[string]*wire.FunctionDeployment{}
	for _, entry := range entries {
		deployment := byDigest[entry.ModuleDigest]
		if deployment == nil {
			request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_FindModule{FindModule: entry.ModuleDigest}}
			response, err := connected.CallAdmin(ctx, &wire.AdminRequest{Functions: request})
			if err != nil {
				return nil, err
			}
			deployment = &wire.FunctionDeployment{ImportPath: entry.ImportPath, Module: response.GetFunctions().GetModule()}
			byDigest[entry.ModuleDigest], deployments = deployment, append(deployments, deployment)
		}
		deployment.Names, deployment.MinVersion = append(deployment.Names, entry.Name), entry.Version
	}
	return deployments, nil
}

// restoreFunctions repeats deployment, unless that is nil.
func (r *restorer) restoreFunctions(ctx context.Context, deployment *wire.FunctionDeployment) error {
	if deployment == nil {
		return nil
	}
	err := bulk.Retry(func() error {
		state, err := r.states.fetchOwnState(ctx)
		if err != nil {
			return err
		}
		request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_Deploy{Deploy: deployment}, RestoreId: state.ID}
		_, err = r.session.CallAdmin(ctx, &wire.AdminRequest{Functions: request})
		return err
	})
	if err != nil {
		return fmt.Errorf("restore the functions of %s: %w", deployment.ImportPath, err)
	}
	return nil
}
