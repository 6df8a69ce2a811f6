package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/txn"
)

// maxBracketCount bounds the recursion of gjson.Valid. encoding/json checks a line with more.
const maxBracketCount = 10_000

func (r *reader) readJSONLines(input io.Reader) error {
	lines := bufio.NewReaderSize(input, maxRowBytes)
	for number := 1; ; number++ {
		line, err := lines.ReadSlice('\n')
		var rowErr error
		for errors.Is(err, bufio.ErrBufferFull) {
			rowErr = fmt.Errorf("the line is longer than %d bytes", maxRowBytes)
			_, err = lines.ReadSlice('\n')
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("line %d: %w", number, err)
		}
		// Concatenated files leave a byte order mark at the start of a line.
		if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff"))); len(line) > 0 || rowErr != nil {
			var parsed row
			if rowErr == nil {
				rowErr = r.parseLine(line, &parsed)
			}
			if err := r.emitRow(number, number, &parsed, rowErr); err != nil {
				return err
			}
		}
		if err != nil {
			return nil
		}
	}
}

// parseJSON uses gjson, which is several times faster than encoding/json and keeps the order of
// members and the spelling of numbers, but does not describe errors.
func parseJSON(encoded []byte) (gjson.Result, error) {
	if bytes.Count(encoded, []byte("["))+bytes.Count(encoded, []byte("{")) > maxBracketCount || !gjson.ValidBytes(encoded) {
		if err := json.Unmarshal(encoded, new(json.RawMessage)); err != nil {
			return gjson.Result{}, fmt.Errorf("invalid JSON: %w", err)
		}
	}
	return gjson.ParseBytes(encoded), nil
}

// visitMembers calls visit for each member of an object or element of an array, until the first error.
func visitMembers(value gjson.Result, visit func(name, value gjson.Result) error) (err error) {
	value.ForEach(func(name, member gjson.Result) bool {
		err = visit(name, member)
		return err == nil
	})
	return err
}

func (s *schema) parseLine(line []byte, parsed *row) error {
	if !utf8.Valid(line) {
		return errNotUTF8
	}
	object, err := parseJSON(line)
	if err != nil || !object.IsObject() {
		return cmp.Or(err, fmt.Errorf("%#.40q is not a JSON object", line))
	}
	return visitMembers(object, func(name, value gjson.Result) error {
		f := s.findField(name.Str)
		if f.kind == dataField {
			parsed.addData(name.Raw, value.Raw)
			return nil
		}
		return parsed.setJSONField(f, value)
	})
}

// setJSONField takes the text of a string, and any other value as it was written. null is absent.
func (r *row) setJSONField(f field, value gjson.Result) error {
	switch {
	case value.Type == gjson.Null:
		return nil
	case f.kind == refsField:
		return r.addRefs(value)
	case f.kind == countersField:
		return r.setCounters(value)
	case f.kind == refField && value.IsArray():
		return visitMembers(value, func(_, key gjson.Result) error { return r.setJSONField(f, key) })
	case value.Type == gjson.String:
		return r.setField(f, value.Str)
	case value.Type != gjson.Number && f.kind != valueField:
		return fmt.Errorf("a key, reference, counter or value_base64 is %#.40q, expected a string or a number", value.Raw)
	}
	return r.setField(f, value.Raw)
}

func (r *row) setCounters(counters gjson.Result) error {
	if !counters.IsObject() {
		return fmt.Errorf(`counters is %#.60q, expected {"NAME": INTEGER, ...}`, counters.Raw)
	}
	r.ReplacesCounters = true
	return visitMembers(counters, func(name, value gjson.Result) error {
		return r.setJSONField(field{kind: counterField, name: name.Str}, value)
	})
}

func (r *row) addRefs(refs gjson.Result) error {
	malformed := func() error {
		return fmt.Errorf(`refs is %#.60q, expected [{"label": LABEL, "key": KEY}, ...] or {LABEL: KEY, ...}`, refs.Raw)
	}
	switch {
	case refs.IsObject():
		return visitMembers(refs, func(label, keys gjson.Result) error {
			return r.setJSONField(field{kind: refField, name: label.Str}, keys)
		})
	case !refs.IsArray():
		return malformed()
	}
	return visitMembers(refs, func(_, ref gjson.Result) error {
		label, key := ref.Get("label"), ref.Get("key")
		if key.Type != gjson.String || label.Type != gjson.String && label.Type != gjson.Null {
			return malformed()
		}
		r.Refs = append(r.Refs, txn.Ref{Label: label.Str, Key: key.Str})
		return nil
	})
}
