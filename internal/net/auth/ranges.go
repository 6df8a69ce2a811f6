package auth

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
)

// Range is a right to read the objects under Prefix while each field of Where has one of its values, which are JSON texts.
// In a token it is {"prefix": "shipment/", "where": {"depot": "leeds"}}, or has an array of values.
type Range struct {
	Prefix string
	Where  map[string][]string
}

type rangeJSON struct {
	Prefix *string                    `json:"prefix"`
	Where  map[string]json.RawMessage `json:"where"`
}

// MarshalJSON implements json.Marshaler.
func (r Range) MarshalJSON() ([]byte, error) {
	encoded := rangeJSON{&r.Prefix, map[string]json.RawMessage{}}
	for field, values := range r.Where {
		encoded.Where[field] = json.RawMessage("[" + strings.Join(values, ",") + "]")
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON refuses an unknown member and a missing prefix, which would give more than the issuer has intended.
func (r *Range) UnmarshalJSON(data []byte) error {
	var decoded rangeJSON
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&decoded); err != nil || decoded.Prefix == nil {
		return fmt.Errorf(`range %.200s is invalid: expected {"prefix": PREFIX, "where": {FIELD: VALUE}}`, data)
	}
	*r = Range{*decoded.Prefix, map[string][]string{}}
	for field, value := range decoded.Where {
		r.Where[field] = listJSONValues(value)
	}
	if _, err := r.compile(); err != nil {
		return fmt.Errorf("range %.200s is invalid: %w", data, err)
	}
	return nil
}

// listJSONValues returns the elements of an array, or else the one value.
func listJSONValues(value json.RawMessage) (values []string) {
	var elements []json.RawMessage
	if json.Unmarshal(value, &elements) != nil || elements == nil {
		return []string{string(value)}
	}
	for _, element := range elements {
		values = append(values, string(element))
	}
	return values
}

func (r Range) compile() (*index.Restriction, error) {
	return index.CompileRestriction(r.Prefix, r.Where)
}

// Equal reports whether both have the same prefix and the same values in the same order.
func (r Range) Equal(other Range) bool {
	return r.Prefix == other.Prefix && maps.EqualFunc(r.Where, other.Where, slices.Equal)
}

// CompileRanges returns the principal's ranges, or nil if it needs none.
func (p *Principal) CompileRanges() (restrictions index.Restrictions) {
	for _, r := range p.Ranges {
		if compiled, err := r.compile(); err == nil && !p.Admin { // a claim that does not fit its field allows nothing
			restrictions = append(restrictions, compiled)
		}
	}
	return restrictions
}

// mayRead reports whether the principal can read the body of key, or could if that were in one of its ranges.
// The front end decides the latter.
func (p *Principal) mayRead(key string) bool {
	return p.CanRead(key) || isApplicationKey(key) && slices.ContainsFunc(p.Ranges, func(r Range) bool { return strings.HasPrefix(key, r.Prefix) })
}

// RangeTemplate is a Range in which the values of some fields come from a user's token.
type RangeTemplate struct {
	Range
	claimsByField map[string]string
}

const quotedPattern = `"(?:[^"\\]|\\.)*"`

var (
	rangePrefixPattern = regexp.MustCompile(`^(` + quotedPattern + `|[^"\s]+): +`)
	rangeClausePattern = regexp.MustCompile(`^((?:` + quotedPattern + `|[^"\s=!<>])+) *= *` +
		`(?:claim\(([^()]+)\)|(` + quotedPattern + `|\[(?:` + quotedPattern + `|[^"\]])*\]|[^"\s]+))( +and +|$)`)
)

// ParseRange parses the form of the commands and of roles: PREFIX: FIELD = VALUE, with further clauses after "and".
// VALUE is JSON, or claim(NAME).
func ParseRange(text string) (RangeTemplate, error) {
	template, err := parseRangeSyntax(strings.TrimSpace(text))
	if err == nil {
		_, err = template.compile()
	}
	if err != nil {
		return RangeTemplate{}, fmt.Errorf("range %.200q is invalid: %w", text, err)
	}
	return template, nil
}

var errRangeSyntax = errors.New(`expected a key prefix, a colon, a field and a JSON value, as in: shipment/: depot = "leeds"`)

func parseRangeSyntax(text string) (RangeTemplate, error) {
	match := rangePrefixPattern.FindStringSubmatch(text)
	template := RangeTemplate{Range{Where: map[string][]string{}}, map[string]string{}}
	if match == nil {
		return template, errRangeSyntax
	}
	if template.Prefix = match[1]; match[1][0] == '"' && json.Unmarshal([]byte(match[1]), &template.Prefix) != nil {
		return template, errRangeSyntax
	}
	for hasClause := true; hasClause; hasClause = match[4] != "" {
		text = text[len(match[0]):]
		if match = rangeClausePattern.FindStringSubmatch(text); match == nil {
			return template, errRangeSyntax
		}
		field, claim, value := match[1], match[2], match[3]
		switch _, isRepeated := template.Where[field]; {
		case isRepeated:
			return template, fmt.Errorf("it has the field %q twice; write alternatives as a JSON array", field)
		case claim != "":
			template.Where[field], template.claimsByField[field] = nil, claim
		case !json.Valid([]byte(value)):
			return template, errRangeSyntax
		default:
			template.Where[field] = listJSONValues(json.RawMessage(value))
		}
	}
	return template, nil
}

// HasClaims reports whether the template needs a user's token.
func (t RangeTemplate) HasClaims() bool { return len(t.claimsByField) > 0 }

// applyClaims returns found = false if a claim has no value. Each value is encoded as JSON, so its text is never syntax.
func (t RangeTemplate) applyClaims(claims map[string]any) (_ Range, found bool) {
	applied := Range{t.Prefix, maps.Clone(t.Where)}
	for field, name := range t.claimsByField {
		claim := findClaim(claims, name)
		elements, isArray := claim.([]any)
		if !isArray {
			elements = []any{claim}
		}
		for _, element := range elements {
			switch element.(type) {
			case string, json.Number, bool:
				if encoded, err := json.Marshal(element); err == nil && element != "" {
					applied.Where[field] = append(applied.Where[field], string(encoded))
				}
			}
		}
		if len(applied.Where[field]) == 0 {
			return Range{}, false
		}
	}
	return applied, true
}
