package index

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Restriction is a right to read the objects under a prefix while their fields have certain values. It names no index,
// so no change of the catalog can widen it. It is immutable.
type Restriction struct {
	prefix  string
	clauses []clause
	// arrayGroups has the clauses of each array that has several. One element must meet them all.
	arrayGroups [][]clause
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
	for i, first := range r.clauses {
		if !slices.ContainsFunc(r.clauses[:i], first.sharesArray) {
			group := slices.DeleteFunc(slices.Clone(r.clauses), func(other clause) bool { return !first.sharesArray(other) })
			if len(group) > 1 {
				r.arrayGroups = append(r.arrayGroups, group)
			}
		}
	}
	return r, nil
}

func (c *clause) getField() *field { return &c.projection.fields[0] }

func (c *clause) sharesArray(other clause) bool {
	a, b := c.getField(), other.getField()
	return a.arrayDepth > 0 && slices.Equal(a.path[:a.arrayDepth], b.path[:b.arrayDepth])
}

// hasMatchingElement reports whether one element of the array of group meets all its clauses.
func hasMatchingElement(group []clause, d *document) (found bool) {
	elements := *group[0].getField()
	elements.path = elements.path[:elements.arrayDepth]
	d.visitMembers(&elements, func(element gjson.Result) {
		found = found || !slices.ContainsFunc(group, func(c clause) bool {
			encoded, _ := c.getField().encodeMember(followPath(element, c.getField().path[elements.arrayDepth:])) // null if it does not fit
			return !c.encodedValues[encoded]
		})
	})
	return found
}

func (r *Restriction) allowsDocument(key string, d *document) bool {
	return strings.HasPrefix(key, r.prefix) &&
		!slices.ContainsFunc(r.clauses, func(c clause) bool { return !c.isMetBy(key, d) }) &&
		!slices.ContainsFunc(r.arrayGroups, func(group []clause) bool { return !hasMatchingElement(group, d) })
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
	own := c.getField()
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
	return slices.ContainsFunc(rs, func(r *Restriction) bool { return r.allowsDocument(item.Key, d) })
}

// AllowsEntries reports whether every object is allowed that has an entry in x whose sort key starts with head. No index
// implies one of arrayGroups, because each of its fields and conditions takes any element.
func (rs Restrictions) AllowsEntries(x *Index, head string) bool {
	return slices.ContainsFunc(rs, func(r *Restriction) bool {
		return strings.HasPrefix(x.Definition.Prefix, r.prefix) && len(r.arrayGroups) == 0 &&
			!slices.ContainsFunc(r.clauses, func(c clause) bool { return !c.isImpliedBy(x, head) })
	})
}
