package schema

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const shipmentSchema = `{
	"type": "object", "required": ["depot", "weightKg"], "additionalProperties": false, "x-owner": "dispatch",
	"properties": {
		"depot": {"type": "string", "pattern": "^[a-z]+$"}, "weightKg": {"type": "integer", "minimum": 0},
		"due": {"type": "string", "format": "date-time"}, "status": {"enum": ["open", "done"]},
		"stops": {"type": "array", "items": {"$ref": "#/$defs/stop"}}, "a/b": {"const": 1}, "notes": true
	},
	"$defs": {"stop": {"anyOf": [{"type": "null"}, {"type": "object", "properties": {"gate": {"type": "string"}, "next": {"$ref": "#/$defs/stop"}}}]}}
}`

const validShipment = `{"depot": "leeds", "weightKg": 500, "due": "2030-01-08T14:00:00Z", "status": "open", "stops": [{"gate": "4"}, {"gate": "7"}], "notes": "Handle with care"}`

func mustCompile(t testing.TB, text string) *Schema {
	t.Helper()
	s, err := Compile(text)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestViolationHasItsPath(t *testing.T) {
	s := mustCompile(t, shipmentSchema)
	const start = `{"depot": "leeds", "weightKg": 5`
	for value, expected := range map[string]string{
		validShipment:                      "<nil>",
		start + `.0}`:                      "<nil>",
		``:                                 `at "": it is not JSON`,
		`{"weightKg": "heavy", `:           `at "": it is not JSON`,
		start + `} {}`:                     `at "": it is not JSON`,
		"\ufeff" + start + `}`:             `at "": it is not JSON`,
		start + ", \"notes\": \"\xff\"}":   `at "": it is not valid UTF-8`,
		`{"depot": "leeds"}`:               `at "": missing property 'weightKg'`,
		start + `, "custmer": 1}`:          `at "": additional properties 'custmer'`,
		start + `, "weightKg": 5}`:         `at "": it has the member "weightKg" twice`,
		start + `.5}`:                      `at "/weightKg": got number, want integer`,
		start + `e999999999}`:              `at "/weightKg": the number has`,
		start + `, "due": "tomorrow"}`:     `at "/due": 'tomorrow' is not valid date-time`,
		start + `, "a/b": 2}`:              `at "/a~1b": value must be 1`,
		`{"depot": 1, "weightKg": "five"}`: `at "/depot": got number, want string`,
		start + `, "stops": [null, {"next": {"gate": 4}}]}`:                             `at "/stops/1/next/gate": got number, want string`,
		start + `, "notes": ` + strings.Repeat("[", 99) + strings.Repeat("]", 99) + `}`: `it has over 64 levels`,
	} {
		if err := s.Check(value, new(MaxValueSteps)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%.100s gives %v, expected %s", value, err, expected)
		}
	}
}

func TestCompileRefuses(t *testing.T) {
	path := filepath.Join(t.TempDir(), "schema.json")
	if err := os.WriteFile(path, []byte(`{}`), 0o600); err != nil {
		t.Fatal(err)
	}
	for text, expected := range map[string]string{
		`{"type": "object"`:                         "not JSON",
		`{"properties": {"a": {"requird": ["b"]}}}`: `"/properties/a/requird": the keyword is unknown`,
		`{"type": "text"}`:                          `"/type"`,
		`{"format": "regex"}`:                       `"/format"`,
		`{"pattern": "(?=a)"}`:                      "pattern",
		`{"$ref": "file://` + path + `"}`:           `"/$ref"`,
		`{"$schema": "file://` + path + `"}`:        "no URLLoader",
		`{"$ref": "#/examples/0", "examples": [{"$ref": "file://` + path + `"}]}`: "no URLLoader",
		`{"$ref": "#/$defs/absent"}`:                                  "not found",
		`{"$ref": "#/x-a", "x-a": {"format": "regex"}}`:               `"/format"`,
		`{"$ref": "#/x-a", "x-a": {"requird": ["b"]}}`:                `"/requird": the keyword is unknown`,
		`{"$schema": "https://json-schema.org/draft/2019-09/schema"}`: "neither draft",
		`{"$ref": "#/$defs/a/items", "$defs": {"a": {"$id": "urn:a", "$schema": "http://json-schema.org/draft-07/schema#", "items": {}}}}`: "neither draft",
		`{"$dynamicRef": "#a"}`:                                      "not supported",
		`{"allOf": [{"$ref": "#"}]}`:                                 "cycle",
		`{"minimum": 1e9999}`:                                        "exponent",
		`{"pattern": "(` + strings.Repeat("x", 200) + `){1000}"}`:    "instructions",
		`{"title": "` + strings.Repeat("a", MaxDocumentBytes) + `"}`: "the limit is 65536",
	} {
		if _, err := Compile(text); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%.100s gives %v, expected %s", text, err, expected)
		}
	}
	mustCompile(t, `{"$schema": "http://json-schema.org/draft-07/schema#", "items": {"$ref": "#/definitions/a"}, "definitions": {"a": {"type": "string"}}}`)
}

