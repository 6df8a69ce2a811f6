package jsonedit

import (
	"slices"
	"strconv"
)

// memberValues has, for each value of one member, the ascending indexes of the elements with that value.
type memberValues map[string][]int

// findShiftedElements returns the baseline elements that may have both moved and changed, as by an insertion or a
// sort with renumbering. The evidence is a member that has lost no value, but has a unique one at another index. A
// unique value that is still at its index overrules that, unless it is a sequence number.
func findShiftedElements(baseline, modified []object) (shiftedIndexes []int) {
	valuesAfter, isAtSameIndex := indexValuesByPath(modified), make([]bool, len(baseline))
	for path, before := range indexValuesByPath(baseline) {
		after := valuesAfter[path]
		isSequence, hasLostValue := after.isSequence(len(modified)), false
		var movedIndexes []int
		for value, indexes := range before {
			hasLostValue = hasLostValue || len(after[value]) < len(indexes)
			switch {
			case len(indexes) != 1 || len(after[value]) != 1 || isEmptyValue(value) || value == "true":
			case after[value][0] != indexes[0]:
				movedIndexes = append(movedIndexes, indexes[0])
			case !isSequence:
				isAtSameIndex[indexes[0]] = true
			}
		}
		// Without an insertion, no element moves alone.
		if !hasLostValue && (len(movedIndexes) > 1 || len(movedIndexes) == 1 && len(modified) > len(baseline)) {
			shiftedIndexes = append(shiftedIndexes, before.listChangedIndexes(after)...)
		}
	}
	slices.Sort(shiftedIndexes)
	return slices.DeleteFunc(slices.Compact(shiftedIndexes), func(index int) bool { return isAtSameIndex[index] })
}

// indexValuesByPath returns the values of each member of elements, including the members of nested objects.
func indexValuesByPath(elements []object) map[string]memberValues {
	valuesByPath := map[string]memberValues{}
	var addMembers func(index int, prefix string, parent object)
	addMembers = func(index int, prefix string, parent object) {
		for _, m := range parent.members {
			path, value := prefix+m.quotedName, string(m.value)
			if isObject(m.value) {
				addMembers(index, path, parseObject(m.value))
				continue
			}
			if valuesByPath[path] == nil {
				valuesByPath[path] = memberValues{}
			}
			valuesByPath[path][value] = append(valuesByPath[path][value], index)
		}
	}
	for index, element := range elements {
		addMembers(index, "", element)
	}
	return valuesByPath
}

func (v memberValues) listChangedIndexes(after memberValues) (changedIndexes []int) {
	for value, indexes := range v {
		for _, index := range indexes {
			if _, isUnchanged := slices.BinarySearch(after[value], index); !isUnchanged {
				changedIndexes = append(changedIndexes, index)
			}
		}
	}
	return changedIndexes
}

// isSequence reports whether the values seem computed from the index, like 0, 1 or 10, 20 or 480, 540, 600.
// Consecutive integers with another start, like 901, 902, 903, are more likely identifiers.
func (v memberValues) isSequence(elementCount int) bool {
	if elementCount < 2 || len(v) != elementCount {
		return false
	}
	numbers := make([]int64, elementCount)
	for value, indexes := range v {
		var err error
		if numbers[indexes[0]], err = strconv.ParseInt(value, 10, 64); err != nil {
			return false
		}
	}
	step := numbers[1] - numbers[0]
	for index, number := range numbers {
		if number != numbers[0]+int64(index)*step {
			return false
		}
	}
	return numbers[0] == 0 || numbers[0] == step || elementCount > 2 && step != 1
}
