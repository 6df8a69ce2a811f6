package server

import (
	"context"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/deployment"
	"github.com/dalmoor-freight/qgraph/internal/server/sandbox"
)

// functionsName is the entry of the data directory that holds the deployed functions.
const functionsName = "functions"

// moduleWriteTimeout bounds the transaction of a deployment, which is background work if its module is large.
const moduleWriteTimeout = 30 * time.Second

// estimateFunctionBytes bounds the memory that deployed functions use outside the Go heap.
func (s *Server) estimateFunctionBytes() int64 {
	if codeBytes := s.functions.EstimateCodeBytes(); codeBytes > 0 {
		return codeBytes + int64(s.memory.instanceBytes)
	}
	return 0
}

func (s *Server) startFunctions(lifetime context.Context) {
	engine := sandbox.NewEngine(int64(s.memory.instanceBytes))
	s.functions = deployment.Open(lifetime, deployment.Config{
		Metadata: s.metadata, Store: functionStore{s}, Logger: s.logger,
		Files: functionFiles{&dataDirectory{fs: s.config.FS, path: s.directory.getPath(functionsName)}, s.fail},
		Compile: func(code, machineCode []byte) (deployment.Module, error) {
			module, err := engine.Load(lifetime, code, machineCode)
			if err != nil {
				return nil, err
			}
			return module, nil
		},
	})
	s.tasks.Go(s.functions.Run)
}

// functionStore implements deployment.Store.
type functionStore struct{ server *Server }

func (f functionStore) CheckChange(condition *wire.MetadataCondition) *wire.Failure {
	return f.server.checkMetadataChange(condition)
}

func (f functionStore) ChangeMetadata(
	ctx context.Context, condition *wire.MetadataCondition, response *wire.AdminResponse, edit deployment.Edit,
) *wire.Failure {
	return f.server.changeMetadataWithin(ctx, moduleWriteTimeout, condition, response,
		func(tx *txn.Tx, draft *wire.Metadata) error { return edit(tx, draft) })
}

func (f functionStore) RunTransaction(ctx context.Context, function func(functionstore.Tx) error) error {
	connected, err := f.server.getMaintenanceSession(ctx)
	if err != nil {
		return err
	}
	return connected.Engine.Run(ctx, txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error { return function(tx) })
}

// functionFiles implements deployment.Files. Its directory is created by the first write.
type functionFiles struct {
	directory  *dataDirectory
	stopServer func(error)
}

func (f functionFiles) Read(name string) ([]byte, error) { return f.directory.readFile(name) }
func (f functionFiles) List() ([]string, error)          { return f.directory.fs.List(f.directory.path) }

func (f functionFiles) Remove(name string) error {
	return f.directory.fs.Remove(f.directory.getPath(name))
}

// Replace stops the server if it fails (S14).
func (f functionFiles) Replace(name string, data []byte) error {
	err := createDirectory(f.directory.fs, f.directory.path)
	if err == nil {
		err = f.directory.replaceFile(name, data)
	}
	if err != nil {
		err = fmt.Errorf("write %s: %w", f.directory.getPath(name), err)
		f.stopServer(err)
		return fmt.Errorf("%w: %w", txn.ErrUnavailable, err)
	}
	return nil
}
