package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"
)

// member is a member of a JSON object, with its value as it was written.
type member struct {
	name    string
	encoded []byte
}

// splitMembers returns the members of an object, in order of their names.
func splitMembers(encoded []byte) ([]member, error) {
	var values map[string]json.RawMessage
	err := json.Unmarshal(encoded, &values)
	if _, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); isTypeError {
		return nil, fmt.Errorf("%#.40q is not a JSON object", encoded)
	} else if err != nil {
		return nil, fmt.Errorf("invalid JSON: %w", err)
	}
	members := make([]member, 0, len(values))
	for name, value := range values {
		members = append(members, member{name, value})
	}
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.name, b.name) })
	return members, nil
}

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

func (s *schema) parseLine(line []byte, parsed *row) error {
	if !utf8.Valid(line) {
		return errNotUTF8
	}
	members, err := splitMembers(line)
	for _, m := range members {
		err = cmp.Or(err, parsed.setJSONField(s.findField(m.name), m))
	}
	return err
}

// setJSONField takes the text of a string, and any other value as it was written. null is absent.
func (r *row) setJSONField(f field, m member) error {
	switch first := m.encoded[0]; {
	case f.kind == dataField:
		r.addData(encodeString(m.name), m.encoded)
		return nil
	case first == 'n':
		return nil
	case first == '"':
		text := string(m.encoded[1 : len(m.encoded)-1])
		if bytes.IndexByte(m.encoded, '\\') >= 0 {
			if err := json.Unmarshal(m.encoded, &text); err != nil {
				return err
			}
		}
		return r.setField(f, text)
	case first == '[' && f.kind == refField:
		var keys []json.RawMessage
		err := json.Unmarshal(m.encoded, &keys)
		for _, key := range keys {
			err = cmp.Or(err, r.setJSONField(f, member{m.name, key}))
		}
		return err
	case (f.kind == keyField || f.kind == refField || f.kind == base64Field) && first != '-' && (first < '0' || first > '9'):
		return fmt.Errorf("field %q is %#.40q, expected a string or a number", m.name, m.encoded)
	}
	return r.setField(f, string(m.encoded))
}
