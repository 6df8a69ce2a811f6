package importer

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// row collects the fields of one row.
type row struct {
	bulk.Object
	schema              *schema
	firstLine, lastLine int
	keyParts            []string // the arguments of the key template
	data                []byte   // the data fields, as the members of a JSON object, each after a comma
	dataCount           int
	lastDataName        string // encoded
	value               valueMember
	hasBase64           bool
}

// valueMember is the field named value. It is the object's value if the row has no data field.
type valueMember struct {
	encodedName string // empty if the row has no such field
	text        string
	encoded     string // the JSON form, if it is not that of the string text
	dataOffset  int    // where the field belongs in row.data
}

// valueUsage records whether the first row with a field named value had data fields too.
type valueUsage struct {
	lineNumber int
	isMember   bool
}

func (r *row) addData(encodedName, encodedValue string) {
	r.data = append(append(append(append(r.data, ','), encodedName...), ':'), encodedValue...)
	r.dataCount, r.lastDataName = r.dataCount+1, encodedName
}

func (r *row) setNull(f field) {
	if f.kind == dataField {
		r.addData(f.encodedName, "null")
	} else if f.kind == valueField && r.value.encodedName == "" {
		r.value = valueMember{f.encodedName, "", "null", len(r.data)}
	}
}

// isIdentifier reports whether f names an object or a group.
func (f *field) isIdentifier() bool {
	return f.kind == keyField || f.kind == keyPartField || f.kind == refField || f.kind == groupField
}

// setUnquotedField refuses a reference such as 7.0, which pandas writes for 7 in a column with missing values.
// It also refuses a key, reference or group such as 1e+05, which R writes for 100000.
func (r *row) setUnquotedField(f field, text string) error {
	hasFraction := f.kind == refField && strings.HasSuffix(text, ".0") && zeroFraction.MatchString(text)
	hasExponent := f.isIdentifier() && strings.Contains(text, "+") && positiveExponent.MatchString(text)
	if f.convert == nil && (hasFraction || hasExponent) {
		name := f.name
		if f.kind == refField && f.flag == "" {
			name = "ref:" + name
		}
		return fmt.Errorf("the key, reference or group %s may be an integer; pass --type %s=integer if so, or else --type %[2]s=string", text, name)
	}
	return r.setField(f, text)
}

// setField sets a field from its text.
func (r *row) setField(f field, text string) (err error) {
	converted, isString := text, true
	if f.convert != nil && f.kind != ignoredField {
		converted, isString, err = f.convert(text)
	}
	switch {
	case err != nil:
	case f.kind != dataField:
		err = r.setObjectField(f, converted)
	case isString:
		r.addData(f.encodedName, encodeString(converted))
	default:
		r.addData(f.encodedName, cmp.Or(converted, "null"))
	}
	if err != nil {
		return fmt.Errorf("field %q is %.40q: %w", f.name, text, err)
	}
	return nil
}

// setObjectField sets a field other than a data field.
func (r *row) setObjectField(f field, text string) (err error) {
	switch trimmed := strings.TrimSpace(text); {
	case f.kind == keyField && r.Key != "", f.kind == valueField && r.value.encodedName != "", f.kind == base64Field && r.hasBase64:
		return errors.New("the row has this field twice")
	case f.kind == valueField:
		r.value = valueMember{f.encodedName, text, "", len(r.data)}
	case f.kind == counterField:
		return r.setCounter(f.name, trimmed)
	case f.kind == keyField:
		r.Key = text
	case f.kind == keyPartField && text != "":
		r.keyParts = append(r.keyParts, text)
	case f.kind == refField && text != "":
		r.Refs = append(r.Refs, txn.Ref{Label: f.name, Key: f.argument + text})
	case trimmed == "":
	case f.kind == groupField:
		r.Group = f.argument + text
	case f.kind == deleteField && f.argument != "":
		r.IsDeleted = strings.EqualFold(trimmed, f.argument)
	case f.kind == deleteField:
		r.IsDeleted, err = parseBoolean(trimmed)
	case f.kind == refsField, f.kind == countersField:
		value, err := parseJSON(trimmed)
		if err != nil {
			return err
		}
		return r.setJSONField(f, value)
	case f.kind == base64Field:
		r.hasBase64 = true
		r.Value, err = base64.RawStdEncoding.DecodeString(strings.TrimRight(trimmed, "="))
	}
	return err
}

