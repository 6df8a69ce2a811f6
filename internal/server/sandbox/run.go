package sandbox

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"unsafe"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// run is the host's state of one run of a function, or of a package's initialization.
type run struct {
	meter        meter
	tx           *txn.Tx // nil during initialization
	name, caller string
	argument     []byte

	// objects is the result of the last read, until the guest has received it.
	objects []txn.Object
	// copies has the latest results of copyBytes, and room for more.
	copies []byte

	// nestedTransactions has the function that ends each open nested transaction, the innermost last.
	nestedTransactions []func(succeeded bool) error
	// lastError is the latest error of tx, and errorCount its handle. An error that ends a run is always the latest.
	lastError   error
	errorCount  uint32
	errorOutput outputTail
	stopCause   error

	registeredNames []string
	result          []byte
	failure         error
}

// copyBytes returns a copy of guest memory that is never reused, because a commit keeps its keys and its result.
func (r *run) copyBytes(data []byte) []byte {
	const chunkBytes = 256
	if len(data) > cap(r.copies)-len(r.copies) {
		r.copies = make([]byte, 0, max(len(data), chunkBytes))
	}
	r.copies = append(r.copies, data...)
	return slices.Clip(r.copies[len(r.copies)-len(data):])
}

func (r *run) copyString(data []byte) string {
	return unsafe.String(unsafe.SliceData(r.copyBytes(data)), len(data))
}

// executeRequest appends the result of request to response, or returns an error for the guest.
func (r *run) executeRequest(request *funcabi.Decoder, response *funcabi.Encoder) error {
	operation := request.ReadUint32()
	if r.tx == nil && operation != funcabi.OperationDescribe {
		return txn.ErrTxDone
	}
	switch operation {
	case funcabi.OperationDescribe:
		if version := request.ReadUint32(); version != funcabi.Version {
			r.stopOnError(fmt.Errorf("its qgraph library has interface version %d, expected %d", version, funcabi.Version))
		}
		r.registeredNames = request.ReadStrings()
	case funcabi.OperationBeginCall:
		response.WriteString(r.name)
		response.WriteString(r.caller)
		response.WriteBytes(r.argument)
		for range funcabi.SeedWordCount {
			response.WriteInt64(int64(rand.Uint64()))
		}
	case funcabi.OperationReturn:
		r.setResult(request.ReadBytes())
	case funcabi.OperationFail:
		r.result, r.failure = nil, r.decodeFailure(request)
	case funcabi.OperationUseVersion:
		txn.RecordVersionUse(r.tx)
	case funcabi.OperationBeginNest:
		end, err := txn.BeginNest(r.tx)
		if err == nil {
			r.nestedTransactions = append(r.nestedTransactions, end)
		}
		return err
	case funcabi.OperationEndNest:
		return r.endNestedTransaction(request.ReadBool())
	default:
		return r.executeOperation(operation, request, response)
	}
	return nil
}

func (r *run) setResult(result []byte) {
	if len(result) > funcabi.MaxResultBytes {
		r.failure = funcabi.Errorf(funcabi.CodeTooLarge, "%w: the function's result has %d bytes; the limit is %d",
			txn.ErrTooLarge, len(result), funcabi.MaxResultBytes)
	} else {
		r.result = result
	}
}

func (r *run) endNestedTransaction(succeeded bool) error {
	last := len(r.nestedTransactions) - 1
	end := r.nestedTransactions[last]
	r.nestedTransactions = r.nestedTransactions[:last]
	return end(succeeded)
}

// abortNestedTransactions ends those that a stopped guest left open, so that its error is validated as usual.
func (r *run) abortNestedTransactions() {
	for len(r.nestedTransactions) > 0 {
		_ = r.endNestedTransaction(false) // the run has an error already
	}
}

func (r *run) encodeError(response *funcabi.Encoder, err error) {
	if !errors.Is(r.lastError, err) {
		r.lastError = err
		r.errorCount++
	}
	response.WriteUint32(r.errorCount)
	response.WriteString(funcabi.FindSentinelCode(err, txn.Sentinels))
	response.WriteString(err.Error())
}

func (r *run) decodeFailure(request *funcabi.Decoder) error {
	code, message, sentinelCode := request.ReadString(), request.ReadString(), request.ReadString()
	code = strings.ToValidUTF8(code[:min(len(code), funcabi.MaxNameBytes)], "?")
	failure := &funcabi.Error{Code: strings.Clone(code), Message: truncateMessage(message)}
	hasCode := func(s funcabi.Sentinel) bool { return s.Code == sentinelCode }
	if request.ReadUint32() == r.errorCount && r.lastError != nil {
		failure.Cause = r.lastError
	} else if i := slices.IndexFunc(txn.Sentinels, hasCode); i >= 0 {
		failure.Cause = txn.Sentinels[i].Err
	}
	return failure
}
