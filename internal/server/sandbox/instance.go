package sandbox

import (
	"context"
	"errors"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/server/sandbox/instrument"
)

// maxIdleResponseBytes bounds the response buffer that an idle instance keeps.
const maxIdleResponseBytes = 64 << 10

// instance is a module's memory and execution state. One goroutine uses it at a time.
type instance struct {
	module     *Module
	guest      api.Module
	memory     *linearMemory
	globals    []api.MutableGlobal
	callExport api.Function
	// hostContext carries the instance to the functions that the guest imports.
	hostContext context.Context
	response    funcabi.Encoder
	run         run
	scratch     requestScratch
}

type instanceKey struct{}

// instantiate returns an instance that has run no code.
func (m *Module) instantiate() (_ *instance, err error) {
	i := &instance{module: m}
	i.hostContext = context.WithValue(context.Background(), instanceKey{}, i)
	if i.memory, err = newLinearMemory(i); err != nil {
		return nil, err
	}
	config := wazero.NewModuleConfig().WithName("").WithStartFunctions()
	ctx := experimental.WithMemoryAllocator(i.hostContext, i.memory)
	if i.guest, err = m.runtime.InstantiateModule(ctx, m.compiled, config); err != nil {
		i.memory.unmap()
		return nil, err
	}
	for {
		global, found := i.guest.ExportedGlobal(instrument.FormatGlobalName(len(i.globals))).(api.MutableGlobal)
		if !found {
			break
		}
		i.globals = append(i.globals, global)
	}
	if i.callExport = i.guest.ExportedFunction("qgraph_call"); i.callExport == nil {
		i.close()
		return nil, errNoFunction
	}
	return i, nil
}

// cloneImage returns a new instance in the state of the image.
func (m *Module) cloneImage() (*instance, error) {
	i, err := m.instantiate()
	if err != nil {
		return nil, err
	}
	if _, isGrown := i.guest.Memory().Grow(uint32((len(m.image.memory) - len(i.memory.data)) / pageBytes)); !isGrown {
		i.close()
		return nil, errors.New("its memory cannot grow to the size of the image")
	}
	if err := m.image.copyTo(i.memory.data); err != nil {
		i.close()
		return nil, err
	}
	m.image.restoreGlobals(i)
	return i, nil
}

// invoke calls an export of the guest. After an error, the instance cannot be used again.
func (i *instance) invoke(export api.Function) error {
	i.run.meter.start()
	err := export.CallWithStack(i.hostContext, nil)
	if err != nil {
		i.run.abortNestedTransactions()
		return i.run.explainTrap(err)
	}
	return nil
}

// release ends the run, and returns the instance to its Engine.
func (i *instance) release(isUsable bool) {
	finished := i.run.meter
	defer finished.finishRun() // after its memory
	i.run = run{}
	clear(i.scratch.keys[:])
	clear(i.scratch.objects[:])
	if !isUsable || i.memory.growthBytes > 0 {
		i.close()
		i.module.engine.releaseInstance(i.module, nil)
		return
	}
	if cap(i.response.Data) > maxIdleResponseBytes {
		i.response.Data = nil
	}
	i.module.image.resetInstance(i)
	i.module.engine.releaseInstance(i.module, i)
}

func (i *instance) close() {
	_ = i.guest.Close(i.hostContext) // it has no files to close
	i.memory.unmap()
}
