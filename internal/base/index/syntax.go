package index

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// This file gives the text of a stored definition its meaning, which must never change within an encoding version:
// every server derives entries from it. It accepts more than a new definition may have (grammar.go).

// quotedPattern matches a JSON string.
const quotedPattern = `"(?:[^"\\\x00-\x1f]|\\["\\/bfnrt]|\\u[0-9a-fA-F]{4})*"`

var (
	quotedNamePattern = regexp.MustCompile(`^(` + quotedPattern + `)(\[\])?(?:\.|$)`)
	// conditionPatterns has the pattern of encoding version 0, and that of the later ones.
	conditionPatterns = [...]*regexp.Regexp{
		regexp.MustCompile(`(?s)^\s*([^=!<>]*?)\s*(==|!=|<=|>=|=|<|>)\s*([^=<>\s].*?)\s*$`),
		regexp.MustCompile(`(?s)^\s*((?:` + quotedPattern + `|[^=!<>"])*?)\s*(==|!=|<=|>=|=|<|>)\s*([^=<>\s].*?)\s*$`),
	}
)

func parseField(text string, encoding uint32) (field, error) {
	if len(text) > maxExpressionBytes || !utf8.ValidString(text) {
		return field{}, fmt.Errorf("field %.100q is not valid UTF-8 of at most %d bytes", text, maxExpressionBytes)
	}
	parsed := field{text: text, isStrict: encoding >= strictEncoding}
	if label, isReference := strings.CutSuffix(text, ":ref"); isReference {
		parsed.kind, parsed.label, parsed.selectsAnyLabel = referenceField, label, label == "*"
		if parsed.isStrict && isJSONString(label) {
			parsed.label = gjson.Parse(label).Str
		}
		return parsed, nil
	}
	path, isTime := strings.CutSuffix(text, ":time")
	if !isTime && parsed.isStrict {
		path, parsed.assumesUTC = strings.CutSuffix(text, ":utctime")
	}
	if isTime || parsed.assumesUTC {
		parsed.kind = timeField
	}
	if parsed.kind == scalarField && parsed.isStrict {
		path, parsed.ignoresCase = strings.CutSuffix(text, ":nocase")
		parsed.swapsCherokee = parsed.ignoresCase && encoding < foldedCherokeeEncoding
	}
	parsed.path, parsed.arrayDepth = splitPath(path, parsed.isStrict)
	if parsed.path == nil || path != strings.TrimSpace(path) {
		return field{}, fmt.Errorf("field %q is invalid: expected PATH, PATH:nocase, PATH:time, PATH:utctime, LABEL:ref or *:ref, "+
			"where PATH is member names joined by dots, of which one may end in []", text)
	}
	return parsed, nil
}

func isJSONString(text string) bool { return strings.HasPrefix(text, `"`) && json.Valid([]byte(text)) }

// splitPath returns nil if path is invalid. Quotes and "[]" are part of a name unless isStrict is set.
func splitPath(path string, isStrict bool) (names []string, arrayDepth int) {
	for hasNext := true; hasNext; {
		var name string
		var isArray bool
		if match := quotedNamePattern.FindStringSubmatch(path); isStrict && match != nil {
			name, path, isArray, hasNext = gjson.Parse(match[1]).Str, path[len(match[0]):], match[2] != "", strings.HasSuffix(match[0], ".")
		} else {
			if name, path, hasNext = strings.Cut(path, "."); isStrict {
				name, isArray = strings.CutSuffix(name, "[]")
			}
			if name == "" || strings.Contains(name, ":") {
				return nil, 0
			}
		}
		if names = append(names, name); isArray && arrayDepth > 0 {
			return nil, 0
		} else if isArray {
			arrayDepth = len(names)
		}
	}
	return names, arrayDepth
}

func parseCondition(text string, encoding uint32) (parsed condition, err error) {
	if len(text) > maxExpressionBytes || !utf8.ValidString(text) {
		return condition{}, fmt.Errorf("condition %.100q is not valid UTF-8 of at most %d bytes", text, maxExpressionBytes)
	}
	match := conditionPatterns[min(encoding, strictEncoding)].FindStringSubmatch(text)
	if match == nil {
		return condition{}, fmt.Errorf("condition %q is invalid: expected a field, one of = != < <= > >=, and a value", text)
	}
	parsed.text, parsed.operator, parsed.operandText = text, match[2], match[3]
	parsed.field, err = parseField(match[1], encoding)
	if err == nil {
		parsed.operand, err = parsed.field.encodeLiteral(quoteLiteral(parsed.operandText))
	}
	if err != nil {
		return condition{}, fmt.Errorf("condition %q: %w", text, err)
	}
	return parsed, nil
}

// quoteLiteral returns text if it is JSON, and otherwise the JSON string that has text.
func quoteLiteral(text string) string {
	if json.Valid([]byte(text)) {
		return text
	}
	return string(gjson.AppendJSONString(nil, text))
}
