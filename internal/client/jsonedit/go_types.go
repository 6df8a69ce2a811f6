package jsonedit

import (
	"cmp"
	"encoding"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"
)

// typeDescription is how encoding/json treats a type that is not a pointer.
type typeDescription struct {
	goType        reflect.Type
	requestedType reflect.Type // the argument of describeType, which may point to goType
	// isCustom means that the type has its own encoding, so nothing is known about its members.
	isCustom bool
	fields   []field // of a struct that is not custom
	// holderIndex leads to the UnknownFields of a struct, or is nil.
	holderIndex []int

	// These include the type itself, and every type within it that is not within a custom one.
	containsHolder, containsInterface bool
	containsStruct                    bool // one that is not custom
}

// field is a struct field that encoding/json encodes, perhaps one of an embedded struct.
type field struct {
	name     string
	index    []int
	goType   reflect.Type
	isTagged bool
}

var (
	descriptions sync.Map // reflect.Type to *typeDescription
	// recentDescriptions is indexed by a type's address. It avoids the lookup in descriptions, which is slow in WebAssembly.
	recentDescriptions [1021]atomic.Pointer[typeDescription]

	customInterfaces = []reflect.Type{
		reflect.TypeFor[json.Marshaler](), reflect.TypeFor[json.Unmarshaler](),
		reflect.TypeFor[encoding.TextMarshaler](), reflect.TypeFor[encoding.TextUnmarshaler](),
	}
)

// AnalyzeType does the work of the first use of goType.
func AnalyzeType(goType reflect.Type) { describeType(goType) }

// describeType describes goType, or the type that it points to.
func describeType(goType reflect.Type) *typeDescription {
	slot := &recentDescriptions[reflect.ValueOf(goType).Pointer()%uintptr(len(recentDescriptions))]
	description := slot.Load()
	if description == nil || description.requestedType != goType {
		description = findOrBuildDescription(goType)
		slot.Store(description)
	}
	return description
}

func findOrBuildDescription(goType reflect.Type) *typeDescription {
	if cached, found := descriptions.Load(goType); found {
		return cached.(*typeDescription)
	}
	description := describeShallowly(goType)
	description.requestedType = goType
	description.summarizeParts(description, map[reflect.Type]bool{})
	descriptions.Store(goType, description)
	return description
}

func describeShallowly(goType reflect.Type) *typeDescription {
	for goType.Kind() == reflect.Pointer && goType.Name() == "" {
		goType = goType.Elem()
	}
	d := &typeDescription{goType: goType, isCustom: slices.ContainsFunc(customInterfaces, reflect.PointerTo(goType).Implements)}
	if goType.Kind() != reflect.Struct {
		return d
	}
	candidates := d.listCandidates(goType, nil, nil)
	for _, candidate := range candidates {
		if !d.isCustom && !slices.ContainsFunc(candidates, candidate.isHiddenBy) {
			d.fields = append(d.fields, candidate)
		}
	}
	return d
}

// summarizeParts adds part, and the types within it, to the summary of d.
func (d *typeDescription) summarizeParts(part *typeDescription, visited map[reflect.Type]bool) {
	if visited[part.goType] {
		return
	}
	visited[part.goType] = true
	d.containsHolder = d.containsHolder || part.holderIndex != nil
	if part.isCustom {
		return
	}
	switch part.goType.Kind() {
	case reflect.Interface:
		d.containsInterface = true
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		d.summarizeParts(describeShallowly(part.goType.Elem()), visited)
	case reflect.Struct:
		d.containsStruct = true
		for _, f := range part.fields {
			d.summarizeParts(describeShallowly(f.goType), visited)
		}
	default:
	}
}

func (d *typeDescription) mayContainHolder() bool { return d.containsHolder || d.containsInterface }

// listCandidates returns the fields of structType and of its embedded structs, hidden ones included, and sets
// holderIndex. index leads to structType, through the types in outerTypes.
func (d *typeDescription) listCandidates(structType reflect.Type, index []int, outerTypes []reflect.Type) (candidates []field) {
	if slices.Contains(outerTypes, structType) {
		return nil
	}
	for goField := range structType.Fields() {
		fieldIndex, target := slices.Concat(index, goField.Index), goField.Type
		if target.Kind() == reflect.Pointer && target.Name() == "" {
			target = target.Elem()
		}
		tag, isEmbeddedStruct := goField.Tag.Get("json"), goField.Anonymous && target.Kind() == reflect.Struct
		name, _, _ := strings.Cut(tag, ",")
		if strings.ContainsFunc(name, isReservedInTag) {
			name = ""
		}
		switch {
		case isHolderType(goField.Type) && goField.IsExported() && (tag == "-" || goField.Anonymous && name == ""):
			if d.holderIndex == nil || len(fieldIndex) < len(d.holderIndex) {
				d.holderIndex = fieldIndex
			}
		case tag == "-" || !goField.IsExported() && !isEmbeddedStruct:
		case isEmbeddedStruct && name == "":
			candidates = append(candidates, d.listCandidates(target, fieldIndex, append(outerTypes, structType))...)
		default:
			candidates = append(candidates, field{cmp.Or(name, goField.Name), fieldIndex, goField.Type, name != ""})
		}
	}
	return candidates
}

// isHolderType reports whether goType is UnknownFields, or is defined as that, as qgraph.UnknownFields is.
func isHolderType(goType reflect.Type) bool {
	return goType.Kind() == reflect.Struct && goType.ConvertibleTo(reflect.TypeFor[UnknownFields]())
}

// isReservedInTag reports whether encoding/json ignores a name in a tag that has character.
func isReservedInTag(character rune) bool {
	return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("!#$%&()*+-./:;<=>?@[]^_{|}~ ", character)
}

// isHiddenBy applies the rules of encoding/json for fields with one name: the shallowest wins, then a tagged one, and
// otherwise none.
func (f field) isHiddenBy(other field) bool {
	if other.name != f.name || slices.Equal(other.index, f.index) {
		return false
	}
	return len(other.index) < len(f.index) || len(other.index) == len(f.index) && (other.isTagged || !f.isTagged)
}

// findField returns the field that a member with name decodes to, or nil.
func (d *typeDescription) findField(name string) *field {
	for index := range d.fields {
		if d.fields[index].name == name {
			return &d.fields[index]
		}
	}
	for index := range d.fields {
		if strings.EqualFold(d.fields[index].name, name) {
			return &d.fields[index]
		}
	}
	return nil
}

// isKind reports whether d, which may be nil, describes a type of kind without its own encoding.
func (d *typeDescription) isKind(kind reflect.Kind) bool {
	return d != nil && !d.isCustom && d.goType.Kind() == kind
}

// getElementType returns nil unless d describes a slice, an array or a map.
func (d *typeDescription) getElementType() reflect.Type {
	if d.isKind(reflect.Slice) || d.isKind(reflect.Array) || d.isKind(reflect.Map) {
		return d.goType.Elem()
	}
	return nil
}

// findHolder returns the UnknownFields of value, which d describes, or an invalid value.
func (d *typeDescription) findHolder(value reflect.Value) reflect.Value {
	if d.holderIndex == nil {
		return reflect.Value{}
	}
	holder, _ := value.FieldByIndexErr(d.holderIndex) // invalid within a nil embedded pointer
	return holder
}
