// Package importer reads objects from JSON Lines, CSV and PostgreSQL's text format. See docs/data.md.
package importer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// maxRowBytes allows for an object of the largest size whose every byte is escaped.
	maxRowBytes = 8 << 20
	// headBytes is the start of the input from which its format and header are determined.
	headBytes = 64 << 10
	// maxHeldBytes bounds the objects that are held back until each field that an option names has appeared.
	maxHeldBytes = 16 << 20
)

// The values of Options.Duplicates, which says what happens to a row with the key of an earlier row.
const (
	DuplicatesRefuse = "refuse" // it is a bad row, unless the rows are identical
	DuplicatesLast   = "last"   // it replaces the earlier row; keys are not tracked
	DuplicatesMerge  = "merge"  // its references are added to those of the earlier row
)

// Options says how rows become objects. A field is a CSV column or a member of a JSON object.
type Options struct {
	// Format is "jsonl", "csv" or "postgres". Empty means JSON Lines if the input starts with "{", and otherwise CSV.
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
	// GroupField names each object's group, and keeps its other meaning. It is FIELD, or FIELD=PREFIX to put
	// PREFIX before the name.
	GroupField string
	// KeyTemplate builds the key instead of KeyField. It has ${FIELD} for each field.
	KeyTemplate string
	// IgnoredFields are not imported.
	IgnoredFields []string
	// DeleteField marks the rows that delete their object. It is a boolean FIELD, or FIELD=TEXT.
	DeleteField string
	// Types has FIELD=TYPE for each field that is converted.
	Types []string
	// NullTexts are the unquoted cells that mean a missing value. If it is nil, common ones are ambiguous.
	NullTexts []string
	// Duplicates is DuplicatesRefuse if it is empty.
	Duplicates string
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
	if !slices.Contains([]string{"", "jsonl", "csv", "postgres"}, options.Format) {
		return fmt.Errorf("--format is %q, expected jsonl, csv or postgres", options.Format)
	}
	if !slices.Contains([]string{"", DuplicatesRefuse, DuplicatesLast, DuplicatesMerge}, options.Duplicates) {
		return fmt.Errorf("--duplicates is %q, expected refuse, last or merge", options.Duplicates)
	}
	fields, err := newSchema(options)
	if err != nil {
		return err
	}
	lines, err := newLineReader(input, options.Encoding)
	if err != nil {
		return err
	}
	r := &reader{
		Handler: handler, schema: fields, options: options, keys: newKeyIndex(),
		merger: referenceMerger{rowsByKey: map[string]*row{}}, reportedNotices: map[string]bool{},
	}
	err = r.readRows(lines)
	if r.findAbsentField() == nil { // the last absent field may have appeared in a skipped row
		err = cmp.Or(err, r.emitHeldObjects())
	}
	if err != nil {
		return err
	}
	if absent := r.findAbsentField(); absent != nil && r.hasRows {
		return fmt.Errorf("no row has the field %q, which %s names", absent.name, absent.flag)
	}
	if r.identicalRowCount > 0 {
		r.HandleNotice(fmt.Sprintf("%d duplicate rows are identical to earlier rows, and are skipped", r.identicalRowCount))
	}
	return r.emitMergedObjects()
}

// reader turns the rows of any format into objects.
type reader struct {
	Handler
	schema
	options         Options
	hasRows         bool
	valueUsage      valueUsage
	reportedNotices map[string]bool

	keys              *keyIndex
	merger            referenceMerger
	identicalRowCount int

	heldObjects []bulk.Object
	heldBytes   int
}

func (r *reader) readRows(lines *lineReader) error {
	peeked, err := lines.input.Peek(headBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	head, format := string(peeked), r.options.Format
	d, headerLine, headerErr := r.findHeader(head)
	start := strings.TrimSpace(head)
	isJSON := format == "jsonl" || format == "" && (strings.IndexAny(start, "[{") == 0 || headerErr != nil && strings.Contains(head, "\n{\""))
	switch {
	case strings.Contains(head[:min(len(head), 16)], "\x00"):
		return errors.New("the input is not UTF-8 text: decompress it, save a workbook as CSV, or name its --encoding")
	case start == "" && len(head) < headBytes:
		return nil
	case isJSON && r.options.NullTexts != nil:
		return errors.New("--null does not apply to JSON Lines, in which a missing value is null")
	case isJSON && (strings.HasPrefix(start, "[") || strings.HasPrefix(start, "{\n") || strings.HasPrefix(start, "{\r")):
		return r.readJSONStream(lines.input, start[0] == '[')
	case isJSON:
		return r.readJSONLines(lines)
	case headerErr != nil:
		return headerErr
	default:
		return (&tableReader{reader: r, dialect: d}).readTable(lines, headerLine)
	}
}

// emitRow passes on the object of a row, or err, which is the error of parsing it.
func (r *reader) emitRow(parsed *row, err error) error {
	if err == nil {
		r.hasRows, err = true, r.completeRow(parsed)
	}
	if err != nil {
		r.reportBadRow(parsed, err)
		return nil
	}
	parsed.LineNumber = parsed.firstLine
	return r.applyDuplicatePolicy(parsed)
}

// emitObject holds object back, up to maxHeldBytes, while an option's field name may be misspelt.
func (r *reader) emitObject(object bulk.Object) error {
	if r.heldBytes < maxHeldBytes && r.findAbsentField() != nil {
		r.heldObjects = append(r.heldObjects, object)
		r.heldBytes += len(object.Key) + len(txn.EncodeContent(object.Value, object.Refs))
		return nil
	}
	if err := r.emitHeldObjects(); err != nil {
		return err
	}
	return r.HandleObject(object)
}

func (r *reader) emitHeldObjects() error {
	heldObjects := r.heldObjects
	r.heldObjects = nil
	for _, held := range heldObjects {
		if err := r.HandleObject(held); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) reportBadRow(parsed *row, err error) {
	position := fmt.Sprint("line ", parsed.firstLine)
	if parsed.lastLine > parsed.firstLine {
		position = fmt.Sprintf("lines %d-%d", parsed.firstLine, parsed.lastLine)
	}
	r.HandleBadRow(fmt.Errorf("%s: %w", position, err))
}

// reportOnce reports notice for the first line to which it applies.
func (r *reader) reportOnce(lineNumber int, notice string) {
	if !r.reportedNotices[notice] {
		r.reportedNotices[notice] = true
		r.HandleNotice(fmt.Sprintf("from line %d: %s", lineNumber, notice))
	}
}
