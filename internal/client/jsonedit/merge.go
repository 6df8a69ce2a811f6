package jsonedit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// merger holds the state of one merge.
type merger struct {
	// removedObjects has the baseline of each removed object that has unknown members.
	removedObjects [][]byte
}

// mergeDocument is mergeValues for a whole text.
func mergeDocument(original, baseline, modified []byte, goType reflect.Type) ([]byte, error) {
	var m merger
	merged, err := m.mergeValues(original, baseline, modified, goType)
	if err != nil {
		return nil, err
	}
	return merged, checkRemovedObjects(m.removedObjects, baseline, modified)
}

// mergeField is mergeValues for fastjson.Patch, whose types have no omitzero struct.
func (m *merger) mergeField(original, baseline, modified []byte) ([]byte, error) {
	return m.mergeValues(original, baseline, modified, nil)
}

// mergeValues returns original with the differences between baseline and modified applied. Each argument,
// and the result, is nil for a value that is absent. goType is the type that was encoded, or nil if that is unknown.
func (m *merger) mergeValues(original, baseline, modified []byte, goType reflect.Type) ([]byte, error) {
	switch {
	case bytes.Equal(baseline, modified):
		return original, nil
	case bytes.Equal(original, baseline):
		return modified, nil
	case isObject(original) && isObject(modified) && (isObject(baseline) || baseline == nil):
		return m.mergeObjects(parseObject(original), parseObject(baseline), parseObject(modified), goType)
	case isArray(original) && isArray(baseline) && isArray(modified):
		return m.mergeArrays(parseArray(original), parseArray(baseline), parseArray(modified), findElementType(goType))
	}
	m.recordRemoval(original, baseline, goType)
	return modified, nil
}

// recordRemoval adds a removed object, or the objects in a removed array, to removedObjects.
func (m *merger) recordRemoval(original, baseline []byte, goType reflect.Type) {
	if isArray(original) && isArray(baseline) {
		stored, decoded := parseArray(original), parseArray(baseline)
		for index := range min(len(stored), len(decoded)) {
			m.recordRemoval(stored[index], decoded[index], findElementType(goType))
		}
	} else if isObject(baseline) && hasUndecodedMembers(original, baseline, goType) {
		m.removedObjects = append(m.removedObjects, baseline)
	}
}

func (m *merger) mergeObjects(original, baseline, modified object, goType reflect.Type) ([]byte, error) {
	var merged [][]byte
	resolveName := newNameResolver(baseline, modified)
	isInOriginal := make(map[string]bool, len(original.members))
	for _, stored := range original.members {
		name := resolveName(stored.name)
		isInOriginal[name] = true
		value, err := m.mergeMember(stored.value, baseline.values[name], modified.values[name], goType, name)
		if err != nil {
			return nil, fmt.Errorf("member %.100q: %w", stored.name, err)
		}
		if value != nil {
			merged = append(merged, stored.encodeWithValue(value))
		}
	}
	for _, added := range modified.members {
		if !isInOriginal[added.name] && !bytes.Equal(added.value, baseline.values[added.name]) {
			merged = append(merged, added.encodeWithValue(added.value))
		}
	}
	return joinList('{', merged, '}'), nil
}

// mergeMember is mergeValues for the member name of parentType.
func (m *merger) mergeMember(original, baseline, modified []byte, parentType reflect.Type, name string) ([]byte, error) {
	if isScalar(original) || bytes.Equal(baseline, modified) { // the type is irrelevant
		return m.mergeValues(original, baseline, modified, nil)
	}
	memberType, isField := findMemberType(parentType, name)
	if modified == nil && isField && hasUndecodedMembers(original, baseline, memberType) {
		modified = encodeZeroStruct(memberType) // unlike a nil pointer, a struct that omitzero omits still exists
		if modified != nil && isObject(original) {
			original = removeOmittedFields(parseObject(original), parseObject(baseline), memberType)
		}
	}
	return m.mergeValues(original, baseline, modified, memberType)
}

