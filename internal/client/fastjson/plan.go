// Package fastjson gives the results of encoding/json in less time, for structs, slices and pointers of booleans,
// numbers and strings. It passes every other type, every unusual text and every error to encoding/json.
package fastjson

import (
	"cmp"
	"encoding"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// maxDepth bounds the nesting on the fast path, which also ends a cycle of pointers.
const maxDepth = 64

// maxFieldCount is the number of bits in a fieldSet.
const maxFieldCount = 64

type fieldSet = uint64

type kind uint8

const (
	kindDelegated kind = iota // encoding/json handles the value
	kindTime                  // time.Time
	kindBool
	kindInt
	kindUint
	kindFloat64
	kindString
	kindPointer
	kindSlice
	kindStruct
)

// plan describes how to encode and decode one type.
type plan struct {
	nilPointer any // to goType
	kind       kind
	goType     reflect.Type
	size       int
	element    *plan // of a pointer or a slice
	fields     []field
	// isFlat reports a struct of only booleans, numbers and strings. Only getPlan sets it.
	isFlat bool
}

type field struct {
	name       string
	prefix     string // the quoted name and a colon
	offset     uintptr
	omitsEmpty bool
	plan       *plan
}

// sliceHeader has the layout of a slice.
type sliceHeader struct {
	data             unsafe.Pointer
	length, capacity int
}

var (
	plans sync.Map // reflect.Type to *plan
	// recentPlans is indexed by a type's address. It avoids the lookup in plans, which is slow in WebAssembly.
	recentPlans [1021]atomic.Pointer[plan]

	customInterfaces = []reflect.Type{
		reflect.TypeFor[json.Marshaler](), reflect.TypeFor[json.Unmarshaler](),
		reflect.TypeFor[encoding.TextMarshaler](), reflect.TypeFor[encoding.TextUnmarshaler](),
	}
)

// AnalyzeType does the work of the first use of goType.
func AnalyzeType(goType reflect.Type) { getPlan(goType) }

func getPlan(goType reflect.Type) *plan {
	slot := &recentPlans[uintptr(reflect.ValueOf(goType).UnsafePointer())%uintptr(len(recentPlans))]
	p := slot.Load()
	if p == nil || p.goType != goType {
		p = findOrBuildPlan(goType)
		slot.Store(p)
	}
	return p
}

func findOrBuildPlan(goType reflect.Type) *plan {
	if cached, found := plans.Load(goType); found {
		return cached.(*plan)
	}
	root := planBuilder{}.buildPlan(goType)
	root.isFlat = root.kind == kindStruct &&
		!slices.ContainsFunc(root.fields, func(f field) bool { return f.plan.kind < kindBool || f.plan.kind > kindString })
	plans.Store(goType, root)
	return root
}

// planBuilder has the plans of the types that one type contains.
type planBuilder map[reflect.Type]*plan

func (b planBuilder) buildPlan(goType reflect.Type) *plan {
	if known := b[goType]; known != nil {
		return known
	}
	p := &plan{kind: classifyType(goType), goType: goType, size: int(goType.Size())}
	b[goType], p.nilPointer = p, reflect.Zero(reflect.PointerTo(goType)).Interface()
	if p.kind == kindPointer || p.kind == kindSlice {
		p.element = b.buildPlan(goType.Elem())
		if p.kind == kindPointer && p.element.kind == kindDelegated {
			p.kind = kindDelegated
		}
	} else if p.kind == kindStruct && !b.addFields(p) {
		p.kind = kindDelegated
	}
	return p
}

func classifyType(goType reflect.Type) kind {
	switch goKind := goType.Kind(); {
	case goType == reflect.TypeFor[time.Time]():
		return kindTime
	case goType == reflect.TypeFor[json.Number](),
		slices.ContainsFunc(customInterfaces, reflect.PointerTo(goType).Implements):
	case goKind == reflect.Bool:
		return kindBool
	case goKind >= reflect.Int && goKind <= reflect.Int64:
		return kindInt
	case goKind >= reflect.Uint && goKind <= reflect.Uint64:
		return kindUint
	case goKind == reflect.Float64:
		return kindFloat64
	case goKind == reflect.String:
		return kindString
	case goKind == reflect.Pointer && goType.Name() == "":
		return kindPointer
	case goKind == reflect.Slice && goType.Elem().Kind() != reflect.Uint8:
		return kindSlice
	case goKind == reflect.Struct:
		return kindStruct
	}
	return kindDelegated
}

// addFields reports false for a struct with embedded members, an unusual tag, or names that differ only in case.
func (b planBuilder) addFields(p *plan) bool {
	const nameCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-.$@"
	for i := range p.goType.NumField() {
		goField := p.goType.Field(i)
		tag := goField.Tag.Get("json")
		if tag == "-" || !goField.IsExported() && !goField.Anonymous || tag == "" && goField.Anonymous && hasNoMembers(goField.Type) {
			continue
		}
		name, options, _ := strings.Cut(tag, ",")
		name = cmp.Or(name, goField.Name)
		if goField.Anonymous || options != "" && options != "omitempty" || strings.Trim(name, nameCharacters) != "" ||
			p.findField(name) >= 0 || len(p.fields) == maxFieldCount {
			return false
		}
		p.fields = append(p.fields, field{name, `"` + name + `":`, goField.Offset, options != "", b.buildPlan(goField.Type)})
	}
	return true
}

// hasNoMembers reports whether goType is a struct that adds no member to one that embeds it.
func hasNoMembers(goType reflect.Type) bool {
	return goType.Kind() == reflect.Struct &&
		!slices.ContainsFunc(reflect.VisibleFields(goType), func(f reflect.StructField) bool { return f.IsExported() || f.Anonymous })
}

// findField returns the index of the field that a member with name decodes to, or -1.
func (p *plan) findField(name string) int {
	for i := range p.fields {
		if p.fields[i].name == name {
			return i
		}
	}
	for i := range p.fields {
		if strings.EqualFold(p.fields[i].name, name) {
			return i
		}
	}
	return -1
}

// loadInteger returns the integer at address, extended with zeros.
func (p *plan) loadInteger(address unsafe.Pointer) uint64 {
	switch p.size {
	case 8:
		return *(*uint64)(address)
	case 4:
		return uint64(*(*uint32)(address))
	case 2:
		return uint64(*(*uint16)(address))
	}
	return uint64(*(*uint8)(address))
}

func (p *plan) storeInteger(address unsafe.Pointer, value uint64) {
	switch p.size {
	case 8:
		*(*uint64)(address) = value
	case 4:
		*(*uint32)(address) = uint32(value)
	case 2:
		*(*uint16)(address) = uint16(value)
	default:
		*(*uint8)(address) = uint8(value)
	}
}

// convertPointer is reflect.NewAt. That and reflect.New look up the pointer type of an unnamed or predeclared type in
// a map, which is slow in WebAssembly.
func (p *plan) convertPointer(address unsafe.Pointer) reflect.Value {
	pointer := p.nilPointer
	(*[2]unsafe.Pointer)(unsafe.Pointer(&pointer))[1] = address // an interface is a type and a pointer
	return reflect.ValueOf(pointer)
}

// allocateValue returns the address of a new zero value.
func (p *plan) allocateValue() unsafe.Pointer {
	switch p.kind {
	case kindBool, kindInt, kindUint, kindFloat64:
		return unsafe.Pointer(new(uint64))
	case kindString:
		return unsafe.Pointer(new(string))
	default:
		return reflect.New(p.goType).UnsafePointer()
	}
}
