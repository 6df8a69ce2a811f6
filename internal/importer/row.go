package importer

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/bulk"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

var errNotUTF8 = errors.New("the text is not UTF-8; name its encoding, as in --encoding windows-1252")

// row collects the fields of one row.
type row struct {
	bulk.Object
	hasValue bool
	data     []byte // the data fields, as the members of a JSON object
}

func (r *row) addData(encodedName, encodedValue string) {
	separator := byte(',')
	if r.data == nil {
		separator = '{'
	}
	r.data = append(append(append(append(r.data, separator), encodedName...), ':'), encodedValue...)
}

// setField sets a field other than a data field from its text.
func (r *row) setField(f field, text string) error {
	switch trimmed := strings.TrimSpace(text); {
	case f.kind == valueField:
		return r.setValue([]byte(text))
	case f.kind == counterField:
		return r.setCounter(f.name, trimmed)
	case f.kind == keyField:
		r.Key = text
	case trimmed == "":
	case f.kind == refField:
		r.Refs = append(r.Refs, txn.Ref{Label: f.name, Key: f.keyPrefix + text})
	case f.kind == refsField, f.kind == countersField:
		value, err := parseJSON([]byte(trimmed))
		if err != nil {
			return fmt.Errorf("refs or counters: %w", err)
		}
		return r.setJSONField(f, value)
	default:
		value, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(trimmed, "="))
		if err != nil {
			return fmt.Errorf("value_base64: %w", err)
		}
		return r.setValue(value)
	}
	return nil
}

func (r *row) setValue(value []byte) error {
	if len(value) > 0 && len(r.Value) > 0 {
		return errors.New("the row has two values; expected only one of value and value_base64")
	}
	if r.hasValue = true; len(value) > 0 {
		r.Value = value
	}
	return nil
}

// setCounter accepts 12 and 12.0, but not 1.000 or 1,000, whose meaning depends on the locale.
func (r *row) setCounter(name, text string) error {
	if r.ReplacesCounters = true; text == "" {
		return nil
	}
	digits := text
	if separator := strings.LastIndexAny(text, ".,"); separator > 0 && (text[separator+1:] == "0" || text[separator+1:] == "00") {
		digits = text[:separator]
	}
	value, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return fmt.Errorf("counter %q is %.40q, expected a 64-bit integer without separators or units", name, text)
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

func (s *schema) buildObject(r *row) (bulk.Object, error) {
	switch {
	case r.Key == "":
		return bulk.Object{}, fmt.Errorf("the key field %q is missing or empty; --key-field names another", s.keyName)
	case r.data != nil && r.hasValue:
		return bulk.Object{}, fmt.Errorf("the row has a value and also the fields %#.60q, which would be lost; rename or remove one of them", append(r.data, '}'))
	case r.data != nil:
		r.Value = append(r.data, '}')
	}
	r.Key = s.keyPrefix + r.Key
	counterNames := make([]string, len(r.Counters))
	for i, counter := range r.Counters {
		counterNames[i] = counter.Name
	}
	return r.Object, txn.CheckObject(r.Key, r.Value, r.Refs, counterNames)
}
