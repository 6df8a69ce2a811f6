package sandbox

import (
	"context"
	"slices"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
)

// quantumTransferBytes is the size of a request and its response that costs the host as much as a quantum of fuel.
const quantumTransferBytes = 32 << 10

// instantiateImports provides all that guest can call.
func instantiateImports(ctx context.Context, runtime wazero.Runtime, guest wazero.CompiledModule) error {
	const wasiModule = "wasi_snapshot_preview1"
	wasi := runtime.NewHostModuleBuilder(wasiModule)
	for _, imported := range guest.ImportedFunctions() {
		if module, name, _ := imported.Import(); module == wasiModule {
			wasi.NewFunctionBuilder().
				WithGoFunction(newSystemCallHandler(name), imported.ParamTypes(), imported.ResultTypes()).Export(name)
		}
	}
	if _, err := wasi.Instantiate(ctx); err != nil {
		return err
	}
	integers := slices.Repeat([]api.ValueType{api.ValueTypeI32}, 6)
	_, err := runtime.NewHostModuleBuilder("qgraph").
		NewFunctionBuilder().WithGoFunction(api.GoFunc(handleSend), integers[:2], integers[:1]).Export("send").
		NewFunctionBuilder().WithGoFunction(api.GoFunc(handlePut), integers, integers[:1]).Export("put").
		NewFunctionBuilder().WithGoFunction(api.GoFunc(handleGet), integers[:3], integers[:1]).Export("get").
		NewFunctionBuilder().WithGoFunction(api.GoFunc(handleReceiveObjects), integers[:1], integers[:1]).
		Export("receive_objects").
		NewFunctionBuilder().WithGoFunction(api.GoFunc(handleReceive), integers[:1], nil).Export("receive").
		Instantiate(ctx)
	return err
}

func newSystemCallHandler(name string) api.GoFunc {
	call := systemCalls[name]
	if call == nil {
		return func(_ context.Context, stack []uint64) { stack[0] = errnoBadDescriptor }
	}
	return func(ctx context.Context, stack []uint64) {
		errno := call(getInstance(ctx), stack)
		stack[0] = errno
	}
}

func getInstance(ctx context.Context) *instance {
	current, _ := ctx.Value(instanceKey{}).(*instance)
	return current
}

// getRange returns a part of the guest's memory. offset and length are arguments of type i32.
func (i *instance) getRange(offset, length uint64) []byte {
	start, end := uint64(uint32(offset)), uint64(uint32(offset))+uint64(uint32(length))
	if end > uint64(len(i.memory.data)) {
		panic(funcabi.ErrMalformed)
	}
	return i.memory.data[start:end:end]
}

// modifyRange is getRange for a part that the host writes to.
func (i *instance) modifyRange(offset, length uint64) []byte {
	data := i.getRange(offset, length)
	markRange(i.memory.data, int(api.DecodeU32(offset)), len(data))
	return data
}

// handleSend executes the request at (address, length), and returns the length of its response.
func handleSend(ctx context.Context, stack []uint64) {
	i := getInstance(ctx)
	message := i.run.copyBytes(i.getRange(stack[0], stack[1]))
	request := funcabi.NewDecoder(message)
	i.beginResponse()
	stack[0] = i.finishResponse(len(message), i.run.executeRequest(&request, &i.response))
}

func (i *instance) beginResponse() {
	i.response.Data, i.run.meter.copyBytes = i.response.Data[:0], 0
	i.response.WriteUint32(0)
}

// finishResponse replaces the response by err, unless that is nil, and returns its length.
func (i *instance) finishResponse(requestBytes int, err error) uint64 {
	if err != nil {
		i.response.Data = i.response.Data[:0]
		i.run.encodeError(&i.response, err)
	}
	if requestBytes+len(i.response.Data) > quantumTransferBytes {
		i.run.stopOnError(i.run.meter.chargeQuantum())
	}
	return uint64(len(i.response.Data))
}

// handleReceive copies the last response to (address).
func handleReceive(ctx context.Context, stack []uint64) {
	i := getInstance(ctx)
	copy(i.modifyRange(stack[0], uint64(len(i.response.Data))), i.response.Data)
}
