package index

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

// Every server must fold a string alike for ever, whatever Unicode version its build has. Unicode keeps the folding and
// normalization of assigned characters stable, so only those of one fixed version are changed.
var foldedCharacters = rangetable.Assigned("15.0.0")

// foldCase returns equal results for a canonical caseless match, as Unicode defines it. text must be valid UTF-8.
func foldCase(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	var folded strings.Builder
	for text != "" {
		end := strings.IndexFunc(text, func(r rune) bool { return !unicode.Is(foldedCharacters, r) })
		if end < 0 {
			end = len(text)
		}
		_, keptBytes := utf8.DecodeRuneInString(text[end:])
		folded.WriteString(norm.NFC.String(cases.Fold().String(norm.NFD.String(text[:end]))))
		folded.WriteString(text[end : end+keptBytes])
		text = text[end+keptBytes:]
	}
	return folded.String()
}
