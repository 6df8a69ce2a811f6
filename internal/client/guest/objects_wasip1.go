package guest

import (
	"unsafe"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
)

// The host knows the layout of Object, so a change of it must not compile.
var _ [funcabi.ObjectBytes]byte = [unsafe.Sizeof(Object{})]byte{}

// hostReceiveObjects sets the counts of memory. If its capacities suffice, it fills it and returns true.
//
//go:wasmimport qgraph receive_objects
//go:noescape
func hostReceiveObjects(memory unsafe.Pointer) bool

// objectPool is zeroed memory for the results of reads.
type objectPool struct {
	objects []Object
	refs    []Ref
	bytes   []byte
}

// runPool spares a run's first reads the allocator, which is slow in a module. Every run starts with all of it.
var runPool = objectPool{make([]Object, 128), make([]Ref, 1024), make([]byte, 64<<10)}

// overflowPool is a variable so that the garbage collector sees its assignments. The host's writes have no barrier.
var overflowPool objectPool

func describeArray[T any](unused []T) funcabi.Array {
	return funcabi.Array{Address: uint32(uintptr(unsafe.Pointer(unsafe.SliceData(unused)))), Capacity: uint32(len(unused))}
}

// allocateBytes uses the allocator only if p has too few.
func (p *objectPool) allocateBytes(length int) (allocated []byte) {
	if length > len(p.bytes) {
		return make([]byte, length)
	}
	allocated, p.bytes = p.bytes[:length:length], p.bytes[length:]
	return allocated
}

// takeObjects returns the result of the last read, if it fits into p. memory gets the counts that it needs.
func (p *objectPool) takeObjects(memory *funcabi.ObjectMemory) (objects []Object, fits bool) {
	memory.Objects, memory.Refs, memory.Bytes = describeArray(p.objects), describeArray(p.refs), describeArray(p.bytes)
	if !hostReceiveObjects(unsafe.Pointer(memory)) {
		return nil, false
	}
	count := memory.Objects.Count
	objects = p.objects[:count:count]
	p.objects, p.refs, p.bytes = p.objects[count:], p.refs[memory.Refs.Count:], p.bytes[memory.Bytes.Count:]
	return objects, true
}

// receiveObjects takes the length of the response to a read.
func receiveObjects(length uint32) ([]Object, error) {
	if length != emptyResponseBytes {
		return nil, receiveError(length)
	}
	var memory funcabi.ObjectMemory
	objects, fits := runPool.takeObjects(&memory)
	if !fits {
		overflowPool.objects, overflowPool.refs = make([]Object, memory.Objects.Count), make([]Ref, memory.Refs.Count)
		overflowPool.bytes = make([]byte, memory.Bytes.Count)
		objects, _ = overflowPool.takeObjects(&memory)
		overflowPool = objectPool{}
	}
	isRequestOpen = false
	return objects, nil
}
