package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"
)

// readJSONStream reads an array of objects, or a sequence of indented ones, as pandas and mongoexport can write them.
// A syntax error ends the import, because no line end marks the next row.
func (r *reader) readJSONStream(input io.Reader, isArray bool) error {
	r.HandleNotice("the input is not JSON Lines, so line numbers count its objects")
	limited := &io.LimitedReader{R: input, N: maxRowBytes}
	decoder := json.NewDecoder(limited)
	if isArray {
		_, _ = decoder.Token() // the caller has seen the bracket
	}
	for number := 1; decoder.More(); number++ {
		var encoded json.RawMessage
		if err := decoder.Decode(&encoded); limited.N <= 0 && err != nil {
			return fmt.Errorf("object %d is longer than %d bytes", number, maxRowBytes)
		} else if err != nil {
			return fmt.Errorf("object %d is invalid JSON: %w", number, err)
		}
		limited.N = maxRowBytes
		parsed, err := row{schema: &r.schema, firstLine: number}, errNotUTF8
		if compact := new(bytes.Buffer); utf8.Valid(encoded) && json.Compact(compact, encoded) == nil {
			err = r.parseLine(compact.String(), &parsed)
		}
		if err := r.emitRow(&parsed, err); err != nil {
			return err
		}
	}
	if isArray {
		if _, err := decoder.Token(); err != nil {
			return fmt.Errorf("the JSON array has no end: %w", err)
		}
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.Join(fmt.Errorf("the JSON input continues after its end, at byte %d", decoder.InputOffset()), err)
	}
	return nil
}
