package index

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Restriction is a right to read the objects under a prefix while their fields have certain values. It names no index,
// so no change of the catalog can widen it. It is immutable.
type Restriction struct {
	prefix  string
	clauses []clause
}

// clause requires one field to have one of some values.
type clause struct {
	// projection has only that field, so a body meets the clause exactly if any index on the field lists it under such a value.
	projection    *Index
	encodedValues map[string]bool
}

// CompileRestriction takes the allowed values of each field, as JSON texts. A field without values allows nothing.
func CompileRestriction(prefix string, valuesByField map[string][]string) (*Restriction, error) {
	if len(valuesByField) == 0 || len(valuesByField) > MaxFieldCount {
		return nil, fmt.Errorf("it has %d fields, expected 1 to %d", len(valuesByField), MaxFieldCount)
	}
	r := &Restriction{prefix: prefix}
	for _, text := range slices.Sorted(maps.Keys(valuesByField)) {
		projection, err := Compile(&wire.CatalogIndex{Definition: &wire.IndexDefinition{
			Name: "range", Prefix: prefix, Fields: []string{text}, PartitionCount: MinPartitionCount, EncodingVersion: lastEncoding,
		}})
		if err == nil {
			err = projection.checkGrammar()
		}
		if err != nil {
			return nil, err
		}
		added := clause{projection, map[string]bool{}}
		for _, value := range valuesByField[text] {
			encoded, err := projection.fields[0].encodeLiteral(value)
			if err != nil {
				return nil, err
			} else if encoded == encodedNull {
				return nil, errors.New("it has the value null, which would match every object without the field")
			}
			added.encodedValues[encoded] = true
		}
		r.clauses = append(r.clauses, added)
	}
	return r, nil
}

func (c *clause) isMetBy(key string, d *document) bool {
	var changes Changes
	return c.projection.addChanges(&changes, key, nil, d) == nil && slices.ContainsFunc(changes.Added, func(entryKey string) bool {
		_, sortKey, _ := ParseEntryKey(entryKey)
		return c.encodedValues[sortKey[:measureValue(sortKey)]]
	})
}

// isImpliedBy reports whether c holds for every object with an entry in x whose sort key starts with head.
func (c *clause) isImpliedBy(x *Index, head string) bool {
	own := &c.projection.fields[0]
	isAllowed := func(f *field, encoded string) bool {
		return f.text == own.text && slices.Equal(f.path, own.path) && f.label == own.label && c.encodedValues[encoded]
	}
	for i := range x.fields {
		length := measureValue(head)
		if isAllowed(&x.fields[i], head[:length]) {
			return true
		}
		head = head[length:]
	}
	return slices.ContainsFunc(x.conditions, func(other condition) bool {
		return (other.operator == "=" || other.operator == "==") && isAllowed(&other.field, other.operand)
	})
}

// Restrictions allows what any of its elements does.
type Restrictions []*Restriction

// CoversKey reports whether some body of the object with key would be allowed.
func (rs Restrictions) CoversKey(key string) bool {
	return !strings.HasPrefix(key, keyspace.SystemPrefix) &&
		slices.ContainsFunc(rs, func(r *Restriction) bool { return strings.HasPrefix(key, r.prefix) })
}

// AllowsItem reports whether item is an existing body that meets a restriction.
func (rs Restrictions) AllowsItem(item *wire.Item) bool {
	if item.Absent || item.Counter != "" || !rs.CoversKey(item.Key) {
		return false
	}
	d := &document{content: item.Content}
	return slices.ContainsFunc(rs, func(r *Restriction) bool {
		return strings.HasPrefix(item.Key, r.prefix) && !slices.ContainsFunc(r.clauses, func(c clause) bool { return !c.isMetBy(item.Key, d) })
	})
}

// AllowsEntries reports whether every object is allowed that has an entry in x whose sort key starts with head.
func (rs Restrictions) AllowsEntries(x *Index, head string) bool {
	return slices.ContainsFunc(rs, func(r *Restriction) bool {
		return strings.HasPrefix(x.Definition.Prefix, r.prefix) &&
			!slices.ContainsFunc(r.clauses, func(c clause) bool { return !c.isImpliedBy(x, head) })
	})
}
