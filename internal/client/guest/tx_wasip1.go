package guest

import (
	"cmp"
	"errors"
	"unsafe"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
)

// Package qgraph documents these types and their methods.
type (
	Tx     struct{ caller string }
	Object struct {
		Key    string
		Exists bool
		Value  []byte
		Refs   []Ref

		version uint64
		clock   vclock.Clock
	}
	Ref   struct{ Label, Key string }
	Clock []vclock.Entry
	Bound struct {
		limit        int64
		isMin, isMax bool
	}
	Traversal struct {
		Roots, Labels []string
		Depth, Limit  int
	}
	ScanOptions struct {
		After string
		Limit int
	}
)

func Min(limit int64) Bound { return Bound{limit: limit, isMin: true} }
func Max(limit int64) Bound { return Bound{limit: limit, isMax: true} }

func (o Object) Version() uint64 {
	reportVersionUse(o.version)
	return o.version
}

func reportVersionUse(version uint64) {
	if version >= funcabi.MinProvisionalVersion {
		beginRequest(funcabi.OperationUseVersion)
		_ = sendCommand() // this operation has no error
	}
}

func (o Object) Clock() (entries Clock) {
	reportVersionUse(o.version)
	for entry := range o.clock.All() {
		entries = append(entries, entry)
	}
	return entries
}

func (*Tx) Get(key string) (Object, error) {
	openRequest()
	objects, err := receiveObjects(hostGet(unsafe.Pointer(&key), 1, true))
	switch {
	case err == nil:
		return objects[0], nil
	case errors.Is(err, ErrNotFound):
		return Object{Key: key}, err
	}
	return Object{}, err
}

func (*Tx) GetMany(keys ...string) ([]Object, error) {
	openRequest()
	return receiveObjects(hostGet(unsafe.Pointer(unsafe.SliceData(keys)), uint32(len(keys)), false))
}

func (*Tx) Put(key string, value []byte, refs ...Ref) error {
	openRequest()
	return receiveError(hostPut(key, unsafe.Pointer(unsafe.SliceData(value)), uint32(len(value)),
		unsafe.Pointer(unsafe.SliceData(refs)), uint32(len(refs))))
}

func (*Tx) Delete(key string) error {
	beginRequest(funcabi.OperationDelete, key)
	return sendCommand()
}

func (*Tx) Add(key, counter string, delta int64, bounds ...Bound) error {
	beginRequest(funcabi.OperationAdd, key, counter)
	request.WriteInt64(delta)
	request.WriteLength(len(bounds))
	for _, bound := range bounds {
		request.WriteInt64(bound.limit)
		request.WriteBool(bound.isMin)
		request.WriteBool(bound.isMax)
	}
	return sendCommand()
}

func (*Tx) GetCounter(key, counter string) (int64, error) {
	beginRequest(funcabi.OperationGetCounter, key, counter)
	response, err := sendRequest()
	if err != nil {
		return 0, err
	}
	return response.ReadInt64(), nil
}

func (*Tx) AddRef(key string, ref Ref) error {
	beginRequest(funcabi.OperationAddRef, key, ref.Label, ref.Key)
	return sendCommand()
}

func (*Tx) RemoveRef(key string, ref Ref) error {
	beginRequest(funcabi.OperationRemoveRef, key, ref.Label, ref.Key)
	return sendCommand()
}

func (*Tx) SetGroup(key, group string) error {
	beginRequest(funcabi.OperationSetGroup, key, group)
	return sendCommand()
}

func (*Tx) Traverse(traversal Traversal) ([]Object, error) {
	beginRequest(funcabi.OperationTraverse)
	request.WriteStrings(traversal.Roots)
	request.WriteStrings(traversal.Labels)
	request.WriteInt64(int64(traversal.Depth))
	request.WriteInt64(int64(traversal.Limit))
	return receiveObjects(submitRequest())
}

func (*Tx) Scan(prefix string, options ScanOptions) ([]Object, error) {
	beginRequest(funcabi.OperationScan, prefix, options.After)
	request.WriteInt64(int64(options.Limit))
	return receiveObjects(submitRequest())
}

func (*Tx) Wait() error {
	beginRequest(funcabi.OperationWait)
	return sendCommand()
}

func (tx *Tx) Nest(fn func(*Tx) error) (err error) {
	beginRequest(funcabi.OperationBeginNest)
	if err := sendCommand(); err != nil {
		return err
	}
	succeeded := false
	defer func() {
		beginRequest(funcabi.OperationEndNest)
		request.WriteBool(succeeded)
		err = cmp.Or(err, sendCommand())
	}()
	err = fn(tx)
	succeeded = err == nil
	return err
}

// RefuseWrite records that a write of key failed with cause, which wraps ErrInvalid, and returns the error.
func RefuseWrite(key string, cause error) error {
	beginRequest(funcabi.OperationRefuseWrite, key, cause.Error())
	return sendCommand()
}

// GetCaller returns the name of the credential that called the function.
func GetCaller(tx *Tx) string { return tx.caller }
