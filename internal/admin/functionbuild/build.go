// Package functionbuild compiles a Go package that registers functions into a WebAssembly module.
package functionbuild

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const functionPackage = "github.com/dalmoor-freight/qgraph/function"

// mainExportSource is added to a main package, so that the sandbox can run a main that registers functions.
const mainExportSource = `package main

//go:wasmexport qgraph_main
func qgraphRunMain() { main() }
`

// Module is a compiled package.
type Module struct {
	ImportPath string
	Code       []byte
}

// NewDeployRequest returns the request that installs all functions of m.
func (m *Module) NewDeployRequest() (*wire.FunctionRequest, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	deployment := &wire.FunctionDeployment{ImportPath: m.ImportPath, Module: encoder.EncodeAll(m.Code, nil)}
	return &wire.FunctionRequest{Operation: &wire.FunctionRequest_Deploy{Deploy: deployment}}, nil
}

type packageInfo struct {
	Name, ImportPath, Dir string
	Deps                  []string
}

// Build compiles the library or main package in directory with the go command on the PATH. It writes nothing
// into directory.
func Build(ctx context.Context, directory string) (*Module, error) {
	info, err := describePackage(ctx, directory)
	if err != nil {
		return nil, err
	}
	outputDirectory, err := os.MkdirTemp("", "qgraph-function-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(outputDirectory)

	target, source := ".", mainExportSource
	if info.Name != "main" {
		target, source = "./qgraph_module", fmt.Sprintf("package main\n\nimport _ %q\n\nfunc main() {}\n", info.ImportPath)
	}
	sourcePath := filepath.Join(outputDirectory, "main.go")
	overlayPath, modulePath := filepath.Join(outputDirectory, "overlay.json"), filepath.Join(outputDirectory, "module.wasm")
	overlay, err := json.Marshal(map[string]any{
		"Replace": map[string]string{filepath.Join(info.Dir, target, "qgraph_module.go"): sourcePath},
	})
	err = errors.Join(err, os.WriteFile(sourcePath, []byte(source), 0o600), os.WriteFile(overlayPath, overlay, 0o600))
	if err != nil {
		return nil, err
	}
	if _, err := runGo(ctx, info.Dir, "build", "-buildmode=c-shared", "-trimpath", "-buildvcs=false",
		"-ldflags=-s -w -buildid=", "-overlay", overlayPath, "-o", modulePath, target); err != nil {
		return nil, err
	}
	if !slices.Contains(info.Deps, functionPackage) {
		return nil, fmt.Errorf("package %s registers no function: import %q, and call function.Register in init",
			info.ImportPath, functionPackage)
	}
	code, err := os.ReadFile(modulePath)
	return &Module{ImportPath: info.ImportPath, Code: code}, err
}

func describePackage(ctx context.Context, directory string) (info packageInfo, err error) {
	if status, err := os.Stat(directory); err != nil {
		return info, err
	} else if !status.IsDir() {
		return info, fmt.Errorf("%s is a file, expected the directory of a Go package", directory)
	}
	output, err := runGo(ctx, directory, "list", "-buildvcs=false", "-json=Name,ImportPath,Dir,Deps", ".")
	if err == nil {
		err = json.Unmarshal(output, &info)
	}
	return info, err
}

// runGo returns the standard output of a go command for the sandbox's platform.
func runGo(ctx context.Context, directory string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "go", arguments...)
	var diagnostics bytes.Buffer
	command.Dir, command.Stderr = directory, &diagnostics
	command.Env = append(command.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0")
	output, err := command.Output()
	switch {
	case errors.Is(err, exec.ErrNotFound):
		return nil, errors.New(`building a function needs the Go toolchain, but "go" is not on the PATH; see https://go.dev/dl`)
	case err != nil:
		return nil, fmt.Errorf("cannot compile %s for GOOS=wasip1 (go %s: %w):\n%s",
			directory, arguments[0], err, bytes.TrimSpace(diagnostics.Bytes()))
	}
	return output, nil
}
