package index

import (
	"encoding/json"
	"math/big"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func compileCatalog(definition *wire.IndexDefinition) (*Catalog, *Index) {
	definition.Name, definition.PartitionCount = "test", DefaultPartitionCount
	catalog := MustCompileCatalog(&wire.IndexCatalog{Version: 1, Indexes: []*wire.CatalogIndex{{Id: 7, Definition: definition}}})
	return catalog, catalog.FindByName("test")
}

// encodeContent takes references as "label=key".
func encodeContent(value string, refs ...string) []byte {
	content := &wire.Content{Value: []byte(value)}
	for _, ref := range refs {
		label, key, _ := strings.Cut(ref, "=")
		content.Refs = append(content.Refs, &wire.Ref{Label: label, Key: key})
	}
	return wire.Encode(content)
}

func TestEncodingOrdersNumbersExactly(t *testing.T) {
	numbers := rapid.StringMatching(`-?(0|[1-9][0-9]{0,20})(\.[0-9]{1,4})?([eE][-+]?[0-9]{1,2})?`)
	rapid.Check(t, func(t *rapid.T) {
		first, second := numbers.Draw(t, "first"), numbers.Draw(t, "second")
		firstValue, _ := new(big.Rat).SetString(first)
		secondValue, _ := new(big.Rat).SetString(second)
		firstEncoded, _ := encodeNumber(first)
		secondEncoded, _ := encodeNumber(second)
		decoded, isNumber := decodeNumber(firstEncoded)
		if decodedValue, _ := new(big.Rat).SetString(decoded); !isNumber || decodedValue.Cmp(firstValue) != 0 {
			t.Fatalf("%q is decoded as %q", firstEncoded, decoded)
		}
		if actual, expected := strings.Compare(firstEncoded, secondEncoded), firstValue.Cmp(secondValue); actual != expected {
			t.Fatalf("%q and %q compare as %d, expected %d", firstEncoded, secondEncoded, actual, expected)
		}
	})
}

func TestEncodingOrdersTuplesOfStrings(t *testing.T) {
	_, x := compileCatalog(&wire.IndexDefinition{Fields: []string{"a", "b"}})
	tuples := rapid.SliceOfN(rapid.StringOfN(rapid.RuneFrom([]rune("\x00\x01\x02as~é")), 0, 3, -1), 2, 2)
	rapid.Check(t, func(t *rapid.T) {
		encodeTuple := func(tuple []string) string {
			first, _ := json.Marshal(tuple[0])
			second, _ := json.Marshal(tuple[1])
			encoded, _ := x.EncodeValues(string(first), string(second))
			return encoded
		}
		first, second := tuples.Draw(t, "first"), tuples.Draw(t, "second")
		if actual, expected := strings.Compare(encodeTuple(first), encodeTuple(second)), slices.Compare(first, second); actual != expected {
			t.Fatalf("the tuples compare as %d, expected %d", actual, expected)
		}
	})
}

func TestEncodingOrdersTypesAndTimes(t *testing.T) {
	for field, ascending := range map[string][]string{
		"a":      {`null`, `false`, `true`, `-1e9`, `0`, `9007199254740992`, `9007199254740993`, `""`, `"0"`},
		"a:time": {`null`, `"0000-01-01"`, `"2027-01-08T12:00:00+02:00"`, `"2027-01-08T11:00:00Z"`, `"2027-01-08T11:00:00.5Z"`, `"9999-12-31"`},
	} {
		_, x := compileCatalog(&wire.IndexDefinition{Fields: []string{field}})
		previousEnd := ""
		for _, value := range ascending {
			encoded, err := x.EncodeValues(value)
			if err != nil || encoded < previousEnd {
				t.Errorf("%s is encoded as %q with error %v, expected at least %q", value, encoded, err, previousEnd)
			}
			previousEnd = encoded + PrefixEnd
		}
	}
}

func TestEntriesOfAnObject(t *testing.T) {
	for _, test := range []struct {
		fields, conditions, value, refs string
		expected                        []string // the values of each entry
	}{
		{"a b.c", "", `{"b":{"c":2.0},"a":"x"}`, "", []string{`"x" 2`}},
		{"a b", "", `{"a":[1],"c":1}`, "", []string{"null null"}},
		{"a", "", `{"a":1`, "", []string{"null"}},
		{"a", "", `{"a":1,"b":` + strings.Repeat("[", 10_000) + strings.Repeat("]", 10_000) + "}", "", []string{"null"}},
		{"a", "", `{"a":1,"a":2}`, "", []string{"2"}},
		{"a:time", "", `{"a":"tomorrow"}`, "", []string{"null"}},
		{"a", "s=open n>=2", `{"a":1,"s":"open","n":2}`, "", []string{"1"}},
		{"a", "n<2", `{"a":1}`, "", nil},
		{"a", "n!=2", `{"a":1}`, "", []string{"1"}},
		{"a", "truck:ref=null", `{"a":1}`, "depot=d", []string{"1"}},
		{"a", "truck:ref=null", `{"a":1}`, "truck=t", nil},
		{"*:ref", "", ``, "a=x b=x a=y", []string{`"x"`, `"y"`}},
		{"*:ref", "", ``, "", nil},
		{"a truck:ref b", "", `{"a":1,"b":2}`, "truck=t depot=d", []string{`1 "t" 2`}},
		{"truck:ref b", "", `{"b":2}`, "depot=d", []string{`null 2`}},
	} {
		_, x := compileCatalog(&wire.IndexDefinition{Fields: strings.Fields(test.fields), Conditions: strings.Fields(test.conditions)})
		entryKeys, err := x.ListEntryKeys("key", encodeContent(test.value, strings.Fields(test.refs)...))
		hasValues := func(entryKey, values string) bool {
			id, sortKey, _ := ParseEntryKey(entryKey)
			prefix, err := x.EncodeValues(strings.Fields(values)...)
			return err == nil && id == x.ID && sortKey == prefix+"skey\x00"
		}
		if err != nil || !slices.EqualFunc(entryKeys, test.expected, hasValues) {
			t.Errorf("%+v: the entries are %q, with error %v", test, entryKeys, err)
		}
	}
}

func TestUniqueEntriesCollideUnlessAValueIsNull(t *testing.T) {
	_, x := compileCatalog(&wire.IndexDefinition{Fields: []string{"a"}, IsUnique: true})
	for value, isUnique := range map[string]bool{`"x"`: true, `null`: false} {
		first, _ := x.ListEntryKeys("first!", encodeContent(`{"a":`+value+`}`))
		second, _ := x.ListEntryKeys("second", encodeContent(`{"a":`+value+`}`))
		prefixes := x.ListPartitionPrefixes(value)
		isListed := slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(first[0], prefix) })
		if slices.Equal(first, second) != isUnique || IsUniqueEntryKey(first[0]) != isUnique || len(prefixes) == 1 != isUnique || !isListed {
			t.Errorf("value %s has the entries %q and %q, and the partitions %q", value, first, second, prefixes)
		}
	}
}

