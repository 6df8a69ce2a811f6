package importer

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

// maxTitleRowCount bounds the rows above the header.
const maxTitleRowCount = 20

type column struct {
	field
	header      string
	encodedName string
}

// dialect is what the header tells of a CSV input.
type dialect struct {
	headerLine int
	delimiter  rune
	isPadded   bool // a space follows each delimiter
}

func (d dialect) newReader(input io.Reader) *csv.Reader {
	records := csv.NewReader(input)
	records.Comma, records.TrimLeadingSpace, records.FieldsPerRecord, records.ReuseRecord = d.delimiter, d.isPadded, -1, true
	return records
}

// findHeader finds the first line with the key's column name, and the delimiter that makes it so.
func (s *schema) findHeader(head []byte) (dialect, error) {
	lineNumber := 0
	for line := range bytes.Lines(head) {
		if lineNumber++; lineNumber > maxTitleRowCount {
			break
		}
		for _, delimiter := range ",;\t|" {
			paddedCount := bytes.Count(line, []byte{byte(delimiter), ' '})
			d := dialect{lineNumber, delimiter, delimiter != '\t' && paddedCount > 0 && paddedCount == bytes.Count(line, []byte{byte(delimiter)})}
			cells, _ := d.newReader(bytes.NewReader(line)).Read() // a malformed line is not the header
			if slices.ContainsFunc(cells, func(cell string) bool { return s.findField(cell).kind == keyField }) {
				return d, nil
			}
		}
	}
	firstLine, _, _ := bytes.Cut(bytes.TrimSpace(head), []byte("\n"))
	return dialect{}, fmt.Errorf("the CSV input has no header with a column %q; name the key's column with --key-field. It starts with %.100q", s.keyName, firstLine)
}

func (s *schema) parseHeader(cells []string) (columns []column, err error) {
	hasColumn := func(name string) bool {
		return slices.ContainsFunc(columns, func(c column) bool { return normalizeName(c.header) == normalizeName(name) })
	}
	for _, cell := range cells {
		name := strings.TrimSpace(cell)
		f := s.findField(name)
		switch {
		case !utf8.ValidString(name):
			return nil, errNotUTF8
		case name != "" && f.kind != refField && hasColumn(name):
			return nil, fmt.Errorf("the header has the column %q twice", name)
		}
		columns = append(columns, column{f, name, encodeString(name)})
	}
	for _, name := range s.optionNames {
		if !hasColumn(name) {
			return nil, fmt.Errorf("the header has no column %q", name)
		}
	}
	return columns, nil
}

// rowLimiter keeps an unclosed quote from reading the rest of the input into memory.
type rowLimiter struct {
	io.Reader
	rowBytes int
}

func (l *rowLimiter) Read(buffer []byte) (int, error) {
	if l.rowBytes > maxRowBytes {
		return 0, fmt.Errorf("the row is longer than %d bytes; it may have an unclosed quote", maxRowBytes)
	}
	count, err := l.Reader.Read(buffer)
	l.rowBytes += count
	return count, err
}

func (r *reader) readCSV(input io.Reader, d dialect) error {
	limiter, headerLine := &rowLimiter{Reader: input}, d.headerLine
	if headerLine > 1 {
		r.HandleNotice(fmt.Sprintf("the header is on line %d; the lines above it are skipped", headerLine))
	}
	records := d.newReader(limiter)
	var columns []column
	for line := 0; ; limiter.rowBytes = 0 {
		cells, err := records.Read()
		parseErr, isMalformed := errors.AsType[*csv.ParseError](err)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case isMalformed && parseErr.Line < headerLine:
			continue
		case isMalformed && columns != nil:
			line = parseErr.Line
			_ = r.emitRow(parseErr.StartLine, line, nil, fmt.Errorf(`%w; put a cell with " in quotes, and double each " in it`, parseErr.Err)) // nil for a bad row
			continue
		case err != nil:
			return fmt.Errorf("after line %d: %w", line, err)
		}
		switch line, _ = records.FieldPos(0); {
		case line < headerLine, !slices.ContainsFunc(cells, hasText):
		case columns == nil:
			if columns, err = r.parseHeader(cells); err != nil {
				return fmt.Errorf("line %d: %w", line, err)
			}
		case slices.EqualFunc(cells, columns, isHeaderCell): // files were concatenated
		default:
			var parsed row
			if err := r.emitRow(line, line, &parsed, parseCells(cells, columns, &parsed)); err != nil {
				return err
			}
		}
	}
}

func hasText(cell string) bool { return strings.TrimSpace(cell) != "" }

func isHeaderCell(cell string, c column) bool {
	return strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff")) == c.header
}

func parseCells(cells []string, columns []column, parsed *row) (err error) {
	if slices.ContainsFunc(columns[min(len(cells), len(columns)):], func(c column) bool { return c.header != "" }) {
		return fmt.Errorf("the row has %d cells, but the header has %d", len(cells), len(columns))
	}
	for i, cell := range cells {
		switch {
		case !utf8.ValidString(cell):
			return errNotUTF8
		case i >= len(columns) || columns[i].header == "":
			if hasText(cell) {
				return fmt.Errorf("cell %d is %.40q, but its column has no name; a cell with the delimiter needs quotes", i+1, cell)
			}
		case columns[i].kind == dataField:
			parsed.addData(columns[i].encodedName, encodeString(cell))
		case columns[i].kind == valueField:
			err = cmp.Or(err, parsed.setField(columns[i].field, cell))
		default:
			err = cmp.Or(err, parsed.setField(columns[i].field, strings.TrimSpace(cell)))
		}
	}
	return err
}
