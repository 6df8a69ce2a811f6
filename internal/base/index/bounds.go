package index

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// objectKeyField stands for the object's key, which orders the entries whose fields are all equal.
var objectKeyField = field{text: "key", kind: referenceField}

// ListsReferrers reports whether the index has an entry for every reference of every object that it covers, by target.
func (x *Index) ListsReferrers() bool {
	return len(x.fields) == 1 && x.fields[0].selectsAnyLabel && len(x.conditions) == 0 && !x.Definition.IsUnique
}

// EncodeRange returns the sort keys [start, end) of the entries whose first fields have the values equal, and whose
// next field is within the prefix and the bounds of query.
func (x *Index) EncodeRange(equal []string, query *wire.Query) (start, end string, err error) {
	head, err := x.EncodeValues(equal...)
	if err != nil || query.Prefix+query.Start+query.End == "" {
		return head, head + PrefixEnd, err
	}
	next := boundedField{&objectKeyField, orderedKeyBytes}
	if len(equal) < len(x.fields) {
		next = boundedField{&x.fields[len(equal)], orderedStringBytes}
	} else if x.Definition.IsUnique {
		return "", "", fmt.Errorf("index %q is unique and the query has a value for each field, so it can have no prefix, start or end",
			x.Definition.Name)
	}
	if start, end, err = next.encodeRange(query); err != nil {
		return "", "", fmt.Errorf("index %q: %w", x.Definition.Name, err)
	}
	return head + start, head + end, nil
}

type boundedField struct {
	*field
	orderedBytes int
}

func (f boundedField) encodeRange(query *wire.Query) (start, end string, err error) {
	lower, lowerErr := f.encodeBound(query.Start)
	upper, upperErr := f.encodeBound(query.End)
	if err := errors.Join(lowerErr, upperErr); err != nil {
		return "", "", err
	}
	if start, end = findTypeRange(lower + upper); lower != "" {
		if start = lower; query.ExcludesStart {
			start += PrefixEnd
		}
	}
	if upper != "" {
		if end = upper; query.IncludesEnd {
			end += PrefixEnd
		}
	}
	if query.Prefix == "" {
		return start, end, nil
	}
	if f.kind == timeField {
		return "", "", fmt.Errorf("field %q is a time, so the query can have no prefix; use start and end", f.text)
	}
	prefix, err := f.encodeOrderedString(query.Prefix)
	prefix = strings.TrimSuffix(prefix, "\x00")
	return max(start, prefix), min(end, keyspace.FindPrefixEnd(prefix)), err
}

// encodeBound returns "" for an empty literal.
func (f boundedField) encodeBound(literal string) (string, error) {
	if literal == "" {
		return "", nil
	}
	encoded, err := f.encodeLiteral(literal)
	if err == nil && encoded[0] == stringTag {
		return f.encodeOrderedString(gjson.Parse(literal).Str)
	}
	return encoded, err
}

func (f boundedField) encodeOrderedString(text string) (string, error) {
	if f.ignoresCase {
		text = f.foldCase(text)
	}
	if !isFullyOrdered(text, f.orderedBytes) {
		return "", fmt.Errorf("bound %.40q has %d bytes, but field %q is ordered only by its first %d", text, len(text), f.text, f.orderedBytes)
	}
	return encodeString(text, f.orderedBytes), f.checkFolding(text)
}

// findTypeRange returns the range of the values that have the JSON type of encoded, or all values for null and for "".
func findTypeRange(encoded string) (start, end string) {
	switch {
	case encoded == "" || encoded[:1] == encodedNull:
		return "", PrefixEnd
	case encoded[0] < negativeTag:
		return encodedFalse, string(negativeTag)
	case encoded[0] <= positiveTag:
		return string(negativeTag), string(positiveTag + 1)
	}
	return encoded[:1], string(rune(encoded[0] + 1))
}
