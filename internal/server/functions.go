package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/deployment"
	"github.com/dalmoor-freight/qgraph/internal/server/sandbox"
)

// functionsName is the entry of the data directory that holds the deployed functions.
const functionsName = "functions"

// getInstanceBudget returns the part of Config.MemoryBytes that the instances of functions may use.
func (s *Server) getInstanceBudget() int64 { return int64(s.config.MemoryBytes) / 4 }

// estimateFunctionBytes bounds the memory that deployed functions use outside the Go heap.
func (s *Server) estimateFunctionBytes() int64 {
	if codeBytes := s.functions.EstimateCodeBytes(); codeBytes > 0 {
		return codeBytes + s.getInstanceBudget()
	}
	return 0
}

func (s *Server) startFunctions(lifetime context.Context) {
	engine := sandbox.NewEngine(s.getInstanceBudget())
	s.functions = deployment.Open(lifetime, deployment.Config{
		ServerName: s.config.Name, GetLayout: s.GetLayout, CallPeer: s.sendFunctionRequest, Logger: s.logger,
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

func (s *Server) sendFunctionRequest(
	ctx context.Context, peer *wire.ServerInfo, request *wire.FunctionRequest,
) (*wire.FunctionResponse, error) {
	response, err := transport.CallAdmin(ctx, peer.Address, "", s.getPeerOptions(), &wire.AdminRequest{Functions: request})
	if refusal, isRefused := errors.AsType[*transport.RefusedError](err); isRefused {
		return nil, txn.ConvertFailure(refusal.Failure)
	} else if err == nil && response.ServerName != peer.Name {
		return nil, fmt.Errorf("%s answers as server %s", peer.Address, response.ServerName)
	}
	return response.GetFunctions(), err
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
