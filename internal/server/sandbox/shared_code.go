package sandbox

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dalmoor-freight/qgraph/internal/base/atomicfile"
)

// sharedCodeDirectory lets all servers of a test run compile a module once, which saves each about 8 s of CPU
// (journal/fast-ci.md). Only tests set it, for a server through the linker: a production server must run no machine
// code from outside its data directory.
var sharedCodeDirectory string

// compileOrShare is compile, except that it takes the machine code of another process if it is given none.
func (m *Module) compileOrShare(ctx context.Context, code, machineCode []byte) (newMachineCode []byte, err error) {
	if sharedCodeDirectory == "" || machineCode != nil {
		return m.compile(ctx, code, machineCode)
	}
	// There is no lock, because tests pause servers. Processes that start together all compile.
	path := filepath.Join(sharedCodeDirectory, fmt.Sprintf("%x.code", sha256.Sum256(code)))
	sharedCode, _ := os.ReadFile(path) // nil at the first use
	newMachineCode, err = m.compile(ctx, code, sharedCode)
	switch {
	case err != nil:
		return nil, err
	case newMachineCode == nil:
		return sharedCode, nil
	}
	_ = atomicfile.WriteBytes(path, newMachineCode, 0o600) // after a failure, the next process compiles
	return newMachineCode, nil
}