func (r *row) setCounter(name, text string) error {
	if r.ReplacesCounters = true; text == "" {
		return nil
	}
	value, err := parseInteger(text)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(r.Counters, func(counter *wire.SnapshotCounter) bool { return counter.Name == name }) {
		return fmt.Errorf("the row has counter %q twice", name)
	}
	r.Counters = append(r.Counters, &wire.SnapshotCounter{Name: name, Value: value})
	return nil
}

// encodeString returns text as a JSON string.
func encodeString(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character == '"' || character == '\\' }) {
		return `"` + text + `"`
	}
	var buffer strings.Builder
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(text) // a string always encodes
	return strings.TrimSpace(buffer.String())
}

// completeRow builds the key and the value of parsed from its fields.
func (r *reader) completeRow(parsed *row) error {
	switch {
	case len(parsed.keyParts) < len(r.template.fieldNames):
		return fmt.Errorf("one of the fields %q of --key-template is missing or empty", r.template.fieldNames)
	case len(parsed.keyParts) > 0:
		parsed.Key = r.template.buildKey(parsed.keyParts)
	case parsed.Key == "":
		return fmt.Errorf("the key field %q is missing or empty; --key-field names another", r.keyName)
	}
	if parsed.Key = r.options.KeyPrefix + parsed.Key; parsed.IsDeleted {
		parsed.Object = bulk.Object{Key: parsed.Key, IsDeleted: true}
	} else if r.hasOnlyExistsField(parsed) {
		return errExistsField
	} else if err := r.buildValue(parsed); err != nil {
		return err
	}
	return parsed.checkLimits()
}

// hasOnlyGroupBesideValue reports whether parsed has a whole value, and no data field other than the group's.
func (r *reader) hasOnlyGroupBesideValue(parsed *row) bool {
	return r.group != nil && parsed.dataCount == 1 && (parsed.hasBase64 || parsed.value.encodedName != "") &&
		normalizeName(gjson.Parse(parsed.lastDataName).Str) == normalizeName(r.group.name)
}

func (r *reader) buildValue(parsed *row) error {
	if r.hasOnlyGroupBesideValue(parsed) {
		parsed.data = nil
	}
	value, hasData := parsed.value, parsed.data != nil
	if parsed.hasBase64 {
		if hasData || value.text != "" {
			return errors.New("the row has value_base64 and also a value or other fields, which would be lost; --ignore-field skips a field")
		}
		return nil
	}
	if value.encodedName != "" {
		switch r.valueUsage = cmp.Or(r.valueUsage, valueUsage{parsed.firstLine, hasData}); {
		case hasData != r.valueUsage.isMember:
			return fmt.Errorf("only one of this row and line %d has fields beside value, which would be lost if value is the whole value; "+
				"--type value=TYPE makes it a member in every row, and --ignore-field skips a field", r.valueUsage.lineNumber)
		case hasData:
			r.reportOnce(parsed.firstLine, "value has other fields beside it, so together they form the object's value, as JSON")
			member := "," + value.encodedName + ":" + cmp.Or(value.encoded, encodeString(value.text))
			parsed.data = slices.Insert(parsed.data, value.dataOffset, []byte(member)...)
		default:
			parsed.Value = []byte(value.text)
		}
	}
	if hasData {
		parsed.data[0] = '{'
		parsed.data = append(parsed.data, '}')
		parsed.Value = parsed.data
	}
	return nil
}

func (r *row) checkLimits() error {
	if r.Group != "" {
		if err := txn.CheckGroup(r.Key, r.Group); err != nil {
			return err
		}
	}
	counterNames := make([]string, len(r.Counters))
	for i, counter := range r.Counters {
		counterNames[i] = counter.Name
	}
	return txn.CheckObject(r.Key, r.Value, r.Refs, counterNames)
}
