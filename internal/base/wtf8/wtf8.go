// Package wtf8 converts JSON strings without loss. As in WTF-8, a lone surrogate has the three bytes of its code point.
package wtf8

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// Unquote returns the content of a string. Unlike encoding/json, it gives each lone surrogate its own three bytes
// instead of those of U+FFFD. So exactly the spellings of one string compare equal.
func Unquote(quoted string) string {
	if quoted == "" {
		return ""
	}
	text, rest, hasEscape := strings.Cut(quoted[1:len(quoted)-1], `\`)
	if !hasEscape {
		return text
	}
	content := append(make([]byte, 0, len(quoted)), text...)
	for hasEscape {
		content, rest = appendEscape(content, rest)
		text, rest, hasEscape = strings.Cut(rest, `\`)
		content = append(content, text...)
	}
	return string(content)
}

// appendEscape decodes the escape at the start of text, which follows its backslash.
func appendEscape(content []byte, text string) (_ []byte, rest string) {
	if text[0] != 'u' {
		return append(content, "\"\\/\b\f\n\r\t"[strings.IndexByte(`"\/bfnrt`, text[0])]), text[1:]
	}
	unit, rest := parseCodeUnit(text[1:]), text[5:]
	if !utf16.IsSurrogate(unit) {
		return utf8.AppendRune(content, unit), rest
	}
	if strings.HasPrefix(rest, `\u`) {
		if pair := utf16.DecodeRune(unit, parseCodeUnit(rest[2:])); pair != utf8.RuneError {
			return utf8.AppendRune(content, pair), rest[6:]
		}
	}
	return append(content, 0xed, 0x80|byte(unit>>6)&0x3f, 0x80|byte(unit)&0x3f), rest
}

func parseCodeUnit(text string) rune {
	unit, _ := strconv.ParseUint(text[:4], 16, 16) // the text is valid JSON
	return rune(unit)
}

// Quote is the inverse of Unquote, for a text that was valid UTF-8.
func Quote(content string) string {
	quoted := []byte{'"'}
	for len(content) > 0 {
		character, size := DecodeRune(content)
		if utf16.IsSurrogate(character) {
			quoted = fmt.Appendf(quoted, `\u%04x`, character)
		} else {
			encoded, _ := json.Marshal(content[:size]) // a string has no error
			quoted = append(quoted, encoded[1:len(encoded)-1]...)
		}
		content = content[size:]
	}
	return string(append(quoted, '"'))
}

// DecodeRune is utf8.DecodeRuneInString that also decodes a lone surrogate.
func DecodeRune(content string) (character rune, size int) {
	if len(content) >= 3 && content[0] == 0xed && content[1] >= 0xa0 {
		return 0xd000 | rune(content[1]&0x3f)<<6 | rune(content[2]&0x3f), 3
	}
	return utf8.DecodeRuneInString(content)
}
