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

// objectPool is zeroed memory for the results of reads. It is used from the start, through unused.
type objectPool struct {
	unused funcabi.ObjectMemory
	// These keep the memory from the garbage collector.
	objects []Object
	refs    []Ref
	bytes   []byte
}

// runPool spares a run's first reads the allocator, which is slow in a module. Every run starts with all of it.
var runPool objectPool

// overflowPool is a variable so that the garbage collector sees its assignments. The host's writes have no barrier.
var overflowPool objectPool

func init() { runPool.allocate(128, 1024, 64<<10) }

func (p *objectPool) allocate(objectCount, refCount, byteCount uint32) {
	p.objects, p.refs, p.bytes = make([]Object, objectCount), make([]Ref, refCount), make([]byte, byteCount)
	p.unused = funcabi.ObjectMemory{Objects: describeArray(p.objects), Refs: describeArray(p.refs), Bytes: describeArray(p.bytes)}
}

func describeArray[T any](array []T) funcabi.Array {
	return funcabi.Array{Address: uint32(uintptr(unsafe.Pointer(unsafe.SliceData(array)))), Capacity: uint32(len(array))}
}

// skipElements removes the first array.Count elements.
func skipElements(array *funcabi.Array, elementBytes uintptr) {
	array.Address += array.Count * uint32(elementBytes)
	array.Capacity -= array.Count
}

// allocateBytes uses the allocator only if p has too few.
func (p *objectPool) allocateBytes(length uint32) []byte {
	unused := &p.unused.Bytes
	if length > unused.Capacity {
		return make([]byte, length)
	}
	allocated := p.bytes[uint32(len(p.bytes))-unused.Capacity:][:length:length]
	unused.Count = length
	skipElements(unused, 1)
	return allocated
}

// takeObjects returns the result of the last read, if it fits into p. p.unused gets the counts that it needs.
func (p *objectPool) takeObjects() (objects []Object, fits bool) {
	unused := &p.unused
	if !hostReceiveObjects(unsafe.Pointer(unused)) {
		return nil, false
	}
	objects = p.objects[uint32(len(p.objects))-unused.Objects.Capacity:][:unused.Objects.Count:unused.Objects.Count]
	skipElements(&unused.Objects, unsafe.Sizeof(Object{}))
	skipElements(&unused.Refs, unsafe.Sizeof(Ref{}))
	skipElements(&unused.Bytes, 1)
	return objects, true
}

// receiveObjects takes the length of the response to a read.
func receiveObjects(length uint32) ([]Object, error) {
	if length != emptyResponseBytes {
		return nil, receiveError(length)
	}
	objects, fits := runPool.takeObjects()
	if needed := &runPool.unused; !fits {
		overflowPool.allocate(needed.Objects.Count, needed.Refs.Count, needed.Bytes.Count)
		objects, _ = overflowPool.takeObjects()
		overflowPool = objectPool{}
	}
	isRequestOpen = false
	return objects, nil
}