func TestLongValuesKeepDistinctAndValidKeys(t *testing.T) {
	_, x := compileCatalog(&wire.IndexDefinition{Fields: []string{"a", "a", "a", "a"}})
	long, isSeen := strings.Repeat("🚚", 255), map[string]bool{}
	for _, suffixes := range []string{"11", "12", "21"} {
		entryKeys, _ := x.ListEntryKeys("key"+long+suffixes[:1], encodeContent(`{"a":"abc`+long+suffixes[1:]+`"}`))
		if key := entryKeys[0]; isSeen[key] || len(key) > keyspace.MaxEntryKeyBytes || !utf8.ValidString(key) {
			t.Errorf("entry key %q of %d bytes is repeated or invalid", key, len(key))
		}
		isSeen[entryKeys[0]] = true
	}
}

func TestChangesAreTheDifferenceOfTheEntries(t *testing.T) {
	catalog, x := compileCatalog(&wire.IndexDefinition{Fields: []string{"a", "to:ref", "b"}, Conditions: []string{"a!=3"}})
	rapid.Check(t, func(t *rapid.T) {
		drawBody := func() (wire.Body, []string) {
			value := rapid.StringMatching(`\{"a":[1-3],"b":(1|null)\}|`).Draw(t, "value")
			if value == "" {
				return wire.Body{}, nil
			}
			content := encodeContent(value, rapid.SliceOfN(rapid.StringMatching(`(to|other)=[xyz]`), 0, 4).Draw(t, "refs")...)
			entryKeys, _ := x.ListEntryKeys("key", content)
			return wire.Body{Content: content, Exists: true}, entryKeys
		}
		subtractKeys := func(keys, others []string) []string {
			return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return slices.Contains(others, key) })
		}
		previous, before := drawBody()
		next, after := drawBody()
		changes, err := catalog.DeriveChanges("key", previous, next)
		if err != nil || !slices.Equal(changes.Removed, subtractKeys(before, after)) || !slices.Equal(changes.Added, subtractKeys(after, before)) {
			t.Fatalf("the changes from %q to %q are %q, with error %v", before, after, changes, err)
		}
	})
}

func TestInvalidDefinitionsNameTheCause(t *testing.T) {
	for expected, edit := range map[string]func(*wire.IndexDefinition){
		`name "a b"`:                             func(d *wire.IndexDefinition) { d.Name = "a b" },
		"has 0 fields":                           func(d *wire.IndexDefinition) { d.Fields = nil },
		`field "a:date"`:                         func(d *wire.IndexDefinition) { d.Fields = []string{"a:date"} },
		"2 fields that are references or arrays": func(d *wire.IndexDefinition) { d.Fields = []string{"a:ref", "b:ref"} },
		`condition "a<>1"`:                       func(d *wire.IndexDefinition) { d.Conditions = []string{"a<>1"} },
		"an RFC 3339 time":                       func(d *wire.IndexDefinition) { d.Conditions = []string{"a:time<soon"} },
		"has 1 partitions":                       func(d *wire.IndexDefinition) { d.PartitionCount = 1 },
		"start of a valid key":                   func(d *wire.IndexDefinition) { d.Prefix = keyspace.SystemPrefix },
	} {
		definition := &wire.IndexDefinition{Name: "test", Fields: []string{"a"}, PartitionCount: DefaultPartitionCount}
		edit(definition)
		if _, err := Compile(&wire.CatalogIndex{Definition: definition}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}
