package fastjson

import (
	"encoding/binary"
	"math/bits"
	"strings"
	"unsafe"
)

// scanner checks the syntax of a text as it consumes it. Its methods report false if that is invalid or too deep.
type scanner struct {
	text   string
	offset int
	depth  int
}

func newScanner(text []byte) scanner {
	return scanner{text: unsafe.String(unsafe.SliceData(text), len(text))}
}

// peekToken skips white space, and returns the next byte, or 0 at the end.
func (s *scanner) peekToken() byte {
	text := s.text
	for i := s.offset; i < len(text); i++ {
		if c := text[i]; c > ' ' || c != ' ' && c != '\n' && c != '\t' && c != '\r' {
			s.offset = i
			return c
		}
	}
	s.offset = len(text)
	return 0
}

func (s *scanner) isAtEnd() bool { return s.peekToken() == 0 && s.offset == len(s.text) }

func (s *scanner) consumeToken(token byte) bool {
	if s.peekToken() != token {
		return false
	}
	s.offset++
	return true
}

func (s *scanner) consumeLiteral(literal string) bool {
	if !strings.HasPrefix(s.text[s.offset:], literal) {
		return false
	}
	s.offset += len(literal)
	return true
}

// Words of eight bytes.
const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

// loadWord returns text[offset:offset+8], which must exist.
func loadWord(text string, offset int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(unsafe.Pointer(unsafe.StringData(text)), offset))[:])
}

// markSpecialBytes returns a word whose lowest set high bit is that of the first byte in word that is a quote,
// a backslash, a control character or not ASCII.
func markSpecialBytes(word uint64) uint64 {
	return word | (word - lowBits*' ') | ((word ^ lowBits*'"') - lowBits) | ((word ^ lowBits*'\\') - lowBits)
}

// scanString consumes a string, whose opening quote is next. isPlain means that it is ASCII without escapes.
func (s *scanner) scanString() (content string, isPlain, isValid bool) {
	text, start := s.text, s.offset+1
	isPlain = true
	for i := start; i < len(text); i++ {
		for ; i+8 < len(text); i += 8 {
			if marks := markSpecialBytes(loadWord(text, i)) & highBits; marks != 0 {
				i += bits.TrailingZeros64(marks) >> 3
				break
			}
		}
		switch c := text[i]; {
		case c == '"':
			s.offset = i + 1
			return text[start:i], isPlain, true
		case c < ' ':
			return "", false, false
		case c == '\\':
			length := measureEscape(text[i+1:])
			if length == 0 {
				return "", false, false
			}
			i, isPlain = i+length, false
		case c >= 0x80:
			isPlain = false
		}
	}
	return "", false, false
}

// measureEscape returns the length of the escape sequence that text continues after its backslash, or 0.
func measureEscape(text string) int {
	switch {
	case text != "" && strings.IndexByte(`"\/bfnrt`, text[0]) >= 0:
		return 1
	case len(text) >= 5 && text[0] == 'u' && strings.Trim(text[1:5], "0123456789abcdefABCDEF") == "":
		return 5
	}
	return 0
}

func (s *scanner) consumeEither(first, second byte) bool {
	if s.offset < len(s.text) && (s.text[s.offset] == first || s.text[s.offset] == second) {
		s.offset++
		return true
	}
	return false
}

// scanDigits returns the number of digits that it consumed, and their value modulo 2^64.
func (s *scanner) scanDigits() (count int, value uint64) {
	text, i := s.text, s.offset
	for ; i < len(text) && text[i]-'0' <= 9; i++ {
		value = 10*value + uint64(text[i]-'0')
	}
	count, s.offset = i-s.offset, i
	return count, value
}

func (s *scanner) skipNumber() bool {
	if s.consumeEither('-', '-'); !s.consumeEither('0', '0') {
		if count, _ := s.scanDigits(); count == 0 {
			return false
		}
	}
	if s.consumeEither('.', '.') {
		if count, _ := s.scanDigits(); count == 0 {
			return false
		}
	}
	if !s.consumeEither('e', 'E') {
		return true
	}
	s.consumeEither('+', '-')
	count, _ := s.scanDigits()
	return count > 0
}

// beginList consumes the opening of an object or an array.
func (s *scanner) beginList(opening byte) bool {
	s.depth++
	return s.depth <= maxDepth && s.consumeToken(opening)
}

// hasItem consumes the comma before the list's item with index. Once it reports false, endList must follow.
func (s *scanner) hasItem(index int, closing byte) bool {
	if index == 0 {
		return s.peekToken() != closing
	}
	return s.consumeToken(',')
}

func (s *scanner) endList(closing byte) bool {
	s.depth--
	return s.consumeToken(closing)
}

func (s *scanner) skipValue() bool {
	switch s.peekToken() {
	case '"':
		_, _, isValid := s.scanString()
		return isValid
	case '{':
		return s.skipList('{', '}')
	case '[':
		return s.skipList('[', ']')
	case 't', 'f', 'n':
		return s.consumeLiteral("true") || s.consumeLiteral("false") || s.consumeLiteral("null")
	}
	return s.skipNumber()
}

func (s *scanner) skipList(opening, closing byte) bool {
	isValid := s.beginList(opening)
	for i := 0; isValid && s.hasItem(i, closing); i++ {
		isValid = (opening == '[' || s.peekToken() == '"' && s.skipValue() && s.consumeToken(':')) && s.skipValue()
	}
	return isValid && s.endList(closing)
}

// scanValue consumes a value, and returns its text, or nil if that is invalid.
func (s *scanner) scanValue() []byte {
	s.peekToken()
	if start := s.offset; s.skipValue() {
		return s.getTextFrom(start)
	}
	return nil
}

func (s *scanner) getTextFrom(start int) []byte {
	return unsafe.Slice(unsafe.StringData(s.text[start:]), s.offset-start)
}

// scanMemberName consumes a name and its colon, and returns the index of the field of p that it selects, or -1.
// It tries the field at expectedIndex first. It reports false for an escape, and for a field in seen.
func (s *scanner) scanMemberName(
	p *plan, expectedIndex int, seen *fieldSet,
) (name string, index int, isSupported bool) {
	if s.peekToken() != '"' {
		return "", 0, false
	}
	name, isPlain, isValid := s.scanString()
	if !isValid || !isPlain && strings.Contains(name, `\`) || !s.consumeToken(':') {
		return "", 0, false
	}
	if index = expectedIndex; index >= len(p.fields) || p.fields[index].name != name {
		if index = p.findField(name); index < 0 {
			return name, index, true
		}
	}
	isSupported = *seen&(1<<index) == 0
	*seen |= 1 << index
	return name, index, isSupported
}
