package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
)

const byteOrderMark = "\ufeff"

var (
	errNotUTF8     = errors.New("the text is not UTF-8; name its encoding, as in --encoding windows-1252")
	errUndecodable = errors.New("the text has U+FFFD, a lone surrogate or a byte that its encoding lacks; check --encoding, or convert it to UTF-8")
	errLongLine    = fmt.Errorf("the line is longer than %d bytes", maxRowBytes)

	encodingsByMark = map[string]string{byteOrderMark: "utf-8", "\xff\xfe": "utf-16le", "\xfe\xff": "utf-16be"}
)

// lineReader decodes its input, and splits it at each LF, CRLF and CR.
type lineReader struct {
	input      *bufio.Reader
	isDecoded  bool // a decoder has replaced invalid input with U+FFFD
	lineNumber int  // of the last line read
	buffer     []byte
}

type line struct {
	text, terminator string
	err              error // why text cannot be used
}

func newLineReader(input io.Reader, encodingName string) (*lineReader, error) {
	buffered := bufio.NewReaderSize(input, headBytes)
	start, err := buffered.Peek(len(byteOrderMark))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	encoding := unicode.UTF8
	if encodingName != "" {
		if encoding, err = htmlindex.Get(encodingName); err != nil {
			return nil, fmt.Errorf("--encoding %q is unknown; expected a name such as windows-1252 or utf-16le", encodingName)
		}
	}
	for mark, markedName := range encodingsByMark {
		if bytes.HasPrefix(start, []byte(mark)) {
			marked, _ := htmlindex.Get(markedName) // the name is valid
			if encodingName != "" && marked != encoding && !strings.HasPrefix(markedName, strings.ToLower(encodingName)) {
				return nil, fmt.Errorf("--encoding is %s, but the input starts with the byte order mark of %s", encodingName, markedName)
			}
			encoding = marked
			_, _ = buffered.Discard(len(mark)) // the bytes are buffered
			break
		}
	}
	if encoding != unicode.UTF8 {
		buffered = bufio.NewReaderSize(encoding.NewDecoder().Reader(buffered), headBytes)
	}
	return &lineReader{input: buffered, isDecoded: encoding != unicode.UTF8}, nil
}

// readLine returns io.EOF after the last line.
func (r *lineReader) readLine() (result line, err error) {
	for r.buffer = r.buffer[:0]; result.terminator == ""; {
		if _, err := r.input.Peek(1); errors.Is(err, io.EOF) && len(r.buffer) > 0 {
			break
		} else if err != nil {
			return line{}, err
		}
		chunk, _ := r.input.Peek(r.input.Buffered()) // Peek and Discard of buffered bytes cannot fail
		if end := bytes.IndexAny(chunk, "\r\n"); end >= 0 {
			chunk, result.terminator = chunk[:end], string(chunk[end:end+1])
		}
		if len(r.buffer) <= maxRowBytes {
			r.buffer = append(r.buffer, chunk...)
		}
		_, _ = r.input.Discard(len(chunk) + len(result.terminator))
	}
	if result.terminator == "\r" {
		if next, err := r.input.Peek(1); string(next) == "\n" {
			result.terminator = "\r\n"
			_, _ = r.input.Discard(1)
		} else if err != nil && !errors.Is(err, io.EOF) {
			return line{}, err
		}
	}
	r.lineNumber++
	switch result.text = string(r.buffer); {
	case len(r.buffer) > maxRowBytes:
		result.err = errLongLine
	case !utf8.Valid(r.buffer):
		result.err = errNotUTF8
	case r.isDecoded && strings.Contains(result.text, "\ufffd"):
		result.err = errUndecodable
	}
	return result, nil
}
