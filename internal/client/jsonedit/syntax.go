package jsonedit

import (
	"runtime"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wtf8"
	"github.com/dalmoor-freight/qgraph/internal/client/fastjson"
)

// Every text in this package is a valid JSON value without surrounding white space, or "" for an absent one.

// item is a member of an object, or an element of an array, whose names are empty.
type item struct {
	quotedName, name string
	text             string
}

func isObject(text string) bool    { return strings.HasPrefix(text, "{") }
func isArray(text string) bool     { return strings.HasPrefix(text, "[") }
func isContainer(text string) bool { return isObject(text) || isArray(text) }

// describeValue returns text for an error message. A deployed function may return the error to a caller that lacks the
// right to read the value, so there it is left out.
func describeValue(text string) string {
	if runtime.GOOS == "wasip1" {
		return "(hidden)"
	}
	return text
}

// splitItems returns the items of an object or an array.
func splitItems(text string) []item {
	items := make([]item, 0, 4)
	fastjson.VisitItems(text, func(quotedName, value string) {
		items = append(items, item{quotedName, wtf8.Unquote(quotedName), value})
	})
	return items
}

// joinItems returns a container of the same kind as like. It leaves out the items without a text.
func joinItems(items []item, like string) string {
	var text strings.Builder
	text.Grow(len(like) + len(like)/4)
	text.WriteByte(like[0])
	for _, each := range items {
		if each.text == "" {
			continue
		}
		if text.Len() > 1 {
			text.WriteByte(',')
		}
		if each.quotedName != "" {
			text.WriteString(each.quotedName)
			text.WriteByte(':')
		}
		text.WriteString(each.text)
	}
	text.WriteByte(like[len(like)-1])
	return text.String()
}

// itemFinder finds members by name, in constant time on average.
type itemFinder struct {
	items       []item
	indexByName map[string]int // nil for few items
}

func newItemFinder(text string) itemFinder {
	const maxScannedCount = 16
	finder := itemFinder{items: splitItems(text)}
	if len(finder.items) > maxScannedCount {
		finder.indexByName = make(map[string]int, len(finder.items))
		for index := len(finder.items) - 1; index >= 0; index-- {
			finder.indexByName[finder.items[index].name] = index
		}
	}
	return finder
}

// findIndex returns the index of the first member with name, or -1.
func (f itemFinder) findIndex(name string) int {
	if f.indexByName != nil {
		if index, found := f.indexByName[name]; found {
			return index
		}
		return -1
	}
	for index := range f.items {
		if f.items[index].name == name {
			return index
		}
	}
	return -1
}

// findText returns the text of the first member with name, or "".
func (f itemFinder) findText(name string) string {
	if index := f.findIndex(name); index >= 0 {
		return f.items[index].text
	}
	return ""
}

// takeText is findText, and also removes that member.
func (f itemFinder) takeText(name string) (text string) {
	if index := f.findIndex(name); index >= 0 {
		text, f.items[index].text = f.items[index].text, ""
	}
	return text
}

// isSameScalar reports whether two texts spell one number, one string, or one time with one offset.
func isSameScalar(first, second string) bool {
	if isNumber(first) && isNumber(second) {
		return normalizeNumber(first) == normalizeNumber(second)
	}
	if !strings.HasPrefix(first, `"`) || !strings.HasPrefix(second, `"`) {
		return first == second
	}
	first, second = wtf8.Unquote(first), wtf8.Unquote(second)
	return first == second || normalizeTime(first) == normalizeTime(second)
}

// normalizeTime returns text as Go formats it, if it is an RFC 3339 time that a time.Time holds exactly, and otherwise text.
func normalizeTime(text string) string {
	const maxFractionDigits = 9
	_, fraction, _ := strings.Cut(text, ".")
	digitCount := len(fraction) - len(strings.TrimLeft(fraction, "0123456789"))
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil || digitCount > maxFractionDigits {
		return text
	}
	return parsed.Format(time.RFC3339Nano)
}

// restoreSpelling returns encoded, with the order of members and the spelling of scalars that stored has at the same
// paths. baseline is the encoding of stored after decoding. The result has the same value as encoded, so it does not
// matter whether a path still leads to the same Go value.
func restoreSpelling(encoded, baseline, stored string) string {
	switch {
	case stored == baseline || encoded == "":
	case isObject(encoded) && isObject(baseline) && isObject(stored):
		members, baselines, ordered := newItemFinder(encoded), newItemFinder(baseline), splitItems(stored)
		for index, each := range ordered {
			ordered[index].text = restoreSpelling(members.takeText(each.name), baselines.findText(each.name), each.text)
		}
		return joinItems(append(ordered, members.items...), encoded)
	case isArray(encoded) && isArray(baseline) && isArray(stored):
		elements, baselines, storedElements := splitItems(encoded), splitItems(baseline), splitItems(stored)
		for index := range min(len(elements), len(baselines), len(storedElements)) {
			elements[index].text = restoreSpelling(elements[index].text, baselines[index].text, storedElements[index].text)
		}
		return joinItems(elements, encoded)
	case encoded == baseline && isSameScalar(stored, baseline):
		return stored
	}
	return encoded
}
