package jsonedit

import (
	"regexp"
	"strings"
)

var identifierName = regexp.MustCompile(`(^|_)(?i:id|key)$|[a-z](ID|Id|Key)$`)

// keyCandidate is a member that may identify the elements of a baseline array: its values are distinct, and it
// is a string or is named like an identifier.
type keyCandidate struct {
	name         string
	isIdentifier bool
	// keptValues has a pair for each of its values that is still at its index, or in exactly one modified element.
	keptValues []indexPair
}

type indexPair struct{ baselineIndex, modifiedIndex int }

// listKeyCandidates returns the candidates in the order of the members, or only "id" if that is one.
func listKeyCandidates(baseline, modified []object) (candidates []keyCandidate) {
	if len(baseline) == 0 {
		return nil
	}
	for _, member := range baseline[0].members {
		candidate := keyCandidate{name: member.name, isIdentifier: identifierName.MatchString(member.name)}
		if !isString(member.value) && !candidate.isIdentifier || len(indexUniqueValues(baseline, member.name)) < len(baseline) {
			continue
		}
		modifiedIndexes := indexUniqueValues(modified, member.name)
		for baselineIndex, element := range baseline {
			value := string(element.values[member.name])
			if baselineIndex < len(modified) && string(modified[baselineIndex].values[member.name]) == value {
				modifiedIndexes[value] = baselineIndex
			}
			if modifiedIndex, isKept := modifiedIndexes[value]; isKept {
				candidate.keptValues = append(candidate.keptValues, indexPair{baselineIndex, modifiedIndex})
			}
		}
		if strings.EqualFold(member.name, "id") {
			return []keyCandidate{candidate}
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// indexUniqueValues returns the element's index for each value of the member name that exactly one element has.
func indexUniqueValues(elements []object, name string) map[string]int {
	indexes, isSeen := map[string]int{}, map[string]bool{"": true} // "" is an absent member
	for index, element := range elements {
		value := string(element.values[name])
		if isSeen[value] {
			delete(indexes, value)
		} else {
			indexes[value], isSeen[value] = index, true
		}
	}
	return indexes
}

// findMergeKey returns the first candidate with the most keptValues. Without candidates, its name is "".
func findMergeKey(candidates []keyCandidate) (key keyCandidate) {
	for index, candidate := range candidates {
		if index == 0 || len(candidate.keptValues) > len(key.keptValues) {
			key = candidate
		}
	}
	return key
}

// listConflicts returns the baseline indexes on which c contradicts sourceIndexes, the matching by key.
func (c keyCandidate) listConflicts(key keyCandidate, sourceIndexes []int) (baselineIndexes []int) {
	for _, pair := range c.keptValues {
		source := sourceIndexes[pair.modifiedIndex]
		// A string, such as a status, may pass from one identified element to another. If the two members have
		// only been paired differently, though, the identifier may as well be a reference that was reassigned.
		isOverruled := key.isIdentifier && !c.isIdentifier && (source == noSource || len(key.keptValues) > len(c.keptValues))
		if source == pair.baselineIndex || isOverruled {
			continue
		}
		if baselineIndexes = append(baselineIndexes, pair.baselineIndex); source != noSource {
			baselineIndexes = append(baselineIndexes, source)
		}
	}
	return baselineIndexes
}
