package index

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

type fieldKind uint8

const (
	scalarField    fieldKind = iota // "a.b"
	timeField                       // "a.b:time"
	referenceField                  // "label:ref", or "*:ref"
)

const anyLabel = "*"

// field is a value of an object: a member of its JSON value, or the targets of its references.
type field struct {
	text  string
	kind  fieldKind
	path  []string
	label string
}

func parseField(text string) (field, error) {
	if len(text) > maxExpressionBytes || !utf8.ValidString(text) {
		return field{}, fmt.Errorf("field %.100q is not valid UTF-8 of at most %d bytes", text, maxExpressionBytes)
	}
	if label, isReference := strings.CutSuffix(text, ":ref"); isReference {
		return field{text: text, kind: referenceField, label: label}, nil
	}
	path, isTime := strings.CutSuffix(text, ":time")
	parsed := field{text: text, path: strings.Split(path, ".")}
	if isTime {
		parsed.kind = timeField
	}
	if slices.Contains(parsed.path, "") || strings.Contains(path, ":") || path != strings.TrimSpace(path) {
		return field{}, fmt.Errorf("field %q is invalid: expected PATH, PATH:time, LABEL:ref or *:ref, where PATH is member names joined by dots", text)
	}
	return parsed, nil
}

func (f *field) selectsLabel(label string) bool {
	return f.kind == referenceField && (f.label == anyLabel || f.label == label)
}

// encodeValue returns false if value does not fit the field.
func (f *field) encodeValue(value gjson.Result) (encoded string, ok bool) {
	switch {
	case f.kind == scalarField || value.Type == gjson.Null:
		return encodeScalar(value)
	case value.Type != gjson.String:
		return "", false
	case f.kind == timeField:
		return encodeTime(value.Str)
	}
	return encodeScalar(value)
}

// encodeLiteral encodes the JSON text of a value in a query or a condition.
func (f *field) encodeLiteral(literal string) (string, error) {
	if encoded, ok := f.encodeValue(gjson.Parse(literal)); ok && json.Valid([]byte(literal)) {
		return encoded, nil
	}
	expected := [...]string{
		scalarField: "a string, a number, a boolean", timeField: "an RFC 3339 time, a date", referenceField: "a key",
	}[f.kind]
	return "", fmt.Errorf("value %.100q does not fit field %q: expected %s or null", literal, f.text, expected)
}

// QuoteLiteral returns text if it is JSON, and otherwise the JSON string that has text.
func QuoteLiteral(text string) string {
	if json.Valid([]byte(text)) {
		return text
	}
	return string(gjson.AppendJSONString(nil, text))
}

// document is an object whose fields are being read.
type document struct {
	content  []byte // an encoded wire.Content
	root     gjson.Result
	isParsed bool
}

// findValue returns the value in an encoded wire.Content.
func findValue(content []byte) (value string) {
	const valueField = 1
	wire.VisitFields(content, func(number protowire.Number, data []byte) {
		if number == valueField {
			value = wire.ViewString(data)
		}
	})
	return value
}

// readMember returns the encoded value of f, which is null if it is missing or does not fit.
func (d *document) readMember(f *field) string {
	if !d.isParsed {
		d.isParsed = true
		// Unlike gjson.Valid, json.Valid limits the depth of nesting.
		if value := findValue(d.content); json.Valid([]byte(value)) {
			d.root = gjson.Parse(value)
		}
	}
	current := d.root
	for _, name := range f.path {
		if !current.IsObject() {
			return encodedNull
		}
		var member gjson.Result
		current.ForEach(func(key, value gjson.Result) bool {
			if key.Str == name { // the last duplicate counts, as in the clients' decoders
				member = value
			}
			return true
		})
		current = member
	}
	if encoded, ok := f.encodeValue(current); ok {
		return encoded
	}
	return encodedNull
}

// listTargets returns the keys that the references of f lead to.
func (d *document) listTargets(f *field) (targets []string) {
	for label, key := range wire.AllRefs(d.content) {
		if f.selectsLabel(label) {
			targets = append(targets, key)
		}
	}
	return targets
}

// condition compares a field with a constant.
type condition struct {
	field    field
	operator string
	operand  string // encoded
}

var conditionPattern = regexp.MustCompile(`(?s)^\s*([^=!<>]*?)\s*(==|!=|<=|>=|=|<|>)\s*([^=<>\s].*?)\s*$`)

func parseCondition(text string) (parsed condition, err error) {
	if len(text) > maxExpressionBytes || !utf8.ValidString(text) {
		return condition{}, fmt.Errorf("condition %.100q is not valid UTF-8 of at most %d bytes", text, maxExpressionBytes)
	}
	match := conditionPattern.FindStringSubmatch(text)
	if match == nil {
		return condition{}, fmt.Errorf("condition %q is invalid: expected a field, one of = != < <= > >=, and a value", text)
	}
	parsed.operator = match[2]
	if parsed.field, err = parseField(match[1]); err == nil {
		parsed.operand, err = parsed.field.encodeLiteral(QuoteLiteral(match[3]))
	}
	if err != nil {
		return condition{}, fmt.Errorf("condition %q: %w", text, err)
	}
	return parsed, nil
}

// isMetBy is true of a reference field if any target matches. "!=" is always the negation of "=".
func (c *condition) isMetBy(d *document) bool {
	var isMatch bool
	if c.field.kind != referenceField {
		isMatch = c.matchesValue(d.readMember(&c.field))
	} else if targets := d.listTargets(&c.field); len(targets) == 0 {
		isMatch = c.matchesValue(encodedNull)
	} else {
		isMatch = slices.ContainsFunc(targets, func(key string) bool { return c.matchesValue(encodeString(key, orderedStringBytes)) })
	}
	return isMatch != (c.operator == "!=")
}

// matchesValue orders only values of one JSON type.
func (c *condition) matchesValue(value string) bool {
	isNumber := func(encoded string) bool { return negativeTag <= encoded[0] && encoded[0] <= positiveTag }
	switch {
	case value == c.operand:
		return strings.HasSuffix(c.operator, "=")
	case value[0] != c.operand[0] && (!isNumber(value) || !isNumber(c.operand)):
		return false
	case value < c.operand:
		return c.operator[0] == '<'
	}
	return c.operator[0] == '>'
}
