package main

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// terminalWriter escapes the characters that a terminal would interpret, except newlines and tabs.
// Its \uXXXX escapes keep the meaning of a JSON string. It is safe for concurrent use.
type terminalWriter struct {
	terminal io.Writer

	mutex          sync.Mutex
	incompleteRune []byte // the end of the previous Write
}

// escapeIfTerminal returns otherwise unless file is a terminal, so that pipes and files get exact bytes.
func escapeIfTerminal(file *os.File, otherwise io.Writer) io.Writer {
	if term.IsTerminal(int(file.Fd())) {
		return &terminalWriter{terminal: file}
	}
	return otherwise
}

// getRawOutput returns output without its escaping, and whether it is a terminal.
func getRawOutput(output io.Writer) (raw io.Writer, isTerminal bool) {
	if binder, isBinder := output.(addressBinder); isBinder {
		output = binder.output
	}
	if writer, isTerminal := output.(*terminalWriter); isTerminal {
		return writer.terminal, true
	}
	return output, false
}

func (w *terminalWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.incompleteRune = append(w.incompleteRune, data...)
	text := w.incompleteRune
	var escaped []byte
	for utf8.FullRune(text) {
		character, size := utf8.DecodeRune(text)
		switch {
		case character == utf8.RuneError && size == 1:
			escaped = fmt.Appendf(escaped, `\x%02x`, text[0])
		case isControlCharacter(character) && character != '\n' && character != '\t':
			escaped = fmt.Appendf(escaped, `\u%04x`, character)
		default:
			escaped = append(escaped, text[:size]...)
		}
		text = text[size:]
	}
	w.incompleteRune = text
	if _, err := w.terminal.Write(escaped); err != nil {
		return 0, err
	}
	return len(data), nil
}

// isControlCharacter reports whether character can move the cursor, start an escape sequence or reorder text.
func isControlCharacter(character rune) bool {
	isPrintableASCII := character >= ' ' && character <= '~'
	return !isPrintableASCII && unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control)
}

// formatKey returns key as one field of a line. It quotes a key that has a control character or starts with a quote.
func formatKey(key string) string {
	if strings.HasPrefix(key, `"`) || strings.ContainsFunc(key, isControlCharacter) {
		return strconv.Quote(key)
	}
	return key
}
