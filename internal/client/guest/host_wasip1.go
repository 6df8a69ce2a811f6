package guest

import (
	"errors"
	"unsafe"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
)

// The errors that package qgraph exports and documents.
var (
	ErrNotFound         = newSentinel(funcabi.CodeNotFound, "object not found")
	ErrBound            = newSentinel(funcabi.CodeBound, "counter bound violated")
	ErrUniqueViolation  = newSentinel(funcabi.CodeUniqueViolation, "unique index violated")
	ErrUnavailable      = newSentinel(funcabi.CodeUnavailable, "unavailable")
	ErrOverloaded       = newSentinel(funcabi.CodeOverloaded, "overloaded")
	ErrTooLarge         = newSentinel(funcabi.CodeTooLarge, "too large")
	ErrInvalid          = newSentinel(funcabi.CodeInvalid, "invalid argument")
	ErrPermissionDenied = newSentinel(funcabi.CodePermissionDenied, "permission denied")
	ErrReadOnly         = newSentinel(funcabi.CodeReadOnly, "write in a read-only transaction")
)

// Sentinels lists the errors that cross the boundary of the sandbox.
var Sentinels = []funcabi.Sentinel{{Code: funcabi.CodePatchFailed, Err: jsonedit.ErrPatchFailed}}

func newSentinel(code, message string) error {
	err := errors.New("qgraph: " + message)
	Sentinels = append(Sentinels, funcabi.Sentinel{Code: code, Err: err})
	return err
}

// hostError is the guest's copy of an error of the host's transaction.
type hostError struct {
	handle   uint32
	message  string
	sentinel error
}

func (e *hostError) Error() string { return e.message }
func (e *hostError) Unwrap() error { return e.sentinel }

// hostSend executes a request, and returns the length of its response.
//
//go:wasmimport qgraph send
func hostSend(request unsafe.Pointer, length uint32) uint32

// hostPut is hostSend for Tx.Put.
//
//go:wasmimport qgraph put
//go:noescape
func hostPut(key string, value unsafe.Pointer, valueLength uint32, refs unsafe.Pointer, refCount uint32) uint32

// hostGet is hostSend for Tx.GetMany or, if isSingle, for Tx.Get.
//
//go:wasmimport qgraph get
//go:noescape
func hostGet(keys unsafe.Pointer, keyCount uint32, isSingle bool) uint32

// hostReceive copies the last response to buffer.
//
//go:wasmimport qgraph receive
func hostReceive(buffer unsafe.Pointer)

// request needs no lock: a module has one thread, and switches goroutines only where one blocks or yields to the
// garbage collector. isRequestOpen detects the second case.
var (
	request       = funcabi.Encoder{Data: make([]byte, 0, 16<<10)}
	isRequestOpen bool
)

func openRequest() {
	if isRequestOpen {
		panic("qgraph: several goroutines use one Tx at the same time")
	}
	isRequestOpen = true
}

// beginRequest starts a request whose first fields are the given strings.
func beginRequest(operation funcabi.Operation, fields ...string) {
	openRequest()
	request.Data = request.Data[:0]
	request.WriteUint32(operation)
	for _, field := range fields {
		request.WriteString(field)
	}
}

// submitRequest returns the length of the response.
func submitRequest() uint32 {
	return hostSend(unsafe.Pointer(&request.Data[0]), uint32(len(request.Data)))
}

func sendRequest() (funcabi.Decoder, error) { return receiveResponse(submitRequest()) }

// emptyResponseBytes is the length of a response without an error or a field.
const emptyResponseBytes = 4

// receiveError is receiveResponse for a response without fields.
func receiveError(length uint32) (err error) {
	if length != emptyResponseBytes {
		_, err = receiveResponse(length)
	}
	isRequestOpen = false
	return err
}

func receiveResponse(length uint32) (funcabi.Decoder, error) {
	if length == emptyResponseBytes {
		isRequestOpen = false
		return funcabi.Decoder{}, nil
	}
	buffer := runPool.allocateBytes(length)
	hostReceive(unsafe.Pointer(&buffer[0]))
	isRequestOpen = false
	response := funcabi.NewDecoder(buffer)
	handle := response.ReadUint32()
	if handle == 0 {
		return response, nil
	}
	code := response.ReadString()
	err := &hostError{handle: handle, message: response.ReadString()}
	for _, sentinel := range Sentinels {
		if sentinel.Code == code {
			err.sentinel = sentinel.Err
		}
	}
	return response, err
}

// sendCommand is sendRequest for a response without fields.
func sendCommand() error {
	_, err := sendRequest()
	return err
}
