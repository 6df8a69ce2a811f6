// Package index derives the entries of declared indexes from objects.
//
// An entry is a system object whose value is the key of the indexed object. Its own key is
//
//	"\x00index/{#" partition "}" index ID "/" sort key
//
// so each partition of an index is one range of one shard. A sort key is the encoded values of the fields,
// and then the encoded object key, or uniqueSuffix if no other object may have those values. Sort keys
// are valid UTF-8, and their byte order is the order of the index, also across partitions.
package index

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The limits of definitions.
const (
	MaxIndexCount      = 64
	MaxFieldCount      = 4
	MaxConditionCount  = 8
	maxExpressionBytes = 512
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Index is a compiled wire.CatalogIndex. It is immutable.
type Index struct {
	ID         uint64
	State      wire.IndexState
	Definition *wire.IndexDefinition
	// AwaitsReplacement is set if the index is suspended, and queries should be repeated.
	AwaitsReplacement bool
	// OrderHash is the same for indexes that differ only in their IDs, partition counts, expiry, or the folding of Cherokee. It exceeds every ID.
	OrderHash uint64
	// FormerID is that of a replaced index with the same order, or 0. See KeepsFormerPosition.
	FormerID uint64

	fields     []field
	conditions []condition
	// listPrefixes returns the key prefix of each partition.
	listPrefixes func() []string
}

// Compile returns an error that is meant for the definition's author if source is invalid.
func Compile(source *wire.CatalogIndex) (*Index, error) {
	definition := source.GetDefinition()
	if err := checkLimits(definition); err != nil {
		return nil, err
	}
	x := &Index{
		ID: source.Id, FormerID: source.FormerId, State: source.State, Definition: definition,
		AwaitsReplacement: source.AwaitsReplacement, OrderHash: hashOrder(definition),
	}
	repeatedCount := 0
	for _, text := range definition.Fields {
		parsed, err := parseField(text, definition.EncodingVersion)
		if err != nil {
			return nil, err
		}
		x.fields = append(x.fields, parsed)
		if parsed.isRepeated() {
			repeatedCount++
		}
	}
	if repeatedCount > 1 {
		return nil, fmt.Errorf("index %q has %d fields that are references or arrays, expected at most 1", definition.Name, repeatedCount)
	}
	if definition.ExpireAfterSeconds != nil && (x.fields[0].kind != timeField || x.fields[0].isRepeated()) {
		return nil, fmt.Errorf("index %q expires objects, but its first field is %q, expected PATH:time without []", definition.Name, definition.Fields[0])
	}
	for _, text := range definition.Conditions {
		parsed, err := parseCondition(text, definition.EncodingVersion)
		if err != nil {
			return nil, err
		}
		x.conditions = append(x.conditions, parsed)
	}
	x.listPrefixes = sync.OnceValue(x.formatPartitionPrefixes)
	return x, nil
}

func checkLimits(d *wire.IndexDefinition) error {
	switch {
	case !namePattern.MatchString(d.GetName()):
		return fmt.Errorf("index name %.100q is invalid: expected 1 to 64 letters, digits and the characters . _ -, starting with a letter or digit",
			d.GetName())
	case len(d.Prefix) > keyspace.MaxKeyBytes || !utf8.ValidString(d.Prefix) || strings.HasPrefix(d.Prefix, keyspace.SystemPrefix):
		return fmt.Errorf("prefix %.100q of index %q is not the start of a valid key", d.Prefix, d.Name)
	case d.EncodingVersion > lastEncoding:
		return fmt.Errorf("index %q has encoding version %d, expected at most %d; it is from a later release", d.Name, d.EncodingVersion, lastEncoding)
	case len(d.Fields) == 0 || len(d.Fields) > MaxFieldCount:
		return fmt.Errorf("index %q has %d fields, expected 1 to %d", d.Name, len(d.Fields), MaxFieldCount)
	case len(d.Conditions) > MaxConditionCount:
		return fmt.Errorf("index %q has %d conditions, expected at most %d", d.Name, len(d.Conditions), MaxConditionCount)
	}
	return checkPartitions(d)
}

// IsReadable reports whether the index is complete, and not being dropped (H10).
func (x *Index) IsReadable() bool { return x.State == wire.IndexState_INDEX_STATE_READY }

// CoversKey reports whether the object with key may have entries.
func (x *Index) CoversKey(key string) bool {
	return strings.HasPrefix(key, x.Definition.Prefix) && !strings.HasPrefix(key, keyspace.SystemPrefix)
}

// hasField reports whether isMatch accepts a field of the index or of a condition.
func (x *Index) hasField(isMatch func(*field) bool) bool {
	for i := range x.fields {
		if isMatch(&x.fields[i]) {
			return true
		}
	}
	for i := range x.conditions {
		if isMatch(&x.conditions[i].field) {
			return true
		}
	}
	return false
}

// IsConstraint reports whether the index is unique, or refuses some values with ErrUnfitValue.
func (x *Index) IsConstraint() bool {
	return x.Definition.IsUnique || x.hasField(func(f *field) bool { return f.isStrict && f.kind != referenceField })
}

// DependsOnLabel reports whether a reference with label can affect the entries of its object.
func (x *Index) DependsOnLabel(label string) bool {
	return x.hasField(func(f *field) bool { return f.selectsLabel(label) })
}

// EncodeValues returns the start of the sort keys whose first fields have values, each of which is a JSON scalar.
// All those sort keys are below the result plus PrefixEnd.
func (x *Index) EncodeValues(values ...string) (string, error) {
	if len(values) > len(x.fields) {
		return "", fmt.Errorf("the query has %d values, but index %q has %d fields", len(values), x.Definition.Name, len(x.fields))
	}
	var sortKey strings.Builder
	for i, value := range values {
		encoded, err := x.fields[i].encodeLiteral(value)
		if err == nil {
			err = x.fields[i].checkFolding(gjson.Parse(value).Str)
		}
		if err != nil {
			return "", fmt.Errorf("index %q: %w", x.Definition.Name, err)
		}
		sortKey.WriteString(encoded)
	}
	return sortKey.String(), nil
}
