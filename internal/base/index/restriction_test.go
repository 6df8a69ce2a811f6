package index

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var restrictedValues = []string{
	`"leeds"`, `"leeds2"`, `"Leeds"`, `"leeds\u0000"`, `""`, `7`, `7.0`, `-7`, `0`, `true`, `null`, `"7"`, `["leeds"]`, `["york", "Leeds", 7]`,
	`"` + strings.Repeat("x", 200) + `1"`, `"` + strings.Repeat("x", 200) + `2"`,
}

// Whatever a query of a restricted client can list must be an object that the client may read, and a query by the
// restricted field must be allowed.
func TestAllowedEntriesBelongToAllowedObjects(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawValue := func(label string) string { return rapid.SampledFrom(restrictedValues).Draw(t, label) }
		drawField := func(label string) string {
			return rapid.SampledFrom([]string{"a", "a", "a[]", "a:nocase"}).Draw(t, label)
		}
		allowed, own, a := drawValue("allowed"), drawField("restricted field"), drawField("indexed field")
		restriction, err := CompileRestriction("s/", map[string][]string{own: {allowed}})
		if err != nil {
			if allowed != "null" && allowed[0] != '[' {
				t.Fatal(err)
			}
			return
		}
		definition := &wire.IndexDefinition{
			Name: "x", Prefix: rapid.SampledFrom([]string{"", "s/", "s/1"}).Draw(t, "prefix"), PartitionCount: 2, EncodingVersion: lastEncoding,
			Fields:     rapid.SampledFrom([][]string{{a}, {"b"}, {a, "b"}, {"b", a}, {"t:time", a}, {"r:ref", "a"}}).Draw(t, "fields"),
			Conditions: rapid.SampledFrom([][]string{nil, nil, {a + " = leeds"}, {a + " != leeds"}, {"a >= 7"}, {"b = leeds"}}).Draw(t, "conditions"),
		}
		x, err := Compile(&wire.CatalogIndex{Definition: definition})
		if err != nil {
			t.Fatal(err)
		}
		value := fmt.Appendf(nil, `{"a": %s, "b": %s, "t": "2030-01-08"}`, drawValue("a"), drawValue("b"))
		item := &wire.Item{Key: rapid.SampledFrom([]string{"s/1", "t/1"}).Draw(t, "key"), Content: wire.Encode(&wire.Content{Value: value})}
		entryKeys, _ := x.ListEntryKeys(item.Key, item.Content)
		rights := Restrictions{restriction}
		for _, entryKey := range entryKeys {
			_, sortKey, _ := ParseEntryKey(entryKey)
			for length := range len(sortKey) + 1 {
				if rights.AllowsEntries(x, sortKey[:length]) && !rights.AllowsItem(item) {
					t.Fatalf("the entries from %q are allowed, but their object %s is not", sortKey[:length], value)
				}
			}
			hasField := a == own && len(entryKeys) == 1 && slices.Contains(definition.Fields, a)
			if hasField && definition.Prefix != "" && rights.AllowsItem(item) && !rights.AllowsEntries(x, sortKey) {
				t.Fatalf("object %s is allowed, but its entry %q is not", value, sortKey)
			}
		}
	})
}

func TestRestrictionNeedsEveryField(t *testing.T) {
	restriction, err := CompileRestriction("s/", map[string][]string{"depot": {`"leeds"`, `"york"`}, "open": {"true"}})
	if err != nil {
		t.Fatal(err)
	}
	for value, expected := range map[string]bool{
		`{"depot": "york", "open": true}`: true, `{"depot": "hull", "open": true}`: false, `{"depot": "york"}`: false, `{"depot": "york", "open": true`: false,
		`{"depot": "york", "open": true, "depot": "hull"}`: false,
	} {
		item := &wire.Item{Key: "s/1", Content: wire.Encode(&wire.Content{Value: json.RawMessage(value)})}
		if isAllowed := (Restrictions{restriction}).AllowsItem(item); isAllowed != expected {
			t.Errorf("AllowsItem is %v for %s, expected %v", isAllowed, value, expected)
		}
	}
}

func TestOneElementMustMeetAllClausesOnItsArray(t *testing.T) {
	restriction, err := CompileRestriction("s/", map[string][]string{
		"members[].user:nocase": {`"ann"`}, "members[].role": {`"owner"`, `"editor"`}, "tags[]": {`"open"`},
	})
	if err != nil {
		t.Fatal(err)
	}
	rights := Restrictions{restriction}
	for members, expected := range map[string]bool{
		`[{"user": "bob", "role": "owner"}, {"user": "Ann", "role": "editor"}]`: true, `{"user": "ann", "role": "owner"}`: true,
		`[{"user": "bob", "role": "owner"}, {"user": "ann", "role": "banned"}]`: false, `[{"role": "owner"}, {"user": "ann"}]`: false, `[]`: false,
	} {
		value := fmt.Appendf(nil, `{"tags": ["new", "open"], "members": %s}`, members)
		if isAllowed := rights.AllowsItem(&wire.Item{Key: "s/1", Content: wire.Encode(&wire.Content{Value: value})}); isAllowed != expected {
			t.Errorf("AllowsItem is %v for %s, expected %v", isAllowed, value, expected)
		}
	}
	x, err := Compile(&wire.CatalogIndex{Definition: &wire.IndexDefinition{
		Name: "x", Prefix: "s/", PartitionCount: 2, EncodingVersion: lastEncoding,
		Fields: []string{"due"}, Conditions: []string{"members[].user:nocase = ann", "members[].role = owner", "tags[] = open"},
	}})
	if err != nil {
		t.Fatal(err)
	}
	if rights.AllowsEntries(x, "") {
		t.Error("the entries of an index whose conditions different elements may meet are allowed")
	}
}
