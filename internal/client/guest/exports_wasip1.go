package guest

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
)

// functions is parallel to functionNames. A module has few, and a map costs a run more than a search.
var (
	functionNames []string
	functions     []func(*Tx, []byte) ([]byte, error)
)

// currentTx is that of the only run that a copy of the image has.
var currentTx Tx

// Register lets the host call fn as name.
func Register(name string, fn func(*Tx, []byte) ([]byte, error)) {
	if slices.Contains(functionNames, name) {
		panic(fmt.Sprintf("function.Register: name %q is registered twice", name))
	}
	functionNames, functions = append(functionNames, name), append(functions, fn)
}

// describeModule reports the registered names. If there are any, the host then takes the image from which
// every call starts.
//
//go:wasmexport qgraph_describe
func describeModule() {
	beginRequest(funcabi.OperationDescribe)
	request.WriteUint32(funcabi.Version)
	request.WriteStrings(functionNames)
	_ = sendCommand() // this operation has no error
	if len(functions) > 0 {
		prepareImage()
	}
}

// runCall runs one function, and sends its result or its error.
//
//go:wasmexport qgraph_call
func runCall() {
	defer func() {
		if value := recover(); value != nil {
			isRequestOpen = false
			sendFailure(funcabi.Errorf(funcabi.CodePanic, "the function panicked%s: %v", locatePanic(), value))
		}
	}()
	beginRequest(funcabi.OperationBeginCall)
	call, _ := sendRequest() // this operation has no error
	fn := functions[slices.Index(functionNames, call.ReadString())]
	currentTx.caller = call.ReadString()
	argument := call.ReadBytes()
	generator.reseed(&call)
	result, err := fn(&currentTx, argument)
	if err != nil {
		sendFailure(err)
		return
	}
	beginRequest(funcabi.OperationReturn)
	request.WriteBytes(result)
	_ = sendCommand() // this operation has no error
}

func sendFailure(err error) {
	beginRequest(funcabi.OperationFail,
		funcabi.GetCode(err, Sentinels), err.Error(), funcabi.FindSentinelCode(err, Sentinels))
	var handle uint32
	if original, found := errors.AsType[*hostError](err); found {
		handle = original.handle
	}
	request.WriteUint32(handle)
	_ = sendCommand() // this operation has no error
}

// locatePanic returns " at FILE:LINE" for the innermost frame outside the runtime. A deferred function calls it.
func locatePanic() string {
	var counters [16]uintptr
	frames := runtime.CallersFrames(counters[:runtime.Callers(3, counters[:])])
	for frame, _ := frames.Next(); frame.PC != 0; frame, _ = frames.Next() {
		if !strings.HasPrefix(frame.Function, "runtime.") && !strings.HasPrefix(frame.Function, "internal/") {
			return fmt.Sprintf(" at %s:%d", frame.File, frame.Line)
		}
	}
	return ""
}
