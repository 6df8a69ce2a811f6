package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
)

// fetchDeployments returns one deployment for each module that has deployed functions, the oldest first. A backup needs that
// until an upgrade reaches cluster version 3, because the functions are no objects before.
func fetchDeployments(ctx context.Context, connected *session.Session) (deployments []*wire.FunctionDeployment, _ error) {
	listRequest := &wire.FunctionRequest{Operation: &wire.FunctionRequest_List{List: true}}
	listed, err := connected.CallAdmin(ctx, &wire.AdminRequest{Functions: listRequest})
	if err != nil {
		return nil, err
	}
	entries := slices.DeleteFunc(listed.GetFunctions().GetCatalog().GetEntries(), func(entry *wire.FunctionEntry) bool { return entry.ModuleDigest == "" })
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
