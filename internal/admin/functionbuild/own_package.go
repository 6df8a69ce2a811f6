package functionbuild

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

// BuildOwnPackage is Build for a package of qgraph itself, at relativePath in its source tree. That tree is the
// one from which this program was built, or else the working directory.
func BuildOwnPackage(ctx context.Context, relativePath string) (*Module, error) {
	_, ownPath, _, _ := runtime.Caller(0)
	for _, root := range []string{filepath.Join(ownPath, "../../../.."), "."} {
		if _, err := os.Stat(filepath.Join(root, relativePath)); err == nil {
			return Build(ctx, filepath.Join(root, relativePath))
		}
	}
	return nil, fmt.Errorf("cannot find the functions in %s; run this command in a checkout of qgraph", relativePath)
}

// Deploy installs the functions of m through the first of addresses that completes the request.
func (m *Module) Deploy(ctx context.Context, caller status.Caller, addresses []string) error {
	request, err := m.NewDeployRequest()
	if err != nil {
		return err
	}
	callAnyServer := func(ctx context.Context, request *wire.AdminRequest) (response *wire.AdminResponse, err error) {
		for _, address := range addresses {
			if response, err = caller.Call(ctx, address, request); err == nil {
				break
			}
		}
		return response, err
	}
	_, err = metadata.SendChange(ctx, callAnyServer, &wire.AdminRequest{Functions: request})
	return err
}