// newNameResolver returns a function that maps the name of an original member to its name in encodings.
// Like json.Unmarshal for a struct, it prefers an exact match, and otherwise ignores case. It returns
// a name without a match unchanged.
func newNameResolver(encodings ...object) func(name string) string {
	foldCase := func(name string) string { return strings.ToLower(strings.ToUpper(name)) }
	namesByFolded := map[string]string{}
	for _, encoding := range encodings {
		for _, encoded := range slices.Backward(encoding.members) {
			namesByFolded[foldCase(encoded.name)] = encoded.name
		}
	}
	return func(name string) string {
		hasExactMatch := slices.ContainsFunc(encodings, func(encoding object) bool { return encoding.values[name] != nil })
		if match, found := namesByFolded[foldCase(name)]; found && !hasExactMatch {
			return match
		}
		return name
	}
}

func (m *merger) mergeArrays(original, baseline, modified [][]byte, elementType reflect.Type) ([]byte, error) {
	// The lengths of original and baseline differ only for a Go array, which has a fixed length.
	commonLength := min(len(original), len(baseline))
	matching := matchElements(baseline, modified)
	for _, index := range matching.ambiguousIndexes {
		if index < commonLength && hasUndecodedMembers(original[index], baseline[index], elementType) {
			return nil, fmt.Errorf("array element %d has members that the Go type lacks, and it is ambiguous whether "+
				"the element was changed, moved or removed; declare a member \"id\" or all its members", index)
		}
	}
	merged, isKept := slices.Clone(modified), make([]bool, commonLength)
	for index, source := range matching.sourceIndexes {
		if source == noSource || source >= commonLength {
			continue
		}
		isKept[source] = true
		var err error
		if merged[index], err = m.mergeValues(original[source], baseline[source], modified[index], elementType); err != nil {
			return nil, fmt.Errorf("array element %d: %w", source, err)
		}
	}
	for index := range commonLength {
		if !isKept[index] {
			m.recordRemoval(original[index], baseline[index], elementType)
		}
	}
	return joinList('[', append(merged, original[commonLength:]...), ']'), nil
}

// hasUndecodedMembers reports whether original has a member, at any depth, that baseline lacks. An empty
// value of a field of goType does not count.
func hasUndecodedMembers(original, baseline []byte, goType reflect.Type) bool {
	if isArray(original) && isArray(baseline) {
		decoded := parseArray(baseline)
		for index, element := range parseArray(original) {
			if index >= len(decoded) || hasUndecodedMembers(element, decoded[index], findElementType(goType)) {
				return true
			}
		}
		return false
	}
	decoded := parseObject(baseline)
	resolveName := newNameResolver(decoded)
	return slices.ContainsFunc(parseObject(original).members, func(stored member) bool {
		value := decoded.values[resolveName(stored.name)]
		if isScalar(value) {
			return false
		}
		memberType, isField := findMemberType(goType, stored.name)
		if value == nil {
			return !isField || !isOmissibleValue(stored.value, memberType)
		}
		return hasUndecodedMembers(stored.value, value, memberType)
	})
}

// isOmissibleValue reports whether text is empty, or decodes to the zero value of goType and has no undecoded member.
func isOmissibleValue(text []byte, goType reflect.Type) bool {
	if isEmptyValue(string(text)) {
		return true
	}
	if isArray(text) {
		return len(parseArray(text)) == 0
	}
	target := reflect.New(goType)
	return json.Unmarshal(text, target.Interface()) == nil && target.Elem().IsZero() && !hasUndecodedMembers(text, nil, goType)
}

// removeOmittedFields returns original without the empty fields of goType that baseline omits. An empty array
// would decode to a slice that is not nil, so that the struct would not be zero.
func removeOmittedFields(original, baseline object, goType reflect.Type) []byte {
	var kept [][]byte
	resolveName := newNameResolver(baseline)
	for _, stored := range original.members {
		memberType, isField := findMemberType(goType, stored.name)
		if !isField || baseline.values[resolveName(stored.name)] != nil || !isOmissibleValue(stored.value, memberType) {
			kept = append(kept, stored.encodeWithValue(stored.value))
		}
	}
	return joinList('{', kept, '}')
}