func TestDraft7DocumentIgnoresNoKeyword(t *testing.T) {
	s := mustCompile(t, `{"$schema": "http://json-schema.org/draft-07/schema#", "$ref": "#/definitions/any", "definitions": {"any": true},
		"prefixItems": [false], "dependentRequired": {"a": ["b"]}, "dependencies": {"c": ["b"]}, "minLength": 1}`)
	for value, isValid := range map[string]bool{`[1]`: false, `{"a": 1}`: false, `{"c": 1}`: false, `""`: false, `{"a": 1, "b": 2, "c": 3}`: true} {
		if err := s.Check(value, new(MaxValueSteps)); isValid != (err == nil) {
			t.Errorf("%s gives %v, expected valid=%v", value, err, isValid)
		}
	}
}

func TestUniqueItems(t *testing.T) {
	s := mustCompile(t, `{"items": {"uniqueItems": true}}`)
	const distinct = `null, true, false, 0, 1, -1, 0.1, "", "1", "null", [], {}, [null], [[]], [[1], 2], [[1, 2]], ["a", "b"], ["a;\"1:b"], {"a": "b"}, {"a": 1, "b": 2}`
	for added, expected := range map[string]string{
		`2`: "<nil>", `null`: "items at 0 and 20", `-0.0`: "items at 3 and 20", `10e-1`: "items at 4 and 20", `"\u0031"`: "items at 8 and 20",
		`{"b": 2.0, "a": 1}`: `at "/0": items at 19 and 20`,
	} {
		if err := s.Check("[["+distinct+", "+added+"], 5]", new(MaxValueSteps)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the added element %s gives %v, expected %s", added, err, expected)
		}
	}
}

// buildSignedTuples returns an array of count distinct arrays, which differ only in the signs of their elements.
func buildSignedTuples(count int) string {
	tuples := make([]string, count)
	for index := range tuples {
		tuples[index] = "[" + strings.NewReplacer("0", "1,", "1", "-1,").Replace(fmt.Sprintf("%b", index)) + "1]"
	}
	return "[" + strings.Join(tuples, ",") + "]"
}

// Each comparison of two numbers allocates, so the allocations count the work.
func TestUniqueItemsTakesLinearTime(t *testing.T) {
	s, value, remainingSteps := mustCompile(t, `{"uniqueItems": true}`), buildSignedTuples(500), 0
	allocationCount := testing.AllocsPerRun(1, func() {
		if remainingSteps = MaxValueSteps; s.Check(value, &remainingSteps) != nil {
			t.Error("distinct elements are refused")
		}
	})
	if stepCount := MaxValueSteps - remainingSteps; int(allocationCount) > 10*stepCount {
		t.Errorf("the check has %v allocations in %d steps, expected at most 10 per step", allocationCount, stepCount)
	}
}

