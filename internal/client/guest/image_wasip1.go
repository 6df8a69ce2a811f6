package guest

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"strings"
	"unsafe"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/client/fastjson"
	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
)

// maxStackBytes bounds recursion, and with it the host's native stack.
const maxStackBytes = 4 << 20

// The Go runtime promises to keep these three symbols (go.dev/issue/67401).

//go:linkname listTypeLinks reflect.typelinks
func listTypeLinks() (sections []unsafe.Pointer, offsets [][]int32)

//go:linkname convertType reflect.toType
func convertType(descriptor unsafe.Pointer) reflect.Type

//go:linkname getThread runtime.getm
func getThread() unsafe.Pointer

// prepareImage does the lazy initialization that every call would repeat, since none keeps its memory.
func prepareImage() {
	debug.SetMaxStack(maxStackBytes)
	generator = findGenerator()
	fillTypeCaches()
	var decoded any
	_ = json.Unmarshal(fmt.Appendf(nil, `{"a":[%d]}`, 1), &decoded) // fills pools; the text is valid
	funcabi.GetCode(&hostError{}, Sentinels)                        // fills the tables of the type assertions that a failed read makes
	fillAllocatorCaches()
	growStack(0)
}

// fillTypeCaches makes the encoders analyze the module's types.
func fillTypeCaches() {
	sections, offsets := listTypeLinks()
	for _, offset := range offsets[0] {
		candidate := convertType(unsafe.Add(sections[0], offset))
		if candidate.Kind() == reflect.Pointer {
			candidate = candidate.Elem()
		}
		if isDataType(candidate) {
			_, _ = json.Marshal(reflect.Zero(reflect.PointerTo(candidate)).Interface()) // nil runs no method, and has no error
			fastjson.AnalyzeType(candidate)
			jsonedit.AnalyzeType(candidate)
		}
	}
	protoregistry.GlobalTypes.RangeMessages(func(message protoreflect.MessageType) bool {
		proto.Size(message.New().Interface())
		return true
	})
}

// isDataType reports whether an application is likely to encode candidate as JSON.
func isDataType(candidate reflect.Type) bool {
	switch kind := candidate.Kind(); {
	case kind == reflect.Struct:
		return isDataStruct(candidate)
	case candidate.Name() == "" && (kind == reflect.Slice || kind == reflect.Map || kind == reflect.Pointer):
		return isDataType(candidate.Elem())
	}
	return candidate.Name() != "" && candidate.PkgPath() == "" || candidate == reflect.TypeFor[any]()
}

func isDataStruct(candidate reflect.Type) bool {
	for _, prefix := range []string{"internal/", "runtime", "reflect", "syscall", "google.golang.org/protobuf/"} {
		if strings.HasPrefix(candidate.PkgPath(), prefix) {
			return false
		}
	}
	for i := range candidate.NumField() {
		if field := candidate.Field(i); field.IsExported() || field.Anonymous {
			return field.Type.Kind() != reflect.Uintptr // the first field of a closure
		}
	}
	return false
}

var allocation unsafe.Pointer

// fillAllocatorCaches leaves the allocator with a nearly empty span of each small size class.
func fillAllocatorCaches() {
	const spanBytes, wordBytes = 8 << 10, 8
	for size := wordBytes; size <= 2048; size += wordBytes {
		size = cap(append([]byte(nil), make([]byte, size)...)) // the size class
		for _, allocate := range []func(){
			func() { allocation = unsafe.Pointer(&make([]byte, size)[0]) },
			func() { allocation = unsafe.Pointer(&make([]*byte, size/wordBytes-min(size/513, 1))[0]) }, // a header from 513
		} {
			for range spanBytes / size {
				if allocate(); uintptr(allocation)%spanBytes <= wordBytes {
					break
				}
			}
		}
	}
}

//go:noinline
func growStack(index int) byte {
	var frame [10 << 10]byte
	frame[index] = 1
	return frame[index/2]
}

// randomGenerator has the layout of the runtime's internal/chacha8rand.State, the source of package math/rand.
type randomGenerator struct {
	values                     [32]uint64
	seed                       funcabi.Seed
	index, count, blockCounter uint32
}

var generator *randomGenerator

// findGenerator searches the runtime's thread structure for the generator that returned the latest value.
func findGenerator() *randomGenerator {
	const maxThreadBytes = 4096
	value := rand.Uint64()
	for offset := 0; offset < maxThreadBytes; offset += 8 {
		g := (*randomGenerator)(unsafe.Add(getThread(), offset))
		if g.index > 0 && g.index <= g.count && int(g.count) <= len(g.values) && g.values[g.index-1] == value {
			return g
		}
	}
	panic("qgraph does not support the random generator of this Go release")
}

// reseed takes the seed from call. Without it, all calls would draw the same numbers from the image.
func (g *randomGenerator) reseed(call *funcabi.Decoder) {
	g.seed = call.ReadSeed()
	g.index, g.count, g.blockCounter = 0, 0, 0
}
