package index

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
)

// Every server must fold a string alike for ever, whatever Unicode version its build has. Unicode keeps the folding and
// normalization of assigned characters stable, so only those of one fixed version are changed.
var foldedCharacters = rangetable.Assigned("15.0.0")

// foldCase returns equal results for a canonical caseless match, as Unicode defines it. text must be valid UTF-8.
func (f *field) foldCase(text string) string {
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
	if f.swapsCherokee {
		return folded.String()
	}
	// Unicode folds Cherokee to upper case, but cases.Fold swaps its two cases.
	return strings.Map(func(r rune) rune {
		if isCherokee(r) {
			return unicode.ToUpper(r)
		}
		return r
	}, folded.String())
}

func isCherokee(r rune) bool { return unicode.Is(unicode.Cherokee, r) }

// isInCherokeeRange reports whether r is in or between the two cases of Cherokee.
func isInCherokeeRange(r rune) bool {
	const firstUpperCase, lastLowerCase = '\u13a0', '\uabbf'
	return firstUpperCase <= r && r <= lastLowerCase
}

// checkFolding refuses a text of a query that f would not find in its other case.
func (f *field) checkFolding(text string) error {
	if f.swapsCherokee && strings.ContainsFunc(text, isCherokee) {
		return fmt.Errorf("field %q keeps the two cases of Cherokee apart until the index has been rebuilt; %s shows its state", f.text, cmdline.FormatInline("index list"))
	}
	return nil
}

// dependsOnCherokeeCase reports whether c may hold for only one case of a Cherokee letter. An ordering also does so if its
// operand has a character between the two cases, such as a Chinese one.
func (c *condition) dependsOnCherokeeCase() bool {
	isOrdering := strings.ContainsAny(c.operator, "<>")
	return c.field.swapsCherokee && strings.ContainsFunc(c.field.foldCase(gjson.Parse(quoteLiteral(c.operandText)).Str), func(r rune) bool {
		return isCherokee(r) || isOrdering && isInCherokeeRange(r)
	})
}