func repeatElements(element string, count int) string {
	return "[" + strings.Repeat(element+",", count-1) + element + "]"
}

// costlyChecks would take the library from seconds to years, at their largest sizes.
var costlyChecks = []struct {
	name, schema string
	buildValue   func(size int) string
	maxSize      int
}{
	{"recursion", `{"oneOf": [{"items": {"$ref": "#"}}, {"items": {"$ref": "#"}}]}`, func(size int) string { return strings.Repeat("[", size) + strings.Repeat("]", size) }, 60},
	{"condition", `{"if": {"items": {"$ref": "#"}}, "then": {"items": {"$ref": "#"}}}`, func(size int) string { return strings.Repeat("[", size) + strings.Repeat("]", size) }, 60},
	{"uri", `{"allOf": ` + repeatElements(`{"format": "uri"}`, 100) + `}`, func(size int) string { return `"a:` + strings.Repeat("%20", size) + `"` }, 300_000},
	{"subschemas", `{"items": {"allOf": ` + repeatElements(`{"minimum": 1}`, 1000) + `}}`, func(size int) string { return repeatElements("0", size) }, 100_000},
	{"pattern", `{"pattern": "(a?){900}b"}`, func(size int) string { return `"` + strings.Repeat("a", size) + `"` }, 1_000_000},
	{"enum", `{"items": {"enum": ` + repeatElements("2e499", 5000) + `}}`, func(size int) string { return repeatElements("1e499", size) }, 100_000},
	{"unique", `{"uniqueItems": true}`, buildSignedTuples, 20_000},
	{"names", `{"allOf": ` + repeatElements(`{"required": ["a"]}`, 1000) + `}`, func(size int) string { return `{"` + strings.Repeat("a", size) + `": 1}` }, 1_000_000},
	{"errors", `{"items": {"type": "string"}}`, func(size int) string { return repeatElements("0", size) }, 500_000},
}

func TestCostlyCheckEndsAtTheBudget(t *testing.T) {
	for _, c := range costlyChecks {
		if err := mustCompile(t, c.schema).Check(c.buildValue(c.maxSize), new(MaxValueSteps)); !strings.Contains(fmt.Sprint(err), "over 1000000 steps") {
			t.Errorf("%s gives %v, expected the limit of steps", c.name, err)
		}
	}
	s, remainingSteps := mustCompile(t, shipmentSchema), 10
	if err := s.Check(validShipment, &remainingSteps); !errors.Is(err, ErrTooManySteps) {
		t.Errorf("a small budget gives %v, expected ErrTooManySteps", err)
	}
	large := `{"depot": "leeds", "weightKg": 5, "stops": ` + repeatElements(`{"gate": "north"}`, 55_000) + `}`
	if err := s.Check(large, new(MaxValueSteps)); err != nil {
		t.Errorf("a value of %d bytes gives %v, expected it to be valid", len(large), err)
	}
}

func BenchmarkCheck(b *testing.B) {
	run := func(name string, s *Schema, value string) {
		b.Run(name, func(b *testing.B) {
			remainingSteps := 0
			for b.ReportAllocs(); b.Loop(); {
				remainingSteps = MaxValueSteps
				_ = s.Check(value, &remainingSteps)
			}
			b.ReportMetric(float64(MaxValueSteps-remainingSteps), "steps")
		})
	}
	run("shipment", mustCompile(b, shipmentSchema), validShipment)
	for _, c := range costlyChecks { // at about the largest size that the library is given
		s, size := mustCompile(b, c.schema), c.maxSize
		for strings.Contains(fmt.Sprint(s.Check(c.buildValue(size), new(MaxValueSteps))), "steps") {
			size = size * 9 / 10
		}
		run(c.name, s, c.buildValue(size))
	}
}

