package importer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

const postgresNull = `\N`

var postgresEscape = regexp.MustCompile(`\\([0-7]{1,3}|x[0-9a-fA-F]{1,2}|.)`)

var errTextAfterQuote = errors.New(`follows a closing quote; put a cell with " in quotes, and double each " in it`)

type cell struct {
	text     string
	isQuoted bool // or escaped: the text is literal, so it is neither trimmed nor null
}

type record struct {
	cells     []cell
	firstLine int
	err       error // why the cells cannot be used
}

// dialect describes the syntax of a table.
type dialect struct {
	delimiter  string
	isPadded   bool // a space follows each delimiter
	isPostgres bool // the text format of COPY: backslash escapes, and no quotes
}

// readRecord appends the next row's cells to buffer. It does not use encoding/csv, which changes a
// quoted CRLF to LF, and accepts a quote in an unquoted cell only together with malformed quoted cells.
func (d dialect) readRecord(lines *lineReader, buffer []cell) (record, error) {
	current, err := lines.readLine()
	result := record{cells: buffer, firstLine: lines.lineNumber}
	for hasMore := err == nil; hasMore; {
		if d.isPadded {
			current.text = strings.TrimLeft(current.text, " ")
		}
		next := cell{isQuoted: !d.isPostgres && strings.HasPrefix(current.text, `"`)}
		if next.isQuoted {
			if next.text, err = readQuotedCell(lines, &current); err != nil {
				return result, fmt.Errorf("line %d: %w", result.firstLine, err)
			}
		}
		var text string
		switch text, current.text, hasMore = strings.Cut(current.text, d.delimiter); {
		case d.isPostgres && (len(text)-len(strings.TrimRight(text, `\`)))%2 == 1:
			result.err = fmt.Errorf(`%#.40q escapes a delimiter or line end; expected tabs as delimiters, and \t or \n in a cell`, text)
		case d.isPostgres && text != postgresNull && strings.Contains(text, `\`):
			if next = (cell{postgresEscape.ReplaceAllStringFunc(text, decodePostgresEscape), true}); !utf8.ValidString(next.text) {
				result.err = errNotUTF8
			}
		case !next.isQuoted:
			next.text = text
		case strings.TrimSpace(text) != "":
			result.err = fmt.Errorf("%.40q %w", text, errTextAfterQuote)
		}
		result.cells = append(result.cells, next)
	}
	result.err = cmp.Or(current.err, result.err)
	return result, err
}

// readQuotedCell reads the cell that current starts with, and sets current to what follows its closing quote.
func readQuotedCell(lines *lineReader, current *line) (string, error) {
	var text strings.Builder
	for current.text = current.text[1:]; text.Len() <= maxRowBytes; {
		before, after, hasQuote := strings.Cut(current.text, `"`)
		switch text.WriteString(before); {
		case strings.HasPrefix(after, `"`):
			text.WriteByte('"')
			current.text = after[1:]
		case hasQuote:
			current.text = after
			return text.String(), nil
		default:
			text.WriteString(current.terminator)
			next, err := lines.readLine()
			if errors.Is(err, io.EOF) {
				return "", errors.New("the row has an unclosed quote")
			} else if err != nil {
				return "", err
			}
			next.err = cmp.Or(current.err, next.err)
			*current = next
		}
	}
	return "", fmt.Errorf("the row is longer than %d bytes; it may have an unclosed quote", maxRowBytes)
}

// decodePostgresEscape decodes a match of postgresEscape.
func decodePostgresEscape(escape string) string {
	if index := strings.IndexByte("bfnrtv", escape[1]); index >= 0 {
		return "\b\f\n\r\t\v"[index : index+1]
	}
	if value, err := strconv.ParseUint("0"+escape[1:], 0, 16); err == nil { // octal, or hexadecimal after x
		return string([]byte{byte(value)})
	}
	return escape[1:]
}
