package jsonedit

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/tidwall/gjson"
)

// The functions of this file take valid JSON without surrounding white space, or nil.

func isObject(text []byte) bool { return bytes.HasPrefix(text, []byte("{")) }
func isArray(text []byte) bool  { return bytes.HasPrefix(text, []byte("[")) }
func isScalar(text []byte) bool { return text != nil && !isObject(text) && !isArray(text) }
func isString(text []byte) bool { return bytes.HasPrefix(text, []byte(`"`)) }

// isEmptyValue reports whether text is the usual encoding of a value that omitempty omits.
func isEmptyValue(text string) bool {
	return slices.Contains([]string{"null", "false", "0", `""`, "[]", "{}"}, text)
}

type member struct {
	name       string
	quotedName string
	value      []byte
}

func (m member) encodeWithValue(value []byte) []byte {
	return slices.Concat([]byte(m.quotedName), []byte(":"), value)
}

type object struct {
	members []member
	// values holds the last value of each name.
	values map[string][]byte
}

// parseObject returns an object without members if text is not an object.
func parseObject(text []byte) object {
	if !isObject(text) {
		return object{}
	}
	parsed := object{values: map[string][]byte{}}
	gjson.ParseBytes(text).ForEach(func(name, value gjson.Result) bool {
		next := member{quotedName: name.Raw, value: []byte(value.Raw)}
		_ = json.Unmarshal([]byte(name.Raw), &next.name) // replaces invalid Unicode as the baseline does
		parsed.members, parsed.values[next.name] = append(parsed.members, next), next.value
		return true
	})
	return parsed
}

func parseArray(text []byte) (elements [][]byte) {
	for _, element := range gjson.ParseBytes(text).Array() {
		elements = append(elements, []byte(element.Raw))
	}
	return elements
}

func joinList(opening byte, items [][]byte, closing byte) []byte {
	return slices.Concat([]byte{opening}, bytes.Join(items, []byte(",")), []byte{closing})
}
