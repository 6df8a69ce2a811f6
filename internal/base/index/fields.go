package index

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/jsontext"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ErrUnfitValue refuses an object with a value that an index can neither encode nor take as null.
var ErrUnfitValue = errors.New("a value does not fit its field")

type fieldKind uint8

const (
	scalarField    fieldKind = iota // "a.b"
	timeField                       // "a.b:time" or "a.b:utctime"
	referenceField                  // "label:ref", or "*:ref"
)

// field is a value of an object: a member of its JSON value, or the targets of its references.
type field struct {
	text            string
	kind            fieldKind
	isStrict        bool // its index has strictEncoding
	path            []string
	assumesUTC      bool // for a time without a zone
	label           string
	selectsAnyLabel bool
}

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

// findMember returns the value of f, which has the type gjson.Null if it is missing. isJSON is false if f cannot read the
// object's value.
func (d *document) findMember(f *field) (member gjson.Result, isJSON bool) {
	if !d.isParsed {
		var value string
		value, d.hasByteOrderMark = strings.CutPrefix(findValue(d.content), "\ufeff")
		// Unlike gjson.Valid, json.Valid limits the depth of nesting.
		if json.Valid([]byte(value)) {
			d.root = gjson.Parse(value)
		}
		d.isParsed = true
	}
	if !d.root.Exists() || d.hasByteOrderMark && !f.isStrict {
		return gjson.Result{}, false
	}
	member = d.root
	for _, name := range f.path {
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
	return member, true
}

// readMember returns the encoded value of f. It fails if that neither fits nor counts as null.
func (d *document) readMember(f *field) (string, error) {
	member, _ := d.findMember(f)
	encoded, err := f.encodeValue(member)
	switch {
	case err == nil:
		return encoded, nil
	case f.takesAsNull(member):
		return encodedNull, nil
	}
	return encodedNull, fmt.Errorf("field %q is %#.100q: %w", f.text, member.Raw, err)
}

// describeUnfitMember returns why f is null although the object has a value for it, or "".
func (d *document) describeUnfitMember(f *field) string {
	if f.kind == referenceField {
		return ""
	}
	member, isJSON := d.findMember(f)
	if !isJSON && findValue(d.content) != "" {
		return "its value is not JSON"
	}
	if _, err := f.encodeValue(member); err != nil {
		return fmt.Sprintf("field %q is %#.100q: %v", f.text, member.Raw, err)
	}
	return ""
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

// isMetBy is true of a reference field if any target matches. "!=" is always the negation of "=".
func (c *condition) isMetBy(d *document) (_ bool, err error) {
	var isMatch bool
	if c.field.kind != referenceField {
		var value string
		value, err = d.readMember(&c.field)
		isMatch = c.matchesValue(value) && (value != encodedNull || !c.hasUnequalContainer(d))
	} else if targets := d.listTargets(&c.field); len(targets) == 0 {
		isMatch = c.matchesValue(encodedNull)
	} else {
		isMatch = slices.ContainsFunc(targets, func(key string) bool { return c.matchesValue(encodeString(key, orderedStringBytes)) })
	}
	return isMatch != (c.operator == "!="), err
}

// hasUnequalContainer reports whether c compares an array or an object. That equals no operand, although a field takes it as null.
func (c *condition) hasUnequalContainer(d *document) bool {
	if !c.field.isStrict || c.field.kind != scalarField {
		return false
	}
	member, _ := d.findMember(&c.field)
	return member.Type == gjson.JSON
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
