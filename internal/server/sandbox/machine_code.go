package sandbox

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/flate"
	"github.com/tetratelabs/wazero"
)

// wazero saves machine code only in a directory, under a name that depends on the module, its own version and the
// processor. The sandbox gives it a temporary one, and passes its contents around as a ZIP archive, which has checksums.

// compile sets m.runtime and m.compiled. machineCode is an earlier result, or nil, and may be damaged or outdated.
// The result is nil if machineCode was used, or if there is no temporary directory.
func (m *Module) compile(ctx context.Context, code, machineCode []byte) (newMachineCode []byte, err error) {
	directory, err := os.MkdirTemp("", "qgraph-code-")
	if err != nil {
		return nil, m.compileWithCache(ctx, code, "")
	}
	defer os.RemoveAll(directory)
	archive, err := zip.NewReader(bytes.NewReader(machineCode), int64(len(machineCode)))
	if err == nil && os.CopyFS(directory, archive) != nil {
		return m.compile(ctx, code, nil)
	}
	fileCount := countFiles(directory)
	switch err := m.compileWithCache(ctx, code, directory); {
	case err != nil && fileCount > 0:
		return m.compile(ctx, code, nil)
	case err != nil: // the directory may be full
		return nil, m.compileWithCache(ctx, code, "")
	case countFiles(directory) == fileCount:
		return nil, nil
	case fileCount > 0:
		for _, outdated := range archive.File {
			_ = os.Remove(filepath.Join(directory, outdated.Name)) // it fails for a directory that is still used
		}
	}
	return archiveDirectory(directory), nil
}

func countFiles(directory string) int {
	paths, _ := fs.Glob(os.DirFS(directory), "*/*") // the pattern is valid
	return len(paths)
}

// compileWithCache uses no cache if directory is "".
func (m *Module) compileWithCache(ctx context.Context, code []byte, directory string) (err error) {
	m.closeRuntime()
	config := wazero.NewRuntimeConfig().WithMemoryLimitPages(2 * maxInstanceBytes / pageBytes).WithDebugInfoEnabled(false)
	if directory != "" {
		if m.cache, err = wazero.NewCompilationCacheWithDir(directory); err != nil {
			return err
		}
		config = config.WithCompilationCache(m.cache)
	}
	m.runtime = wazero.NewRuntimeWithConfig(ctx, config)
	m.compiled, err = m.runtime.CompileModule(ctx, code)
	return err
}

func (m *Module) closeRuntime() {
	if m.runtime != nil {
		_ = m.runtime.Close(context.Background()) // it has no files to close
	}
	if m.cache != nil {
		_ = m.cache.Close(context.Background()) // nor has this
	}
	m.runtime, m.cache = nil, nil
}

// archiveDirectory returns nil after an error.
func archiveDirectory(directory string) []byte {
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	archive.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) {
		return flate.NewWriter(w, flate.BestSpeed)
	})
	if errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close()) != nil {
		return nil
	}
	return output.Bytes()
}

// TakeMachineCode returns, once, the argument with which a later Load of the module need not compile it. It returns
// nil if there is nothing new to save.
func (m *Module) TakeMachineCode() (machineCode []byte) {
	machineCode, m.machineCode = m.machineCode, nil
	return machineCode
}
