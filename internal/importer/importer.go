// Package importer reads objects from JSON Lines and CSV. docs/data.md describes the formats.
package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/dalmoor-freight/qgraph/internal/bulk"
)

const (
	// maxRowBytes allows for an object of the largest size whose every byte is escaped.
	maxRowBytes = 8 << 20
	// headBytes is the start of the input from which its format, header and line ends are determined.
	headBytes = 64 << 10
)

// Options says how rows become objects. A field is a CSV column or a member of a JSON object.
type Options struct {
	// Format is "jsonl" or "csv". Empty means JSON Lines if the input starts with "{", and otherwise CSV.
	Format string
	// Encoding names the character encoding of an input without a byte order mark. Empty means UTF-8.
	Encoding string
	// KeyField has the key. Empty means "key".
	KeyField string
	// KeyPrefix is put before each key.
	KeyPrefix string
	// RefFields have references, which get the field's name as their label. Each is FIELD, or
	// FIELD=PREFIX to put PREFIX before the referenced key.
	RefFields []string
	// CounterFields have the values of the counters with their names.
	CounterFields []string
}

// Handler receives the rows of an input, in order.
type Handler struct {
	// HandleObject ends the reading if it returns an error.
	HandleObject func(bulk.Object) error
	// HandleBadRow gets an error that names the line.
	HandleBadRow func(error)
	// HandleNotice gets a conclusion about the input that the user should see.
	HandleNotice func(string)
}

// Read passes every row of input to handler. It fails only if it cannot continue.
func Read(input io.Reader, options Options, handler Handler) error {
	var decoder transform.Transformer = transform.Nop // invalid UTF-8 must be reported, not replaced
	if options.Encoding != "" {
		encoding, err := htmlindex.Get(options.Encoding)
		if err != nil {
			return fmt.Errorf("encoding %q is unknown; expected a name such as windows-1252 or utf-16le", options.Encoding)
		}
		if encoding != unicode.UTF8 {
			decoder = encoding.NewDecoder()
		}
	}
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(decoder)), headBytes)
	head, err := text.Peek(headBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if bytes.IndexByte(head[:min(len(head), 16)], 0) >= 0 {
		return errors.New("the input is not UTF-8 text: decompress it, save a workbook as CSV, or name its --encoding")
	}
	head, lines := bytes.Clone(head), io.Reader(text)
	if bytes.ContainsRune(head, '\r') && !bytes.ContainsRune(head, '\n') {
		head, lines = bytes.ReplaceAll(head, []byte("\r"), []byte("\n")), carriageReturnReader{text}
	}
	return (&reader{Handler: handler, schema: newSchema(options)}).readRows(lines, head, options.Format)
}

type reader struct {
	Handler
	schema
}

func (r *reader) readRows(lines io.Reader, head []byte, format string) error {
	d, headerErr := r.findHeader(head)
	switch start := bytes.TrimSpace(head); {
	case format != "" && format != "csv" && format != "jsonl":
		return fmt.Errorf("format is %q, expected jsonl or csv", format)
	case len(start) == 0 && len(head) < headBytes:
		return nil
	case format != "csv" && (bytes.HasPrefix(start, []byte("[")) || bytes.HasPrefix(start, []byte("{\n")) || bytes.HasPrefix(start, []byte("{\r"))):
		return errors.New("the input is a JSON array or indented JSON, expected one object per line; convert it with `jq -c '.[]'` or `jq -c .`")
	case format == "jsonl", format == "" && (bytes.HasPrefix(start, []byte("{")) || headerErr != nil && bytes.Contains(head, []byte("\n{\""))):
		return r.readJSONLines(lines)
	case headerErr != nil:
		return headerErr
	default:
		return r.readCSV(lines, d)
	}
}

// emitRow passes on the object of a row on lines firstLine to lastLine, or its error.
func (r *reader) emitRow(firstLine, lastLine int, parsed *row, err error) error {
	var object bulk.Object
	if err == nil {
		if object, err = r.buildObject(parsed); err == nil {
			return r.HandleObject(object)
		}
	}
	position := fmt.Sprint("line ", firstLine)
	if lastLine > firstLine {
		position = fmt.Sprintf("lines %d-%d", firstLine, lastLine)
	}
	r.HandleBadRow(fmt.Errorf("%s: %w", position, err))
	return nil
}

// carriageReturnReader translates the line ends of classic Mac OS, which some spreadsheets still write.
type carriageReturnReader struct{ io.Reader }

func (r carriageReturnReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	for i, character := range buffer[:count] {
		if character == '\r' {
			buffer[i] = '\n'
		}
	}
	return count, err
}

type fieldKind uint8

const (
	dataField fieldKind = iota // a member of the JSON object that becomes the value
	keyField
	valueField
	base64Field
	refField
	refsField
	counterField
	countersField
)

// field is the meaning of a column or member.
type field struct {
	kind      fieldKind
	name      string // of the member, label or counter
	keyPrefix string // of a reference
}

// schema gives fields their meaning. Names match whatever their case and surrounding spaces.
type schema struct {
	keyName, keyPrefix string
	fields             map[string]field
	optionNames        []string // the fields that Options names, apart from the key
}

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

func newSchema(options Options) schema {
	s := schema{keyName: cmp.Or(options.KeyField, "key"), keyPrefix: options.KeyPrefix, fields: map[string]field{
		"value": {kind: valueField}, "value_base64": {kind: base64Field}, "refs": {kind: refsField}, "counters": {kind: countersField},
	}}
	for _, text := range options.RefFields {
		name, prefix, _ := strings.Cut(text, "=")
		s.fields[normalizeName(name)], s.optionNames = field{refField, name, prefix}, append(s.optionNames, name)
	}
	for _, name := range options.CounterFields {
		s.fields[normalizeName(name)], s.optionNames = field{kind: counterField, name: name}, append(s.optionNames, name)
	}
	s.fields[normalizeName(s.keyName)] = field{kind: keyField}
	return s
}

func (s *schema) findField(name string) field {
	if found, isKnown := s.fields[normalizeName(name)]; isKnown {
		return found
	}
	switch prefix, rest, hasPrefix := strings.Cut(name, ":"); {
	case hasPrefix && normalizeName(prefix) == "ref":
		return field{kind: refField, name: strings.TrimSpace(rest)}
	case hasPrefix && normalizeName(prefix) == "counter":
		return field{kind: counterField, name: strings.TrimSpace(rest)}
	}
	return field{name: name}
}
