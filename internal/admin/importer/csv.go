package importer

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const (
	// maxTitleRowCount bounds the rows above the header.
	maxTitleRowCount = 20
	// rowNameColumn is the name of a first column without a header, in which pandas and R write row names.
	rowNameColumn = "row_name"
	// escapedCellsColumn ends the rows of `qgraph export`. It names the columns whose cells were given an apostrophe.
	escapedCellsColumn = "escaped_cells"
)

var (
	// commonNullTexts are what databases, R and pandas write for a missing value.
	commonNullTexts = []string{postgresNull, "NULL", "NA", "NaN", "#N/A"}
	// commonEscape matches the escapes that PostgreSQL and MySQL write.
	commonEscape = regexp.MustCompile(`\\[\\bfnrtv]`)
)

type column struct {
	field
	header string
}

// tableReader reads CSV and PostgreSQL's text format.
type tableReader struct {
	*reader
	dialect
	columns           []column
	templateIndexes   []int // of the columns of the key template's fields
	keyIndex          int   // of the column with keyName
	groupIndex        int   // of the group's column, if there is one
	nullTexts         []string
	isHeaderQuoted    bool // at least one name is
	hasEscapedCells   bool // a column is escapedCellsColumn
	escapedCellsIndex int
}

// findHeader finds the first line with the key's column name, and the dialect that makes it so.
func (r *reader) findHeader(head string) (d dialect, lineNumber int, err error) {
	lines := &lineReader{input: bufio.NewReader(strings.NewReader(head))}
	previous, rest := "", head // a quoted name may continue on the next lines of rest
	for current, err := lines.readLine(); err == nil && lines.lineNumber <= maxTitleRowCount; current, err = lines.readLine() {
		for _, delimiter := range []string{",", ";", "\t", "|"} {
			paddedCount := strings.Count(current.text, delimiter+" ")
			isPadded := delimiter != "\t" && paddedCount > 0 && paddedCount == strings.Count(current.text, delimiter)
			d = dialect{delimiter, isPadded, r.options.Format == "postgres"}
			if d.isPostgres && delimiter != "\t" && !strings.Contains(current.text, delimiter) {
				continue
			}
			names, isWellFormed := d.listNonEmptyCells(rest)
			if !isWellFormed { // as "id";"name" is with commas
				continue
			}
			if !slices.ContainsFunc(names, func(c cell) bool { return normalizeName(c.text) == normalizeName(r.keyName) }) {
				continue
			}
			if above, _ := d.listNonEmptyCells(previous); len(names) > 1 && len(above) >= len(names) {
				return d, 0, fmt.Errorf("line %d has the column %q, but the line above it may be a header or a row; "+
					"remove the lines above the header, or name the key's column with --key-field", lines.lineNumber, r.keyName)
			}
			return d, lines.lineNumber, nil
		}
		previous, rest = current.text, rest[len(current.text)+len(current.terminator):]
	}
	firstLine, _, _ := strings.Cut(strings.TrimSpace(head), "\n")
	return d, 0, fmt.Errorf("the CSV input has no header with a column %q; name the key's column with --key-field, "+
		"and separate cells by commas, semicolons, tabs or |. It starts with %.100q", r.keyName, firstLine)
}

func (d dialect) listNonEmptyCells(text string) (cells []cell, isWellFormed bool) {
	parsed, _ := d.readRecord(&lineReader{input: bufio.NewReader(strings.NewReader(text))}, nil) // keeps the cells before an error
	return slices.DeleteFunc(parsed.cells, func(c cell) bool { return !hasText(c) }), !errors.Is(parsed.err, errTextAfterQuote)
}

func hasText(c cell) bool { return c.isQuoted && c.text != "" || strings.TrimSpace(c.text) != "" }

func trimHeaderCell(c cell) string { return strings.Trim(c.text, byteOrderMark+"\" \t") }

func isHeaderCell(c cell, target column) bool { return trimHeaderCell(c) == target.header }

