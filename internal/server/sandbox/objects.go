package sandbox

import (
	"context"
	"encoding/binary"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The host reads and writes a guest's objects and references in its memory, because the guest is several times slower
// at it. A word has 8 bytes. A string is its address and its length, and a slice also has its capacity.
const (
	guestStringBytes = 16
	guestRefBytes    = 2 * guestStringBytes
)

// The offsets of the fields of a guest's Object, which starts with its key.
const (
	existsOffset  = 16
	valueOffset   = 24
	refsOffset    = 48
	versionOffset = 72
	clockOffset   = 80
)

// Field numbers of wire.Content.
const (
	contentValueField = protowire.Number(wire.ContentValueTag >> 3)
	contentRefField   = protowire.Number(wire.ContentRefTag >> 3)
)

// requestScratch is the memory for the arguments and the results of a small read or write.
type requestScratch struct {
	keys    [8]string
	objects [8]txn.Object
	refs    [64]txn.Ref // these point into the guest's memory
}

// borrowBytes returns the guest's string with header. It is valid until the guest runs again.
func (i *instance) borrowBytes(header []byte) []byte {
	return i.getRange(binary.LittleEndian.Uint64(header), binary.LittleEndian.Uint64(header[8:]))
}

func (i *instance) borrowString(header []byte) string {
	data := i.borrowBytes(header)
	return unsafe.String(unsafe.SliceData(data), len(data))
}

// handlePut takes the address and the length of a key, a value and a []Ref. It returns the length of its response.
func handlePut(ctx context.Context, stack []uint64) {
	i := getInstance(ctx)
	refs := i.scratch.refs[:0]
	for headers := i.getRange(stack[4], stack[5]*guestRefBytes); len(headers) > 0; headers = headers[guestRefBytes:] {
		refs = append(refs, txn.Ref{Label: i.borrowString(headers), Key: i.borrowString(headers[guestStringBytes:])})
	}
	key, value, err := i.run.copyString(i.getRange(stack[0], stack[1])), i.getRange(stack[2], stack[3]), txn.ErrTxDone
	if i.beginResponse(); i.run.tx != nil {
		err = i.run.tx.Put(key, value, refs...) // copies value and refs
	}
	stack[0] = i.finishResponse(len(value)+len(refs)*guestRefBytes, err)
}

// handleGet takes the address and the length of a []string of keys, and whether to call Tx.Get and not Tx.GetMany.
// It returns the length of its response.
func handleGet(ctx context.Context, stack []uint64) {
	i := getInstance(ctx)
	keys, byteCount, headers := i.scratch.keys[:0], 0, i.getRange(stack[0], stack[1]*guestStringBytes)
	i.beginResponse()
	err := txn.ErrTxDone
	if i.run.tx != nil {
		err = nil
	}
	for ; len(headers) > 0 && err == nil; headers = headers[guestStringBytes:] {
		key := i.borrowBytes(headers)
		keys, byteCount = append(keys, i.run.copyString(key)), byteCount+len(key)
		err = i.run.meter.ChargeCopy(len(key)) // many headers may point to one long key
	}
	if i.run.meter.copyBytes = 0; err == nil {
		i.run.objects = slices.Grow(i.scratch.objects[:0], len(keys))[:len(keys)]
		if uint32(stack[2]) != 0 {
			i.run.objects[0], err = i.run.tx.Get(keys[0])
		} else {
			err = txn.ReadInto(i.run.tx, i.run.objects, keys)
		}
	}
	stack[0] = i.finishResponse(byteCount, err)
}

// contentRange is a part of an encoded content.
type contentRange struct{ start, length int }

// measureObjects returns the references and the bytes that objects need in a guest, and appends the range of each value.
// Each Value is an encoded content.
func measureObjects(objects []txn.Object, values []contentRange) (_ []contentRange, refCount, byteCount int) {
	for index := range objects {
		object, value := &objects[index], contentRange{}
		byteCount += len(object.Key) + len(object.Value) + len(txn.GetEncodedClock(object))
		wire.VisitFields(object.Value, func(field protowire.Number, data []byte) {
			switch field {
			case contentRefField:
				refCount++
			case contentValueField:
				value = contentRange{findOffset(object.Value, unsafe.SliceData(data)), len(data)}
			}
		})
		values = append(values, value)
	}
	return values, refCount, byteCount
}

// findOffset returns the index of element in memory.
func findOffset(memory []byte, element *byte) int {
	return int(uintptr(unsafe.Pointer(element)) - uintptr(unsafe.Pointer(unsafe.SliceData(memory))))
}

// handleReceiveObjects takes the address of a funcabi.ObjectMemory, and sets the counts that the last read needs. If
// its capacities suffice, it writes the objects, and returns 1.
func handleReceiveObjects(ctx context.Context, stack []uint64) {
	i := getInstance(ctx)
	header := i.modifyRange(stack[0], uint64(unsafe.Sizeof(funcabi.ObjectMemory{})))
	values, refCount, byteCount := measureObjects(i.run.objects, make([]contentRange, 0, len(i.scratch.objects)))
	var arrays [3][]byte
	elementBytes := [3]int{funcabi.ObjectBytes, guestRefBytes, 1}
	stack[0] = 1
	for index, count := range [3]int{len(i.run.objects), refCount, byteCount} {
		array := header[index*int(unsafe.Sizeof(funcabi.Array{})):]
		binary.LittleEndian.PutUint32(array[8:], uint32(count))
		if count > int(binary.LittleEndian.Uint32(array[4:])) {
			stack[0] = 0
		} else {
			arrays[index] = i.modifyRange(uint64(binary.LittleEndian.Uint32(array)), uint64(count*elementBytes[index]))
		}
	}
	if stack[0] == 0 {
		return
	}
	w := objectWriter{memory: i.memory.data, refs: arrays[1], bytes: arrays[2]}
	for index := range i.run.objects {
		w.writeObject(arrays[0][index*funcabi.ObjectBytes:], &i.run.objects[index], values[index])
	}
	if i.run.objects = nil; byteCount > quantumTransferBytes {
		i.run.stopOnError(i.run.meter.chargeQuantum())
	}
}

// objectWriter fills zeroed parts of a guest's memory. refs and bytes are those that are still unused.
type objectWriter struct{ memory, refs, bytes []byte }

// writeString makes header point to length elements at first, which is in w.memory. An empty string stays nil,
// because its address could be past the end of its allocation.
func (w *objectWriter) writeString(header []byte, first *byte, length int) {
	if length > 0 {
		binary.LittleEndian.PutUint64(header[8:], uint64(length))
		binary.LittleEndian.PutUint64(header, uint64(findOffset(w.memory, first)))
	}
}

// writeSlice is writeString for a slice. It has no spare capacity, which two appends to it would share.
func (w *objectWriter) writeSlice(header, data []byte, length int) {
	w.writeString(header, unsafe.SliceData(data), length)
	binary.LittleEndian.PutUint64(header[guestStringBytes:], uint64(length))
}

// takeBytes returns the next length bytes, which the caller has filled.
func (w *objectWriter) takeBytes(length int) (taken []byte) {
	taken, w.bytes = w.bytes[:length], w.bytes[length:]
	return taken
}

func (w *objectWriter) writeObject(target []byte, object *txn.Object, value contentRange) {
	key := w.takeBytes(copy(w.bytes, object.Key))
	clock := w.takeBytes(copy(w.bytes, txn.GetEncodedClock(object)))
	w.writeString(target, unsafe.SliceData(key), len(key))
	w.writeSlice(target[clockOffset:], clock, len(clock))
	if binary.LittleEndian.PutUint64(target[versionOffset:], object.Version()); object.Exists {
		target[existsOffset] = 1
	}
	content, refs := w.takeBytes(copy(w.bytes, object.Value)), w.refs
	w.writeSlice(target[valueOffset:], content[value.start:], value.length)
	for label, key := range wire.AllRefs(content) {
		w.writeString(w.refs, unsafe.StringData(label), len(label))
		w.writeString(w.refs[guestStringBytes:], unsafe.StringData(key), len(key))
		w.refs = w.refs[guestRefBytes:]
	}
	w.writeSlice(target[refsOffset:], refs, (len(refs)-len(w.refs))/guestRefBytes)
}
