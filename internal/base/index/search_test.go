package index

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestEntriesOfArraysAndFoldedStrings(t *testing.T) {
	for _, test := range []struct {
		fields, condition, value string
		expected                 []string // the values of each entry
	}{
		{"a[]", "", `{"a":["y","x",2,"y",2.0]}`, []string{"2", `"x"`, `"y"`}},
		{"a[]", "", `{"a":[]}`, []string{"null"}},
		{"a[]", "", `{}`, []string{"null"}},
		{"a[]", "", `{"a":[1`, []string{"null"}},
		{"a[]", "", `{"a":"x"}`, []string{`"x"`}},
		{"a[]", "", `{"a":[[1],{},null,""]}`, []string{"null", `""`}},
		{"n a[] m", "", `{"a":[1,2],"n":3,"m":4}`, []string{"3 1 4", "3 2 4"}},
		{"a.b[].c:nocase", "", `{"a":{"b":[{"c":"X"},{"c":"x"},{}]}}`, []string{"null", `"x"`}},
		{`"a.b"[].c`, "", `{"a.b":{"c":1}}`, []string{"1"}},
		{`"a[]"`, "", `{"a":[1],"a[]":2}`, []string{"2"}},
		{"a[]:time", "", `{"a":["2030-01-08","2030-01-08T01:00+01"]}`, []string{`"2030-01-08"`}},
		{"a:nocase", "", `{"a":7}`, []string{"7"}},
		{"n", "a[] = x", `{"a":["y","x"],"n":1}`, []string{"1"}},
		{"n", "a[] != x", `{"a":["y","x"],"n":1}`, nil},
		{"n", "a[] = null", `{"a":[],"n":1}`, []string{"1"}},
		{"n", "a[] = null", `{"a":[[]],"n":1}`, nil},
		{"n", "a:nocase = Acme", `{"a":"ACME","n":1}`, []string{"1"}},
	} {
		definition := &wire.IndexDefinition{Fields: strings.Fields(test.fields), EncodingVersion: strictEncoding}
		if test.condition != "" {
			definition.Conditions = []string{test.condition}
		}
		_, x := compileCatalog(definition)
		entryKeys, err := x.ListEntryKeys("k", encodeContent(test.value))
		hasValues := func(entryKey, values string) bool {
			_, sortKey, _ := ParseEntryKey(entryKey)
			expected, _ := x.EncodeValues(strings.Fields(values)...)
			return sortKey == expected+encodeString("k", orderedKeyBytes)
		}
		if err = errors.Join(err, x.checkGrammar()); err != nil || !slices.EqualFunc(entryKeys, test.expected, hasValues) {
			t.Errorf("%v has the entries %q and the error %v", test, entryKeys, err)
		}
	}
}

func TestArrayChangesOnlyTheEntriesOfChangedElements(t *testing.T) {
	catalog, _ := compileCatalog(&wire.IndexDefinition{Fields: []string{"a[]"}, IsUnique: true, EncodingVersion: strictEncoding})
	newBody := func(value string) wire.Body { return wire.Body{Content: encodeContent(value), Exists: true} }
	changes, err := catalog.DeriveChanges("k", newBody(`{"a":[1,2,3]}`), newBody(`{"a":[3,null,1,1]}`))
	if err != nil || len(changes.Removed) != 1 || len(changes.Added) != 1 || !IsUniqueEntryKey(changes.Removed[0]) || IsUniqueEntryKey(changes.Added[0]) {
		t.Errorf("the changes are %q with the error %v, expected to remove a unique entry and add one of null", changes, err)
	}
	if _, err := catalog.DeriveChanges("k", wire.Body{}, newBody(`{"a":[1,1e999]}`)); !errors.Is(err, ErrUnfitValue) {
		t.Errorf("the error of an element that does not fit is %v, expected ErrUnfitValue", err)
	}
}

func TestInvalidArrayFieldsAreRefused(t *testing.T) {
	for _, fields := range []string{"a[].b[]", "a[][]", "[]", "a[0]", "a[]:ref", "a[] b[]", "a[] b:ref", "a:time:nocase", "a:nocase:time", "a:nocase[]"} {
		if _, failure := newRegistry().CreateIndex(&wire.IndexDefinition{Name: "x", Fields: strings.Fields(fields)}, wire.Version3); failure == nil {
			t.Errorf("the fields %q are accepted", fields)
		}
	}
}

// The earliest element would delete an object whose others lie in the future.
func TestExpiryByAnArrayIsRefused(t *testing.T) {
	definition := &wire.IndexDefinition{Name: "x", Fields: []string{"stops[].due:time"}, ExpireAfterSeconds: new(uint32(0))}
	if _, failure := newRegistry().CreateIndex(definition, wire.Version3); !strings.Contains(failure.GetMessage(), "without []") {
		t.Errorf("the failure is %v, expected one that names the array", failure)
	}
}

func TestFoldedFieldMatchesValuesPrefixesAndBounds(t *testing.T) {
	_, x := compileCatalog(&wire.IndexDefinition{Fields: []string{"a:nocase"}, EncodingVersion: strictEncoding})
	for _, test := range []struct {
		value    string
		query    *wire.Query
		expected bool
	}{
		{"Acme", &wire.Query{Equal: []string{`"ACME"`}}, true},
		{"Straße", &wire.Query{Equal: []string{`"STRASSE"`}}, true},
		{"Cafe\u0301", &wire.Query{Equal: []string{`"CAFÉ"`}}, true},
		{"Café", &wire.Query{Equal: []string{`"CAFE"`}}, false},
		{"ΟΔΟΣΤΡΩΜΑ", &wire.Query{Prefix: "οδος"}, true},
		{"acme steel", &wire.Query{Prefix: "ACME S"}, true},
		{"bolt", &wire.Query{Start: `"B"`, End: `"C"`}, true},
		{"Zinc", &wire.Query{End: `"c"`}, false},
	} {
		sortKey, _ := x.EncodeValues(`"` + test.value + `"`)
		start, end, err := x.EncodeRange(test.query.Equal, test.query)
		if isMatch := start <= sortKey && sortKey < end; err != nil || isMatch != test.expected {
			t.Errorf("%v matches %q: %t, with the error %v", test.query, test.value, isMatch, err)
		}
	}
}

// Stored entries depend on the folding, so no update of Go or of golang.org/x/text may change it.
func TestFoldingOfEveryCharacterIsFrozen(t *testing.T) {
	for encoding, expected := range map[uint32]string{strictEncoding: "44cd31fd69e48d49", foldedCherokeeEncoding: "8adb19b584768ece"} {
		hash := sha256.New()
		folded, _ := parseField("a:nocase", encoding)
		for r := range unicode.MaxRune + 1 {
			if utf8.ValidRune(r) {
				hash.Write([]byte(folded.foldCase(string(r))))
			}
		}
		if digest := fmt.Sprintf("%.8x", hash.Sum(nil)); digest != expected {
			t.Errorf("the digest of the characters that encoding %d has folded is %s, expected %s", encoding, digest, expected)
		}
	}
}

func TestCasesOfEveryCharacterFoldAlike(t *testing.T) {
	folded, _ := parseField("a:nocase", lastEncoding)
	for r := range unicode.MaxRune + 1 {
		other := unicode.SimpleFold(r)
		if other != r && unicode.Is(foldedCharacters, r) && unicode.Is(foldedCharacters, other) && folded.foldCase(string(r)) != folded.foldCase(string(other)) {
			t.Errorf("%U and %U are folded differently", r, other)
		}
	}
}
