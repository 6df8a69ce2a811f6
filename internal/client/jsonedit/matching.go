package jsonedit

import (
	"bytes"
	"slices"
	"strings"
)

const noSource = -1

// matching tells which element of a baseline array each element of the modified array came from. A Go
// struct value has no identity, so this is inferred from the encodings.
type matching struct {
	// sourceIndexes has a baseline index for each modified element, or noSource for a new element.
	sourceIndexes []int
	// ambiguousIndexes are the baseline elements for which another matching is as likely.
	ambiguousIndexes []int
}

func matchElements(baseline, modified [][]byte) matching {
	baselineObjects, modifiedObjects := parseObjects(baseline), parseObjects(modified)
	candidates := listKeyCandidates(baselineObjects, modifiedObjects)
	key := findMergeKey(candidates)
	result := matchByKey(baseline, modified, baselineObjects, modifiedObjects, key.name)
	for _, candidate := range candidates {
		result.ambiguousIndexes = append(result.ambiguousIndexes, candidate.listConflicts(key, result.sourceIndexes)...)
	}
	return result
}

// matchByKey matches by index if no element has moved or been removed, unless the elements have the
// member "id". Otherwise it matches by the merge key or, without one, by equality.
func matchByKey(baseline, modified [][]byte, baselineObjects, modifiedObjects []object, key string) matching {
	before, after := listIdentities(baseline, baselineObjects, key), listIdentities(modified, modifiedObjects, key)
	isPrimaryKey := strings.EqualFold(key, "id") // an element with another ID is another element
	if !isPrimaryKey && len(after) >= len(before) && !hasMovedElement(before, after) {
		result := matchByIndex(baselineObjects, modifiedObjects, key)
		if key == "" {
			result.ambiguousIndexes = findShiftedElements(baselineObjects, modifiedObjects)
		}
		return result
	}
	sourceIndexes, removedIndexes := matchByIdentity(before, after)
	var ambiguousIndexes []int
	switch {
	case isPrimaryKey:
		// A new element that differs only in its ID from the removed one at its index may be that one.
		ambiguousIndexes = slices.DeleteFunc(removedIndexes, func(index int) bool {
			return index >= len(after) || sourceIndexes[index] != noSource ||
				countChangedMembers(baselineObjects[index], modifiedObjects[index]) > 1
		})
	case key != "":
		ambiguousIndexes = findReplacedElements(sourceIndexes, removedIndexes)
	case len(before) == len(after) && len(baselineObjects[0].members) <= 1:
		// Moving elements that have one member looks the same as assigning to that member.
		for index := range before {
			if before[index] != after[index] {
				ambiguousIndexes = append(ambiguousIndexes, index)
			}
		}
	default:
		// An element that seems removed may have become a new one, or an equal element was removed instead.
		hasNewElement, isInModified := slices.Contains(sourceIndexes, noSource), newStringSet(after)
		ambiguousIndexes = slices.DeleteFunc(removedIndexes, func(index int) bool {
			return !hasNewElement && !isInModified[before[index]]
		})
	}
	return matching{sourceIndexes, ambiguousIndexes}
}

// listIdentities returns each element's member key, or its whole text if key is "".
func listIdentities(texts [][]byte, objects []object, key string) []string {
	identities := make([]string, len(texts))
	for index, text := range texts {
		if key != "" {
			text = objects[index].values[key]
		}
		identities[index] = string(text)
	}
	return identities
}

// hasMovedElement reports whether an identity has left one index and appeared at another. after must
// be at least as long as before.
func hasMovedElement(before, after []string) bool {
	hasLeftIndex := map[string]bool{}
	for index, identity := range before {
		if after[index] != identity {
			hasLeftIndex[identity] = true
		}
	}
	for index, identity := range after {
		if hasLeftIndex[identity] && (index >= len(before) || before[index] != identity) {
			return true
		}
	}
	return false
}

// matchByIndex regards an element as new if its merge key and all its other members have changed.
func matchByIndex(baseline, modified []object, key string) matching {
	sourceIndexes := slices.Repeat([]int{noSource}, len(modified))
	for index, element := range baseline {
		memberCount := len(element.members)
		if key == "" || memberCount == 1 || countChangedMembers(element, modified[index]) < memberCount {
			sourceIndexes[index] = index
		}
	}
	return matching{sourceIndexes: sourceIndexes}
}

func countChangedMembers(baseline, modified object) (count int) {
	for _, encoded := range baseline.members {
		if !bytes.Equal(encoded.value, modified.values[encoded.name]) {
			count++
		}
	}
	return count
}

// matchByIdentity matches equal identities in order. removedIndexes are the unmatched indexes of before.
func matchByIdentity(before, after []string) (sourceIndexes, removedIndexes []int) {
	unmatchedIndexes := map[string][]int{}
	for index, identity := range after {
		unmatchedIndexes[identity] = append(unmatchedIndexes[identity], index)
	}
	sourceIndexes = slices.Repeat([]int{noSource}, len(after))
	for source, identity := range before {
		if indexes := unmatchedIndexes[identity]; len(indexes) > 0 {
			sourceIndexes[indexes[0]], unmatchedIndexes[identity] = source, indexes[1:]
		} else {
			removedIndexes = append(removedIndexes, source)
		}
	}
	return sourceIndexes, removedIndexes
}

// findReplacedElements returns those of the ascending removedIndexes that have the same matched
// predecessor as a new element. That element may be one of them with a changed merge key.
func findReplacedElements(sourceIndexes, removedIndexes []int) (replacedIndexes []int) {
	nextSource := 0
	for _, source := range sourceIndexes {
		if source != noSource {
			nextSource = source + 1
			continue
		}
		position, _ := slices.BinarySearch(removedIndexes, nextSource)
		for ; position < len(removedIndexes) && removedIndexes[position] == nextSource; position++ {
			replacedIndexes = append(replacedIndexes, nextSource)
			nextSource++
		}
	}
	return replacedIndexes
}

func parseObjects(texts [][]byte) []object {
	objects := make([]object, len(texts))
	for index, text := range texts {
		objects[index] = parseObject(text)
	}
	return objects
}

func newStringSet(values []string) map[string]bool {
	set := make(map[string]bool, len(values))
	for _, value := range values {
		set[value] = true
	}
	return set
}
