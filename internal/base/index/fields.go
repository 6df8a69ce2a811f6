package index

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/base/jsontext"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ErrUnfitValue refuses an object with a value that an index can neither encode nor take as null.
var ErrUnfitValue = errors.New("a value does not fit its field")

type fieldKind uint8

const (
	scalarField    fieldKind = iota // "a.b" or "a.b:nocase"
	timeField                       // "a.b:time" or "a.b:utctime"
	referenceField                  // "label:ref", or "*:ref"
)

// field is a value of an object: a member of its JSON value, or the targets of its references.
type field struct {
	text     string
	kind     fieldKind
	isStrict bool // its index has strictEncoding
	path     []string
	// arrayDepth is the number of names in path up to "[]", after which each element has a value. It is 0 without "[]".
	arrayDepth      int
	ignoresCase     bool
	swapsCherokee   bool // ignoresCase, below foldedCherokeeEncoding
	assumesUTC      bool // for a time without a zone
	label           string
	selectsAnyLabel bool
}

// isRepeated reports whether an object may have several values of f.
func (f *field) isRepeated() bool { return f.kind == referenceField || f.arrayDepth > 0 }

func (f *field) selectsLabel(label string) bool {
	return f.kind == referenceField && (f.selectsAnyLabel || f.label == label)
}

// encodeValue fails if value does not fit the field.
func (f *field) encodeValue(value gjson.Result) (string, error) {
	switch {
	case value.Type == gjson.Null:
		return encodedNull, nil
	case f.kind == timeField:
		return f.encodeTime(value.Str)
	case f.kind == referenceField && value.Type != gjson.String:
		return "", errors.New("expected a key or null")
	case f.isStrict && strings.ContainsRune(value.Str, utf8.RuneError) && jsontext.FindLoneSurrogate(value.Raw) != "":
		return "", errInvalidUnicode
	case f.ignoresCase && value.Type == gjson.String && utf8.ValidString(value.Str):
		value.Str = f.foldCase(value.Str)
	}
	return encodeScalar(value)
}

// takesAsNull reports whether value, which does not fit f, counts as null. Otherwise its object is refused. A value
// without a nonzero digit, such as "", "unknown" or 0, cannot state a time.
func (f *field) takesAsNull(value gjson.Result) bool {
	if f.isStrict && f.kind == timeField {
		return !strings.ContainsAny(value.Raw, "123456789")
	}
	return !f.isStrict || value.Type == gjson.JSON
}

// encodeLiteral encodes the JSON text of a value in a query or a condition.
func (f *field) encodeLiteral(literal string) (string, error) {
	encoded, err := f.encodeValue(gjson.Parse(literal))
	if !json.Valid([]byte(literal)) {
		err = errors.New("expected JSON")
	}
	if err != nil {
		return "", fmt.Errorf("value %.100q does not fit field %q: %w", literal, f.text, err)
	}
	return encoded, nil
}

// document is an object whose fields are being read.
type document struct {
	content          []byte // an encoded wire.Content
	root             gjson.Result
	isParsed         bool
	hasByteOrderMark bool
}

// parseValue reports whether f can read the object's value as JSON.
func (d *document) parseValue(f *field) (isJSON bool) {
	if !d.isParsed {
		var value string
		value, d.hasByteOrderMark = strings.CutPrefix(wire.FindValue(d.content), "\ufeff")
		// Unlike gjson.Valid, json.Valid limits the depth of nesting.
		if json.Valid([]byte(value)) {
			d.root = gjson.Parse(value)
		}
		d.isParsed = true
	}
	return d.root.Exists() && (!d.hasByteOrderMark || f.isStrict)
}

// followPath returns a value with the type gjson.Null if the member is missing.
func followPath(member gjson.Result, path []string) gjson.Result {
	for _, name := range path {
		parent := member
		member = gjson.Result{}
		if !parent.IsObject() {
			break
		}
		parent.ForEach(func(key, value gjson.Result) bool {
			if key.Str == name { // the last duplicate counts, as in the clients' decoders
				member = value
			}
			return true
		})
	}
	return member
}

// visitMembers calls visit with each value of f, which is no reference. A missing member and an empty array have the one
// value null. Any other value where an array is expected counts as its only element.
func (d *document) visitMembers(f *field, visit func(gjson.Result)) {
	var member gjson.Result
	if d.parseValue(f) {
		member = followPath(d.root, f.path[:f.arrayDepth])
	}
	if f.arrayDepth == 0 || !member.IsArray() {
		visit(followPath(member, f.path[f.arrayDepth:]))
		return
	}
	isEmpty := true
	member.ForEach(func(_, element gjson.Result) bool {
		isEmpty = false
		visit(followPath(element, f.path[f.arrayDepth:]))
		return true
	})
	if isEmpty {
		visit(gjson.Result{})
	}
}

// encodeMember fails if member neither fits f nor counts as null. The error omits the value, because a failed build stores it.
func (f *field) encodeMember(member gjson.Result) (string, error) {
	encoded, err := f.encodeValue(member)
	switch {
	case err == nil:
		return encoded, nil
	case f.takesAsNull(member):
		return encodedNull, nil
	}
	return encodedNull, fmt.Errorf("field %q: %w", f.text, err)
}

// describeUnfitMember returns why f is null although the object has a value for it, or "". comparesContainers excuses an
// array and an object.
func (d *document) describeUnfitMember(f *field, comparesContainers bool) (description string) {
	if f.kind == referenceField {
		return ""
	}
	if !d.parseValue(f) && wire.FindValue(d.content) != "" {
		return "its value is not JSON"
	}
	d.visitMembers(f, func(member gjson.Result) {
		if _, err := f.encodeValue(member); err != nil && description == "" && (!comparesContainers || member.Type != gjson.JSON) {
			description = fmt.Sprintf("field %q is %#.100q: %v", f.text, member.Raw, err)
		}
	})
	return description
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
	text        string
	field       field
	operator    string
	operandText string
	operand     string // encoded
}

// isMetBy is true of a repeated field if any value matches. "!=" is always the negation of "=".
func (c *condition) isMetBy(d *document) (_ bool, err error) {
	var isMatch bool
	if c.field.kind != referenceField {
		d.visitMembers(&c.field, func(member gjson.Result) {
			value, memberErr := c.field.encodeMember(member)
			isMatch = isMatch || c.matchesValue(value) && (member.Type != gjson.JSON || !c.comparesContainers())
			err = cmp.Or(err, memberErr)
		})
	} else if targets := d.listTargets(&c.field); len(targets) == 0 {
		isMatch = c.matchesValue(encodedNull)
	} else {
		isMatch = slices.ContainsFunc(targets, func(key string) bool { return c.matchesValue(encodeString(key, orderedStringBytes)) })
	}
	return isMatch != (c.operator == "!="), err
}

// comparesContainers reports whether an array or an object equals no operand of c, although a field takes it as null.
func (c *condition) comparesContainers() bool { return c.field.isStrict && c.field.kind == scalarField }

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
