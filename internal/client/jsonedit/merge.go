package jsonedit

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// mergeValues returns original with the differences between baseline and modified applied. Each argument,
// and the result, is nil for a value that is absent.
func mergeValues(original, baseline, modified []byte) ([]byte, error) {
	switch {
	case bytes.Equal(baseline, modified):
		return original, nil
	case bytes.Equal(original, baseline):
		return modified, nil
	case isObject(original) && isObject(modified) && (isObject(baseline) || baseline == nil):
		return mergeObjects(parseObject(original), parseObject(baseline), parseObject(modified))
	case isArray(original) && isArray(baseline) && isArray(modified):
		return mergeArrays(parseArray(original), parseArray(baseline), parseArray(modified))
	}
	return modified, nil
}

func mergeObjects(original, baseline, modified object) ([]byte, error) {
	var merged [][]byte
	resolveName := newNameResolver(baseline, modified)
	isInOriginal := make(map[string]bool, len(original.members))
	for _, stored := range original.members {
		name := resolveName(stored.name)
		isInOriginal[name] = true
		value, err := mergeValues(stored.value, baseline.values[name], modified.values[name])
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

func mergeArrays(original, baseline, modified [][]byte) ([]byte, error) {
	// The lengths of original and baseline differ only for a Go array, which has a fixed length.
	commonLength := min(len(original), len(baseline))
	matching := matchElements(baseline, modified)
	for _, index := range matching.ambiguousIndexes {
		if index < commonLength && hasUndecodedMembers(original[index], baseline[index]) {
			return nil, fmt.Errorf("array element %d has members that the Go type lacks, and it is ambiguous whether "+
				"the element was changed, moved or removed; declare a member \"id\" or all its members", index)
		}
	}
	merged := slices.Clone(modified)
	for index, source := range matching.sourceIndexes {
		if source == noSource || source >= commonLength {
			continue
		}
		var err error
		if merged[index], err = mergeValues(original[source], baseline[source], modified[index]); err != nil {
			return nil, fmt.Errorf("array element %d: %w", source, err)
		}
	}
	return joinList('[', append(merged, original[commonLength:]...), ']'), nil
}

// hasUndecodedMembers reports whether original has a member, at any depth, that baseline lacks.
func hasUndecodedMembers(original, baseline []byte) bool {
	if isArray(original) && isArray(baseline) {
		decoded := parseArray(baseline)
		for index, element := range parseArray(original) {
			if index >= len(decoded) || hasUndecodedMembers(element, decoded[index]) {
				return true
			}
		}
		return false
	}
	decoded := parseObject(baseline)
	resolveName := newNameResolver(decoded)
	return slices.ContainsFunc(parseObject(original).members, func(stored member) bool {
		value := decoded.values[resolveName(stored.name)]
		return value == nil || hasUndecodedMembers(stored.value, value)
	})
}
