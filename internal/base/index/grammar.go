package index

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/gjson"
)

// This file has the grammar of new definitions. It admits only text with one plausible meaning:
//
//	field     = path [":nocase" | ":time" | ":utctime"] | [label | string | "*"] ":ref"
//	path      = (name | string) ["[]"] {"." (name | string) ["[]"]}
//	condition = field ("=" | "==" | "!=") (scalar | time | word) | field ("<" | "<=" | ">" | ">=") (number | string | time)
//
// A string, a number and a scalar are JSON. No entry depends on this file, so its rules may change.

const wordCharacters = `\pL\pN\pM_@#-`

var (
	// A name does not start with a digit, as the index of an array does, and is not the $ of JSONPath.
	namePatternText = `(?:(?:[\pL_@#]|\$[$` + wordCharacters + `])[$` + wordCharacters + `]*|` + quotedPattern + `)(?:\[\])?`
	// Compiling these two would add 1 ms to the start of every program.
	getFieldPattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^(?:` + namePatternText + `(?:\.` + namePatternText + `)*(?::nocase|:time|:utctime)?` +
			`|(?:[./:` + wordCharacters + `]*|\*|` + quotedPattern + `):ref)$`)
	})
	getKeyPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[./:+{}` + wordCharacters + `]+$`) })
	wordStart     = regexp.MustCompile(`^[\pL_]`)
	datePattern   = regexp.MustCompile(`^\d{4}-\d\d-\d\d$`)

	// foreignConstants are how other languages spell null, a boolean or a number, in lower case.
	foreignConstants = []string{"null", "true", "false", "none", "nil", "undefined", "nan", "inf", "infinity"}
	// foreignLiteral matches a string in other quotes than JSON's, and a number that JSON spells otherwise.
	foreignLiteral = regexp.MustCompile(`^(?:["'‘’“”„` + "`" + `].*|[-+]?(?:\.\d+|\d+\.|\d{1,3}(?:[,_]\d{3})+(?:\.\d+)?)|\+\d*\.\d+)$`)
)

func isForeignConstant(text string) bool {
	return slices.Contains(foreignConstants, strings.ToLower(text))
}

// ParseArgument returns the JSON text of a value that is one argument of a command: text itself if it is JSON, and
// otherwise the string that has text. It refuses a constant in another language's spelling.
func ParseArgument(text string) (string, error) {
	if !json.Valid([]byte(text)) && (isForeignConstant(text) || foreignLiteral.MatchString(text)) {
		return "", fmt.Errorf("value %s is ambiguous: write null, true, false, a number or a string as in JSON, or %s for this text", text, quoteLiteral(text))
	}
	return quoteLiteral(text), nil
}

// checkGrammar returns an error unless every text of x has one plausible meaning.
func (x *Index) checkGrammar() error {
	if prefix := x.Definition.Prefix; strings.HasSuffix(prefix, "*") {
		return fmt.Errorf("prefix %q is ambiguous: it is not a pattern, so omit the *", prefix)
	}
	for i := range x.fields {
		if err := x.fields[i].checkGrammar(); err != nil {
			return err
		}
	}
	return x.checkConditions()
}

func (x *Index) checkConditions() error {
	for i := range x.conditions {
		c := &x.conditions[i]
		if err := c.field.checkGrammar(); err != nil {
			return fmt.Errorf("condition %q: %w", c.text, err)
		}
		if err := c.checkOperand(); err != nil {
			return fmt.Errorf("condition %q is ambiguous: %w", c.text, err)
		}
	}
	return nil
}

func (f *field) checkGrammar() error {
	switch {
	case !f.isStrict && strings.Contains(f.text, `"`):
		return fmt.Errorf("field %q is ambiguous: before cluster version 3, quotes are part of a name", f.text)
	case !f.isStrict && strings.Contains(f.text, "[]"):
		return fmt.Errorf("field %q is ambiguous: before cluster version 3, [] is part of a name", f.text)
	case !getFieldPattern().MatchString(f.text):
		return fmt.Errorf(`field %q is ambiguous: it is one path, such as a.b or a[].b, without array indexes, functions or a direction; `+
			`put a name in double quotes, as in "due date":time, if it starts with a digit or has other characters than letters, digits and _ - $ @ #`, f.text)
	}
	return nil
}

func (c *condition) checkOperand() error {
	text, isOrdering := c.operandText, strings.ContainsAny(c.operator, "<>")
	switch value := gjson.Parse(quoteLiteral(text)); {
	case isOrdering && value.Type != gjson.String && value.Type != gjson.Number:
		return fmt.Errorf("%s compares only numbers, strings and times", c.operator)
	case c.field.kind == timeField: // any other operand than a time or null does not compile
		return nil
	case isOrdering && value.Type == gjson.String && !isFullyOrdered(value.Str, orderedStringBytes):
		return fmt.Errorf("strings are ordered only by their first %d bytes", orderedStringBytes)
	case json.Valid([]byte(text)), datePattern.MatchString(text):
		return nil
	case isForeignConstant(text):
		return fmt.Errorf("write null, true or false in lower case, or %s for the text", quoteLiteral(text))
	case !isOrdering && getKeyPattern().MatchString(text) && (c.field.kind == referenceField || wordStart.MatchString(text)):
		return nil
	}
	return errOperandSyntax
}

var errOperandSyntax = errors.New(`expected one value: a JSON number, null, true, false, a string in double quotes or, after = and !=, ` +
	`one word that starts with a letter. Instead of "and", give each condition separately; there is no "or", "not" or "in"`)