func TestLimitsOfAnySizeKeepTheirMeaning(t *testing.T) {
	for _, limit := range []string{"9223372036854775807", "9223372036854775808", "18446744073709551616", "1e400"} {
		for keyword, value := range map[string]string{"Length": `"a"`, "Items": "[1]", "Properties": `{"a": 1}`, "Contains": "[1]"} {
			for prefix, isValid := range map[string]bool{"min": false, "max": true} {
				text := fmt.Sprintf(`{"allOf": [{"contains": true, "%s%s": %s}]}`, prefix, keyword, limit)
				if err := mustCompile(t, text).Check(value, new(MaxValueSteps)); isValid != (err == nil) {
					t.Errorf("%s gives %v for %s, expected valid=%t", text, err, value, isValid)
				}
			}
		}
	}
}

func TestOtherDialectIsRefusedAndDisablesNoStoredKeyword(t *testing.T) {
	const core = `"$schema": "https://json-schema.org/draft/2020-12/meta/core"`
	for _, text := range []string{
		`{` + core + `, "items": {"type": "string"}}`,
		`{"items": {"$id": "urn:a", "$schema": "https://json-schema.org/draft/2020-12/meta/applicator", "type": "string"}}`,
		`{"items": {"$ref": "#/$defs/a/$defs/b"}, "$defs": {"a": {"$id": "urn:a", ` + core + `, "$defs": {"b": {"type": "string"}}}}}`,
		`{` + core + `, "items": {"$id": "urn:a", ` + core + `, "type": "string"}}`,
	} {
		if _, err := Compile(text); !strings.Contains(fmt.Sprint(err), "neither draft") {
			t.Errorf("%s gives %v, expected a refusal of its dialect", text, err)
		}
		set := CompileSet(&wire.Schema{Document: text})
		for value, isValid := range map[string]bool{`["a"]`: true, `[1]`: false} {
			if _, violation, _ := set.CheckValue("key", value, new(MaxValueSteps)); isValid != (violation == nil) {
				t.Errorf("the stored %s gives %v for %s, expected valid=%t", text, violation, value, isValid)
			}
		}
	}
	mustCompile(t, `{"$schema": "https://json-schema.org/draft/2020-12/schema", "properties": {"$schema": {"const": {`+core+`}}}}`)
}

func TestLoneSurrogateIsOneCharacterThatEqualsNoOther(t *testing.T) {
	for _, test := range []struct{ document, valid, invalid string }{
		{`{"uniqueItems": true}`, `["\ud800", "\ud801", "\ufffd", "\ud800\u0041"]`, `["\ud800", "\uD800"]`},
		{`{"const": "\ud800"}`, `"\uD800"`, `"\ud801"`},
		{`{"enum": ["\ufffd", "\udc00"]}`, `"\udc00"`, `"\ud800"`},
		{`{"required": ["\ud800"]}`, `{"\ud800": 1, "\ud801": 1}`, `{"\ud801": 1}`},
		{`{"properties": {"\ud800": {"$ref": "#/$defs/\ud801"}}, "$defs": {"\ud801": false}}`, `{"\ud801": 1}`, `{"\ud800": 1}`},
		{`{"maxLength": 2}`, `"\ud800\ud83d\ude00"`, `"\ud800\u0041b"`},
		{`{"propertyNames": {"minLength": 2}}`, `{"\ud800é": 1}`, `{"\ud800": 1}`},
		{`{"pattern": "^.$"}`, `"\ud800"`, `"\ud800\ud800"`},
		{`{"pattern": "^\ud800$"}`, `"\ud800"`, `"\ufffd"`},
		{`{"pattern": "^\\\\Q\\Q.\ud800.\\E$"}`, `"\\Q.\ud800."`, `"\\Q.\ud801."`},
		{`{"pattern": "^[^\ud800-\udfff]*$"}`, `"\ufffd"`, `"a\udabc"`},
		{`{"pattern": "^[\udfff-\ud800a]$"}`, `"a"`, `"b"`},
		{`{"patternProperties": {"\ud800": false}}`, `{"\ud801": 1}`, `{"a\ud800": 1}`},
		{`{"format": "json-pointer"}`, `"/\ud800"`, `"\ud800"`},
	} {
		set := CompileSet(&wire.Schema{Document: test.document})
		for value, isValid := range map[string]bool{test.valid: true, test.invalid: false} {
			if _, violation, _ := set.CheckValue("key", value, new(MaxValueSteps)); isValid != (violation == nil) {
				t.Errorf("%s gives %v for %s, expected valid=%t", test.document, violation, value, isValid)
			}
		}
	}
}

