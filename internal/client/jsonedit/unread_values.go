package jsonedit

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
)

// Only the Go value shows what a function has done. This file refuses the results for which that leaves two readings.

// visitLossyValues calls visit for each innermost value of stored that baseline, the encoding of its goType, does not
// reproduce. It enters only slices, arrays and maps. goType may be nil.
func visitLossyValues(stored, baseline string, goType reflect.Type, visit func(stored, baseline string, goType reflect.Type) error) error {
	if goType == nil || describeType(goType).getElementType() == nil || !isContainer(stored) || stored[0] != baseline[0] {
		return visit(stored, baseline, goType)
	}
	elementType, baselines := describeType(goType).getElementType(), newItemFinder(baseline)
	for index, child := range splitItems(stored) {
		encoded := baselines.findText(child.name)
		if isArray(stored) && index < len(baselines.items) {
			encoded = baselines.items[index].text
		}
		if encoded != "" && findLoss(child.text, encoded, elementType, false) != nil {
			if err := visitLossyValues(child.text, encoded, elementType, visit); err != nil {
				return addPathStep(err, child, index)
			}
		}
	}
	return nil
}

// findUnreadValue returns a *LossError if goType has read nothing of stored, and so has its default. To assign that
// default changes nothing in the Go value, so it cannot be told from leaving stored as it is.
func findUnreadValue(stored, baseline string, goType reflect.Type) error {
	if goType != nil && (isNumber(stored) && isSameScalar(baseline, "0") || decodesAsUnknown(stored, goType)) {
		return newLossError("is %.60s, which %v decodes to its default, so an assignment of that cannot be detected; "+
			"assign another value, or declare that member as it is stored", describeValue(stored), goType)
	}
	return nil
}

// decodesAsUnknown reports whether a custom goType decodes stored as it does a value that it cannot know. Any other
// text, such as "90m" for a duration, is only another spelling of its value.
func decodesAsUnknown(stored string, goType reflect.Type) bool {
	var unknown string
	switch {
	case isObject(stored):
		unknown = `{"qgraph-unknown":true}`
	case isNumber(stored):
		unknown = "987654321"
	case stored[0] == '"' && stored != `""`:
		unknown = `"qgraph-unknown"`
	}
	if unknown == "" || !describeType(goType).isCustom {
		return false
	}
	decoded, fallback := reflect.New(goType).Interface(), reflect.New(goType).Interface()
	return json.Unmarshal([]byte(unknown), fallback) == nil && json.Unmarshal([]byte(stored), decoded) == nil && reflect.DeepEqual(decoded, fallback)
}

// partialValue is a stored object or array that its Go type has read only in part.
type partialValue struct {
	stored, baseline string
	goType           reflect.Type // nil within a custom type
}

// checkPartialValues fails if the part that was read of one of values may have been copied, because the copy lacks the rest.
// That is so if its encoding occurs more often, or if it is gone and a new value has its type.
func checkPartialValues(values []partialValue, unmodified, modified reflect.Value, unmodifiedText, modifiedText string) error {
	if modifiedText == unmodifiedText {
		return nil
	}
	addedCounts, hasNewValue := map[string]int{}, map[reflect.Type]bool{}
	countContainers(addedCounts, modifiedText, 1)
	countContainers(addedCounts, unmodifiedText, -1)
	for _, value := range values {
		isCopied := !isCleared(value.baseline) && addedCounts[value.baseline] > 0
		if !isCopied && value.goType != nil && addedCounts[value.stored] < 0 {
			goType := describeType(value.goType).goType
			if _, isKnown := hasNewValue[goType]; !isKnown {
				counts := map[string]int{}
				countEncodings(counts, modified, goType, 1)
				countEncodings(counts, unmodified, goType, -1)
				hasNewValue[goType] = slices.ContainsFunc(slices.Collect(maps.Values(counts)), func(count int) bool { return count > 0 })
			}
			isCopied = hasNewValue[goType]
		}
		if isCopied {
			return newLossError("has %.60s, of which its Go type reads only a part, and a copy would lack the rest", describeValue(value.stored))
		}
	}
	return nil
}

// countContainers adds step to the count of each object or array in text.
func countContainers(counts map[string]int, text string, step int) {
	if isContainer(text) {
		counts[text] += step
		for _, child := range splitItems(text) {
			countContainers(counts, child.text, step)
		}
	}
}

// countEncodings adds step to the count of each nonzero object or array within value that has goType.
func countEncodings(counts map[string]int, value reflect.Value, goType reflect.Type, step int) {
	content := dereferenceValue(value)
	if !content.IsValid() || content.IsZero() {
		return
	}
	description := describeType(content.Type())
	switch {
	case (value.Type() == goType || content.Type() == goType) && content.CanInterface():
		addressable := reflect.New(content.Type())
		addressable.Elem().Set(content)
		if encoded, _ := json.Marshal(addressable.Interface()); isContainer(string(encoded)) { // the whole value has an encoding
			counts[string(encoded)] += step
		}
	case description.getElementType() != nil:
		for _, element := range content.Seq2() {
			countEncodings(counts, element, goType, step)
		}
	default:
		for _, declared := range description.fields {
			if child, err := content.FieldByIndexErr(declared.index); err == nil {
				countEncodings(counts, child, goType, step)
			}
		}
	}
}
