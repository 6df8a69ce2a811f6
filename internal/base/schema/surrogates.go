package schema

// Decoded strings are WTF-8, so that different lone surrogates compare unequal. This file has the keywords that would
// otherwise take the three bytes of one for three characters.

import (
	"fmt"
	"io"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"

	"github.com/dalmoor-freight/qgraph/internal/base/wtf8"
)

// lengthLimits replaces the library's "minLength" and "maxLength". Either may be nil.
type lengthLimits struct{ minLength, maxLength *int }

func (l lengthLimits) Validate(context *jsonschema.ValidatorContext, value any) {
	text, isString := value.(string)
	if !isString {
		return
	}
	length := 0
	for index := range len(text) {
		if utf8.RuneStart(text[index]) {
			length++
		}
	}
	if l.minLength != nil && length < *l.minLength {
		context.AddError(&kind.MinLength{Got: length, Want: *l.minLength})
	}
	if l.maxLength != nil && length > *l.maxLength {
		context.AddError(&kind.MaxLength{Got: length, Want: *l.maxLength})
	}
}

// MatchString implements jsonschema.Regexp. The method of regexp.Regexp would also search a literal prefix as UTF-8.
func (p *pattern) MatchString(text string) bool {
	if p.hasLoneSurrogate || !utf8.ValidString(text) {
		return p.MatchReader(&codePointReader{text})
	}
	return p.Regexp.MatchString(text)
}

type codePointReader struct{ rest string }

func (r *codePointReader) ReadRune() (character rune, size int, _ error) {
	if r.rest == "" {
		return 0, 0, io.EOF
	}
	character, size = wtf8.DecodeRune(r.rest)
	r.rest = r.rest[size:]
	return character, size, nil
}

// escapeLoneSurrogates returns a regular expression with the meaning of text that is valid UTF-8.
func escapeLoneSurrogates(text string) string {
	var escaped strings.Builder
	for isQuoted := false; text != ""; { // between \Q and \E
		character, size := wtf8.DecodeRune(text)
		switch {
		case utf16.IsSurrogate(character) && isQuoted:
			fmt.Fprintf(&escaped, `\E\x{%x}\Q`, character)
		case utf16.IsSurrogate(character):
			fmt.Fprintf(&escaped, `\x{%x}`, character)
		case strings.HasPrefix(text, `\Q`), strings.HasPrefix(text, `\E`), !isQuoted && strings.HasPrefix(text, `\\`):
			isQuoted, size = text[1] == 'Q', 2
			fallthrough
		default:
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}
