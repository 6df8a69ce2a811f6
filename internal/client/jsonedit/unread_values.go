package jsonedit

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Only the Go value shows what a function has done. This file refuses the results for which that leaves two readings.

// visitLossyValues calls visit for stored, and for each value within it that baseline, the encoding of its goType, does not
// reproduce. It enters only slices, arrays and maps. goType may be nil.
func visitLossyValues(stored, baseline string, goType reflect.Type, visit func(stored, baseline string, goType reflect.Type) error) error {
	err := visit(stored, baseline, goType)
	if err != nil || goType == nil || describeType(goType).getElementType() == nil || !isContainer(stored) || stored[0] != baseline[0] {
		return err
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

// findUnreadValue returns a *LossError if goType decodes stored to zero, although stored does not spell that zero. To
// assign zero changes nothing in the Go value, so it cannot be told from leaving stored as it is.
func findUnreadValue(stored, baseline string, goType reflect.Type) error {
	if goType == nil || !decodesToZero(stored, baseline, describeType(goType)) || isSpellingOfZero(stored, baseline) {
		return nil
	}
	return newLossError("is %.60s, which %v decodes to zero, so an assignment of zero cannot be detected; "+
		"assign another value, or declare that member as it is stored", describeValue(stored), goType)
}

// decodesToZero reports whether stored is a number that is rounded to 0, or a custom type decodes it to a zero or empty value.
func decodesToZero(stored, baseline string, description *typeDescription) bool {
	if !description.isCustom {
		return isNumber(stored) && isSameScalar(baseline, "0")
	}
	decoded := reflect.New(description.goType).Elem()
	if json.Unmarshal([]byte(stored), decoded.Addr().Interface()) != nil {
		return false
	}
	return decoded.IsZero() || (decoded.Kind() == reflect.Slice || decoded.Kind() == reflect.Map) && decoded.Len() == 0
}

// isSpellingOfZero reports whether stored is a zero literal, or is baseline, the encoding of a zero, except for case and
// quotes. An object may also have unknown members beside those of baseline.
func isSpellingOfZero(stored, baseline string) bool {
	if isZeroLiteral(stored) {
		return true
	}
	if !isObject(stored) || !isObject(baseline) {
		return isSameScalar(stored, baseline) || strings.EqualFold(strings.Trim(stored, `"`), strings.Trim(baseline, `"`))
	}
	baselines, hasKnownMember := newItemFinder(baseline), false
	for _, member := range splitItems(stored) {
		if encoded := baselines.findText(matchName(baselines, member.name)); encoded != "" {
			if !isSpellingOfZero(member.text, encoded) {
				return false
			}
			hasKnownMember = true
		}
	}
	return hasKnownMember
}

// isZeroLiteral reports whether text is null, false, 0, "", a string such as "0:00" that starts with 0 and has no other
// digit, or a container of only such values.
func isZeroLiteral(text string) bool {
	switch {
	case isContainer(text):
		return !slices.ContainsFunc(splitItems(text), func(child item) bool { return !isZeroLiteral(child.text) })
	case strings.HasPrefix(text, `"0`):
		return !strings.ContainsAny(text, "123456789")
	}
	return text == "null" || text == "false" || text == `""` || isSameScalar(text, "0")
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

// countEncodings adds step to the count of each nonzero, nonempty object or array within value that has goType.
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
		encoded, _ := json.Marshal(addressable.Interface()) // the whole value has an encoding
		if isContainer(string(encoded)) && !isCleared(string(encoded)) {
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