// isOtherHeader reports whether cells may be another header: the key's cell is a column's name, and the key's name and
// another one are among them. No row of an export matches.
func (t *tableReader) isOtherHeader(cells []cell) bool {
	isExportedRow := !t.isHeaderQuoted && len(t.columns) > 2 && t.columns[2].header == "value_base64"
	hasName := func(name string) func(cell) bool {
		return func(c cell) bool { return name != "" && strings.EqualFold(trimHeaderCell(c), name) }
	}
	if isExportedRow || !slices.ContainsFunc(cells, hasName(t.keyName)) {
		return false
	}
	nameCount, hasNameAsKey := 0, false
	for _, target := range t.columns {
		if slices.ContainsFunc(cells, hasName(target.header)) {
			nameCount++
		}
		hasNameAsKey = hasNameAsKey || t.keyIndex < len(cells) && hasName(target.header)(cells[t.keyIndex])
	}
	return nameCount > 1 && hasNameAsKey
}

func (t *tableReader) readTable(lines *lineReader, headerLine int) error {
	if headerLine > 1 {
		t.HandleNotice(fmt.Sprintf("the header is on line %d; the lines above it are skipped", headerLine))
	}
	for range headerLine - 1 {
		if _, err := lines.readLine(); err != nil {
			return err
		}
	}
	current, err := t.readRecord(lines, nil)
	if err != nil {
		return err
	}
	if err := t.parseHeader(current); err != nil {
		return fmt.Errorf("line %d: %w", headerLine, err)
	}
	for err == nil {
		switch current, err = t.readRecord(lines, current.cells[:0]); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil, current.err == nil && !slices.ContainsFunc(current.cells, hasText):
		case slices.EqualFunc(current.cells, t.columns, isHeaderCell): // files were concatenated
			t.reportOnce(current.firstLine, "rows that repeat the header are skipped")
		case t.isOtherHeader(current.cells):
			return fmt.Errorf("line %d looks like a header with other columns than line %d, so it and the rows below it are not imported; "+
				"import each table separately, or such a row as JSON Lines", current.firstLine, headerLine)
		default:
			parsed := row{schema: &t.schema, firstLine: current.firstLine, lastLine: lines.lineNumber}
			err = t.emitRow(&parsed, t.parseRecord(current, &parsed))
		}
	}
	return err
}

func (t *tableReader) parseHeader(header record) error {
	if header.err != nil {
		return header.err
	}
	t.isHeaderQuoted = slices.ContainsFunc(header.cells, func(c cell) bool { return c.isQuoted })
	indexes := map[string]int{}
	for index, c := range header.cells {
		name := strings.TrimSpace(c.text)
		next := column{t.findField(name), name}
		if index == 0 && name == "" {
			name = rowNameColumn
			if named := t.findField(name); named.isPresent != nil {
				next.field = named
			}
		}
		if normalizeName(name) == escapedCellsColumn {
			t.hasEscapedCells, t.escapedCellsIndex, next.kind = true, index, ignoredField
		}
		if _, isRepeated := indexes[normalizeName(name)]; isRepeated && name != "" && next.kind != refField {
			return fmt.Errorf("the header has the column %q twice", name)
		}
		if err := next.checkSpelling(name); err != nil {
			return err
		}
		next.markPresent()
		next.encodedName = encodeString(name)
		t.columns, indexes[normalizeName(name)] = append(t.columns, next), index
	}
	t.keyIndex = indexes[normalizeName(t.keyName)]
	for _, name := range t.template.fieldNames {
		index, isPresent := indexes[normalizeName(name)]
		if !isPresent {
			return fmt.Errorf("the header has no column %q, which --key-template names", name)
		}
		t.templateIndexes = append(t.templateIndexes, index)
	}
	if t.group != nil {
		t.groupIndex, *t.group.isPresent = indexes[normalizeName(t.group.name)]
	}
	if absent := t.findAbsentField(); absent != nil {
		return fmt.Errorf("the header has no column %q, which %s names", absent.name, absent.flag)
	}
	// R quotes every name and string, so an unquoted NA is not text.
	if t.nullTexts = t.options.NullTexts; t.nullTexts == nil && !slices.ContainsFunc(header.cells, func(c cell) bool { return !c.isQuoted }) {
		t.nullTexts = []string{"NA"}
	}
	return nil
}

