package sandbox

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/tetratelabs/wazero"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/server/sandbox/instrument"
)

const pageBytes = 64 << 10

var errNoFunction = errors.New("the package registers no function: call function.Register in init")

// InitializationError reports a package whose initialization reads the clock or random values. Every run starts from
// one image, so a generator that was seeded then would give each run the same values. To initialize every run
// instead would only make that rarer: see journal/seeded-generators-in-functions.md.
type InitializationError struct{ source, importPath string }

func (e *InitializationError) Error() string {
	return fmt.Sprintf("package %s uses %s while it is initialized. Every call starts from the state after init, so a "+
		"generator or counter with such a seed would repeat its values. Use %[2]s only inside the function, and "+
		"create IDs there with crypto/rand.Text or uuid.New", e.importPath, e.source)
}

// Module is a compiled and initialized package. It is safe for concurrent use.
type Module struct {
	engine      *Engine
	runtime     wazero.Runtime
	cache       wazero.CompilationCache // may be nil
	compiled    wazero.CompiledModule
	machineCode []byte // until TakeMachineCode
	image       image
	functions   map[string]*Function
	// instanceBytes is the most memory that a reusable instance has.
	instanceBytes  int64
	codeBytes      int64
	referenceCount atomic.Int64
}

// Load compiles code, which takes seconds, and runs its package's initialization. The caller must release the result.
// machineCode is nil, or an earlier result of Module.TakeMachineCode.
func (e *Engine) Load(ctx context.Context, code, machineCode []byte) (_ *Module, err error) {
	rewritten, err := instrument.Rewrite(code)
	if err != nil {
		return nil, err
	}
	m := &Module{engine: e, functions: map[string]*Function{}}
	m.codeBytes = int64(len(rewritten.Code))
	m.referenceCount.Store(1)
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("load the module: %v", value)
		}
		if err != nil {
			m.Release()
		}
	}()
	if m.machineCode, err = m.compileOrShare(ctx, rewritten.Code, machineCode); err != nil {
		return nil, fmt.Errorf("compile the module: %w", err)
	}
	if err := instantiateImports(ctx, m.runtime, m.compiled); err != nil {
		return nil, err
	}
	names, err := m.createImage(ctx, rewritten)
	if err != nil {
		return nil, err
	}
	if m.instanceBytes = int64(len(m.image.memory)) + allowanceBytes; m.instanceBytes > e.poolBytes/2 {
		return nil, fmt.Errorf("the package needs %d MiB after init; with this server's --memory, the limit is %d MiB",
			m.instanceBytes>>20, e.poolBytes/2>>20)
	}
	for _, name := range names {
		if err := funcabi.CheckName(name); err != nil {
			return nil, err
		}
		m.functions[name] = newFunction(m, name)
	}
	return m, nil
}

// createImage initializes an instance, saves its state, and returns the names that it registered.
func (m *Module) createImage(ctx context.Context, rewritten *instrument.Module) ([]string, error) {
	first, err := m.instantiate()
	if err != nil {
		return nil, err
	}
	defer first.close()
	for _, segment := range rewritten.Segments {
		copy(first.getRange(uint64(segment.Offset), uint64(len(segment.Data))), segment.Data)
	}
	first.run = run{meter: meter{ctx: ctx, timeLimit: initializationTimeLimit}}
	// main runs only if init has registered nothing.
	for _, export := range []string{"_initialize", "qgraph_describe", "qgraph_main", "qgraph_describe"} {
		function := first.guest.ExportedFunction(export)
		if function == nil {
			break
		}
		if err := first.invoke(function); err != nil && export == "qgraph_main" {
			return nil, fmt.Errorf("%w (main did not return: %w)", errNoFunction, err)
		} else if err != nil {
			return nil, fmt.Errorf("initialize the package: %w", err)
		}
		if names := first.run.registeredNames; len(names) > 0 {
			m.image, err = captureImage(first)
			return names, err
		}
		if source, importPath := rewritten.DecodeEntropyUse(first.globals[rewritten.EntropyGlobal].Get()); source != "" {
			return nil, &InitializationError{source, importPath}
		}
	}
	return nil, errNoFunction
}

// ListNames returns the names of the module's functions, in order.
func (m *Module) ListNames() []string { return slices.Sorted(maps.Keys(m.functions)) }

// EstimateCodeBytes returns the size of the module's machine code, which is outside the Go heap.
func (m *Module) EstimateCodeBytes() int64 { return 4 * m.codeBytes }

// Acquire returns the function with name, or nil. It keeps the module usable until Function.Release.
func (m *Module) Acquire(name string) *Function {
	function := m.functions[name]
	if function != nil {
		m.referenceCount.Add(1)
	}
	return function
}

// Release frees the module once all its acquired functions are released too.
func (m *Module) Release() {
	if m.referenceCount.Add(-1) == 0 {
		m.engine.closeIdleInstances(m)
		m.closeRuntime()
		m.image.close()
	}
}