// Its dialect ignores "allOf", so 65449ab saw no cycle.
func TestStoredSchemaWithACycleInAnIgnoredKeywordAcceptsValues(t *testing.T) {
	set := CompileSet(&wire.Schema{Document: `{"$schema": "https://json-schema.org/draft/2020-12/meta/core", "allOf": [{"$ref": "#"}]}`})
	_, violation, err := set.CheckValue("key", `1`, new(MaxValueSteps))
	if violation != nil || err != nil {
		t.Errorf("got the violation %v and the error %v, expected neither", violation, err)
	}
	set = CompileSet(&wire.Schema{Document: `{"allOf": [{"$ref": "#"}]}`})
	if _, violation, err = set.CheckValue("key", `1`, new(MaxValueSteps)); violation == nil && err == nil {
		t.Error("a cycle in draft 2020-12 has accepted a value")
	}
}

func TestOnlySelectedBranchesOfARecursiveSchemaCount(t *testing.T) {
	var branches []string
	for kind := range 5 {
		branches = append(branches, fmt.Sprintf(`{"if": {"properties": {"kind": {"const": %d}}}, "then": {"properties": {"rule": {"$ref": "#"}}}}`, kind))
	}
	for _, text := range []string{
		`{"required": ["kind"], "allOf": [` + strings.Join(branches, ",") + `]}`,
		`{"required": ["kind"], "if": {"required": ["a"]}, "then": {"properties": {"rule": {"$ref": "#"}}}, "else": {"properties": {"rule": {"$ref": "#"}}}}`,
	} {
		for leaf, expected := range map[string]string{`{"kind": 9}`: "<nil>", `{}`: "missing property"} {
			value := strings.Repeat(`{"kind": 3, "rule": `, 60) + leaf + strings.Repeat("}", 60)
			if err := mustCompile(t, text).Check(value, new(20_000)); !strings.Contains(fmt.Sprint(err), expected) {
				t.Errorf("%s gives %v for the leaf %s, expected %s", text, err, leaf, expected)
			}
		}
	}
}

func TestSummaryHasNoPartOfTheValue(t *testing.T) {
	set := CompileSet(&wire.Schema{Document: `{"additionalProperties": false, "required": ["a"], "properties": {
		"a": {"format": "email", "maximum": 1, "propertyNames": {"maxLength": 6}, "additionalProperties": {"items": {"type": "null"}}},
		"b/c": {"pattern": "^a"}, "d": {"not": {}}}}`})
	for value, expected := range map[string]string{
		`{"a": "secret"}`:           `/a: it does not fit the keyword "format"`,
		`{"a": 4711}`:               `/a: it does not fit the keyword "maximum"`,
		`{"a": {"secret": [1]}}`:    `/a/*/*: got number, want null`,
		`{"a": {"secrets": 1}}`:     `: it does not fit the keyword "maxLength"`,
		`{"a": 1, "b/c": "secret"}`: `/b~1c: it does not fit the keyword "pattern"`,
		`{"a": 1, "d": "secret"}`:   `/d: it does not fit`,
		`{"a": 1, "secret": 1}`:     `: it does not fit the keyword "additionalProperties"`,
		`{}`:                        `: missing property 'a'`,
		`{"s": {"t": 1, "t": 2}}`:   `/*: it has a member twice`,
		`secret`:                    `: it is not JSON`,
	} {
		if violation := set.SummarizeViolation("key", value); violation.GetPath()+": "+violation.GetMessage() != expected {
			t.Errorf("%s gives %v, expected %s", value, violation, expected)
		}
	}
}
