package jsonedit

import "strings"

// zeroTimeText is the encoding of the zero time.Time, which stands for no time. An index takes it for a time, so it must
// not replace a null or an absent member.
const zeroTimeText = `"0001-01-01T00:00:00Z"`

// omitUnsetTimes returns encoded without each member that is the zero time, is absent at that path in stored, and is the zero
// time in baseline, the encoding of stored after decoding. The result decodes to the same value as encoded.
func omitUnsetTimes(encoded, baseline, stored string) string {
	switch {
	case !strings.Contains(encoded, zeroTimeText):
	case isObject(encoded) && isObject(baseline):
		if !isObject(stored) {
			stored = "{}"
		}
		members, baselines, storedMembers := splitItems(encoded), newItemFinder(baseline), newItemFinder(stored)
		for index, member := range members {
			baselineText, storedText := baselines.findText(member.name), storedMembers.findText(member.name)
			if storedText == "" && baselineText == zeroTimeText && member.text == zeroTimeText {
				members[index].text = ""
			} else {
				members[index].text = omitUnsetTimes(member.text, baselineText, storedText)
			}
		}
		return joinItems(members, encoded)
	case isArray(encoded) && isArray(baseline) && isArray(stored):
		elements, baselines, storedElements := splitItems(encoded), splitItems(baseline), splitItems(stored)
		for index := range min(len(elements), len(baselines), len(storedElements)) {
			elements[index].text = omitUnsetTimes(elements[index].text, baselines[index].text, storedElements[index].text)
		}
		return joinItems(elements, encoded)
	}
	return encoded
}
