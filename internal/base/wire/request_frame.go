package wire

import (
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
)

var (
	arenas        = sync.Pool{New: func() any { return new(Arena) }}
	requestFrames = sync.Pool{New: func() any { return new(RequestFrame) }}
)

// GetArena returns an empty Arena, which the caller owns until it calls Release. Any goroutine may call both.
func GetArena() *Arena { return arenas.Get().(*Arena) } //nolint:forcetypeassert // the pool has one type

// Release resets a, which may be nil, and gives it up. Omitting it is safe.
func (a *Arena) Release() {
	if a != nil {
		a.Reset()
		arenas.Put(a)
	}
}

// RequestFrame is a client's batch and the memory of its requests. Each read, commit and validation has an Arena of its
// own, so a request that waits holds on to no other's structs. All other requests are on the heap.
type RequestFrame struct {
	*RequestBatch
	memory []requestMemory // parallel to Requests

	payloads buffer.Slab
	decoded  RequestBatch
	lists    Arena // has the lists of decoded, and its acknowledgements
}

type requestMemory struct {
	arena     *Arena // or nil
	sizeBytes int    // of the encoding
}

// NewRequestFrame returns a frame for batch, which is on the heap.
func NewRequestFrame(batch *RequestBatch) *RequestFrame {
	f := requestFrames.Get().(*RequestFrame) //nolint:forcetypeassert // the pool has one type
	f.RequestBatch = batch
	f.measureRequests()
	return f
}

// measureRequests adds the missing elements of f.memory.
func (f *RequestFrame) measureRequests() {
	for _, request := range f.Requests[len(f.memory):] {
		f.memory = append(f.memory, requestMemory{sizeBytes: request.SizeVT()})
	}
}

// DecodeRequestFrame decodes a copy of a RequestBatch. That copy is never reused, so anyone may keep its strings and bytes.
func DecodeRequestFrame(encoded []byte) (*RequestFrame, error) {
	const requestsField, acknowledgementsField = 1, 2
	f, counts := requestFrames.Get().(*RequestFrame), countFields(encoded) //nolint:forcetypeassert // the pool has one type
	encoded = f.payloads.Clone(encoded)
	requests, rest := f.lists.requests.pointers.take(counts[requestsField]), encoded
	for index := range requests {
		var field []byte
		field, rest = cutField(rest, requestsField)
		memory := requestMemory{sizeBytes: len(field)}
		requests[index], memory.arena = reserveRequest(field)
		f.memory = append(f.memory, memory)
	}
	f.RequestBatch = &f.decoded
	f.Requests, f.Acknowledgements = requests[:0], f.lists.acknowledgements.take(counts[acknowledgementsField])[:0]
	if err := f.UnmarshalVTUnsafe(encoded); err != nil {
		f.Release()
		return nil, err
	}
	for index, memory := range f.memory {
		if request := f.Requests[index]; memory.arena != nil && !belongsInArena(request) { // a later operation has replaced the first
			f.Requests[index] = new(Request)
			assign(f.Requests[index], request)
		}
	}
	f.measureRequests()
	return f, nil
}

func belongsInArena(request *Request) bool {
	return request.GetRead() != nil || request.GetCommit() != nil || request.GetValidate() != nil
}

// reserveRequest returns a request with the first operation of encoded, empty, and its arena. It returns nil for both if
// that operation belongs on the heap.
func reserveRequest(encoded []byte) (*Request, *Arena) {
	const readField, commitField, validateField, commitPartsField, validatePartsField = 2, 3, 4, 6, 1
	number, field, _ := cutBytesField(encoded)
	if number < readField || number > validateField {
		return nil, nil
	}
	a := GetArena()
	request := a.requests.messages.takeOne()
	switch number {
	case readField:
		reserved := a.readRequests.takeOne()
		reserved.operation.Read, request.Operation = &reserved.read, &reserved.operation
		a.reserveRead(&reserved.read, field)
	case commitField:
		reserved := a.commits.takeOne()
		reserved.operation.Commit, request.Operation = &reserved.commit, &reserved.operation
		reserved.commit.Parts = a.reserveParts(field, commitPartsField)
	default:
		reserved := a.validations.takeOne()
		reserved.operation.Validate, request.Operation = &reserved.validate, &reserved.operation
		reserved.validate.Parts = a.reserveParts(field, validatePartsField)
	}
	return request, a
}

// DeleteRequests removes and releases the requests for which shouldDelete returns true.
func (f *RequestFrame) DeleteRequests(shouldDelete func(*Request) bool) {
	keptCount := 0
	for index, request := range f.Requests {
		if shouldDelete(request) {
			f.memory[index].arena.Release()
		} else {
			f.Requests[keptCount], f.memory[keptCount] = request, f.memory[index]
			keptCount++
		}
	}
	clear(f.memory[keptCount:])
	f.Requests, f.memory = f.Requests[:keptCount], f.memory[:keptCount]
}

// TakeMemory passes the arena of f.Requests[index], or nil, to the caller. It also returns the size of that request's encoding.
func (f *RequestFrame) TakeMemory(index int) (arena *Arena, sizeBytes int) {
	memory := &f.memory[index]
	arena, memory.arena = memory.arena, nil
	return arena, memory.sizeBytes
}

// Release ends the use of f, its acknowledgements, and the requests whose memory has not been taken. Omitting it is safe.
func (f *RequestFrame) Release() {
	for _, memory := range f.memory {
		memory.arena.Release()
	}
	clear(f.memory)
	if f.memory = f.memory[:0]; cap(f.memory) > countElements[requestMemory](maxMessageSlabBytes) {
		f.memory = nil
	}
	f.RequestBatch, f.decoded = nil, RequestBatch{}
	f.lists.requests.reset(maxMessageSlabBytes)
	f.lists.acknowledgements.reset(maxMessageSlabBytes)
	requestFrames.Put(f)
}
