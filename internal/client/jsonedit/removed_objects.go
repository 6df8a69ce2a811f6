package jsonedit

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// checkRemovedObjects fails if one of removedObjects, which are parts of baseline, is at another path in modified.
// Its unknown members cannot follow it, because the Go type at that path may decode them.
func checkRemovedObjects(removedObjects [][]byte, baseline, modified []byte) error {
	if len(removedObjects) == 0 {
		return nil
	}
	before, after := map[string][]object{}, map[string][]object{}
	indexObjects(baseline, before)
	indexObjects(modified, after)
	for _, text := range removedObjects {
		removed := parseObject(text)
		identity := getObjectIdentity(text, removed)
		hasAllMembers := func(other object) bool {
			return !slices.ContainsFunc(removed.members, func(m member) bool { return other.values[m.name] == nil })
		}
		if len(removed.members) > 0 && len(after[identity]) >= len(before[identity]) && slices.ContainsFunc(after[identity], hasAllMembers) {
			return fmt.Errorf("the object %.100s has members that the Go type lacks, and would lose them by moving "+
				"to another array, field or map key; declare all its members", text)
		}
	}
	return nil
}

// mayContainObjects reports whether text has one of objects or its ID. It is much faster than checkRemovedObjects.
func mayContainObjects(text []byte, objects [][]byte) (isFound bool) {
	if len(objects) == 0 {
		return false
	}
	identities := map[string]bool{}
	for _, encoded := range objects {
		identities[getObjectIdentity(encoded, parseObject(encoded))] = true
	}
	var visitValue func(name, value gjson.Result) bool
	visitValue = func(name, value gjson.Result) bool {
		isFound = identities[value.Raw] || strings.EqualFold(name.Str, "id") && identities["id:"+value.Raw]
		if !isFound && value.Type == gjson.JSON {
			value.ForEach(visitValue)
		}
		return !isFound
	}
	gjson.ParseBytes(text).ForEach(visitValue)
	return isFound
}

// getObjectIdentity returns the member "id" of parsed, in any case, or else its text.
func getObjectIdentity(text []byte, parsed object) string {
	for _, m := range parsed.members {
		if strings.EqualFold(m.name, "id") && !isEmptyValue(string(m.value)) {
			return "id:" + string(m.value)
		}
	}
	return string(text)
}

// indexObjects adds every object in text, at any depth, to objectsByIdentity.
func indexObjects(text []byte, objectsByIdentity map[string][]object) {
	if isArray(text) {
		for _, element := range parseArray(text) {
			indexObjects(element, objectsByIdentity)
		}
	} else if isObject(text) {
		parsed := parseObject(text)
		identity := getObjectIdentity(text, parsed)
		objectsByIdentity[identity] = append(objectsByIdentity[identity], parsed)
		for _, m := range parsed.members {
			indexObjects(m.value, objectsByIdentity)
		}
	}
}