func (t *tableReader) parseRecord(current record, parsed *row) error {
	cells := current.cells
	if current.err != nil {
		return current.err
	}
	if slices.ContainsFunc(t.columns[min(len(cells), len(t.columns)):], func(c column) bool { return c.header != "" }) {
		return fmt.Errorf("the row has %d cells, but the header has %d", len(cells), len(t.columns))
	}
	if t.hasEscapedCells {
		t.unescapeCells(cells[:min(len(cells), len(t.columns))])
	}
	for index, c := range cells {
		switch {
		case index < len(t.columns) && (t.columns[index].header != "" || t.columns[index].isPresent != nil):
			if err := t.parseCell(c, t.columns[index].field, parsed); err != nil {
				return err
			}
		case !hasText(c), slices.Contains(t.templateIndexes, index):
		case index == 0 && strings.Trim(c.text, "0123456789") == "":
			t.reportOnce(parsed.firstLine, "the row numbers in the unnamed first column are skipped; --type row_name=integer keeps them")
		case index == 0:
			return fmt.Errorf("cell 1 is %.40q, but its column has no name; pass --type row_name=string or --ignore-field row_name", c.text)
		default:
			return fmt.Errorf("cell %d is %.40q, but its column has no name; a cell with the delimiter needs quotes, and R's write.table needs row.names=FALSE", index+1, c.text)
		}
	}
	for _, index := range t.templateIndexes {
		if err := t.parseCell(cells[index], t.columns[index].asKeyPart(), parsed); err != nil {
			return err
		}
	}
	if t.group != nil && t.groupIndex < len(cells) {
		return t.parseCell(cells[t.groupIndex], *t.group, parsed)
	}
	return nil
}

func (t *tableReader) unescapeCells(cells []cell) {
	names := strings.Fields(cells[t.escapedCellsIndex].text)
	for index, c := range cells {
		if slices.Contains(names, normalizeName(t.columns[index].header)) {
			cells[index] = cell{text: strings.TrimPrefix(c.text, "'"), isQuoted: true}
		}
	}
}

func (t *tableReader) parseCell(c cell, f field, parsed *row) error {
	mayBePostgres := t.options.Format == "" && (t.delimiter == "\t" || len(t.columns) == 1)
	if mayBePostgres && strings.Contains(c.text, `\`) && commonEscape.MatchString(c.text) {
		return fmt.Errorf("%#.40q may have a backslash escape of PostgreSQL's text format; pass --format postgres to decode it, or --format csv to keep it", c.text)
	}
	if c.isQuoted {
		if mayBePostgres {
			t.reportOnce(parsed.firstLine, "quotes around a cell are removed, as in CSV; --format postgres keeps them")
		}
		return parsed.setField(f, c.text)
	}
	trimmed, isKey := strings.TrimSpace(c.text), f.isIdentifier()
	switch {
	case slices.Contains(t.nullTexts, trimmed), t.isPostgres && c.text == postgresNull:
		if t.options.NullTexts == nil && !t.isPostgres {
			t.reportOnce(parsed.firstLine, "an unquoted NA is read as a missing value; --null '' keeps it as text")
		}
		parsed.setNull(f)
		return nil
	case t.options.NullTexts == nil && !t.isPostgres && (trimmed == postgresNull || isKey && slices.Contains(commonNullTexts, trimmed)):
		return fmt.Errorf("field %q is %s, which may be a missing value; pass --null '%[2]s' if so, --null '' if it is text, "+
			"or --format postgres for PostgreSQL's text format", f.name, trimmed)
	case isKey:
		if f.kind != refField && f.kind != groupField && (strings.EqualFold(trimmed, "total") || strings.EqualFold(trimmed, "grand total")) {
			t.reportOnce(parsed.firstLine, "a row that may hold totals is imported like any other")
		}
		if trimmed != c.text {
			t.reportOnce(parsed.firstLine, "spaces around an unquoted key or reference are removed")
		}
		return parsed.setUnquotedField(f, trimmed)
	}
	return parsed.setField(f, c.text)
}
