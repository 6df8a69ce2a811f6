package index

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ambiguousConditions are accepted by encoding version 0, which takes the text on each side as one name or string.
var ambiguousConditions = []string{
	"status != 'open'", "status != ‘open’", "status != “open”", "status != `open`", `status != "open`, "status != open;",
	"status = open and weight > 100", `status != "open" && pinned != true`, "status != open, pinned != true", "status != open or late",
	"status != open|late", "status != (open, late)", "status != open*", "status != $STATUS", "depot = New York",
	"truck:ref = NULL", "hazmat = True", "hazmat != FALSE", "truck != None", "truck != nil", "truck != undefined",
	"weight > 1,000", "weight > 10kg", "weight > .5", "weight > +5", "month != 01", "weight < capacity", "hazmat > false", "weight > null",
	"not pinned = true", "'status' != open", "$.status != open", "stops[0] != leeds", "stops.0 != leeds", "lower(status) != open",
	"name > \"" + strings.Repeat("a", 200) + `"`,
}

func newDefinition(conditions ...string) *wire.IndexDefinition {
	return &wire.IndexDefinition{Name: "old", Fields: []string{"created:time"}, Conditions: conditions, ExpireAfterSeconds: new(uint32(0))}
}

func TestAmbiguousDefinitionsAreRefused(t *testing.T) {
	definitions := []*wire.IndexDefinition{{Name: "glob", Prefix: "shipment/*", Fields: []string{"a"}}}
	for _, text := range append([]string{"status <> open", "status in (open)", "truck is null", "status === open", "!pinned"}, ambiguousConditions...) {
		definitions = append(definitions, newDefinition(text))
	}
	for _, text := range []string{"carrier,number", "carrier number", "due desc", "-due", "stops[0]", "$.a", "a->b", "'a'", `"a"b`, `"a\x"`, "a,b:ref", "a.*"} {
		definitions = append(definitions, &wire.IndexDefinition{Name: "field", Fields: []string{text}})
	}
	for _, definition := range definitions {
		for _, clusterVersion := range []wire.ClusterVersion{wire.Version2, wire.Version3} {
			registry := newRegistry()
			if _, failure := registry.CreateIndex(definition, clusterVersion); failure.GetCode() != wire.Code_CODE_INVALID || len(registry.Records) > 0 {
				t.Errorf("at cluster version %d, %v has the failure %v, expected an invalid request", clusterVersion, definition, failure)
			}
		}
	}
}

func TestConditionsSelectWhatTheyState(t *testing.T) {
	content := encodeContent(`{"status":"open","depot":"New York","zip":"01234","weight":1000,"hazmat":true,"day":"2027-01-08","größe":"s",`+
		`"due date":"2027-01-08 10:00+01","a.b":{"0":1},"a=b":"'x'","$id":{"@type":"x-1"}}`, "truck=truck/{leeds}/7", "*=7a")
	for text, needsVersion3 := range map[string]bool{
		"status = open": false, `status=="open"`: false, "status != done": false, `depot = "New York"`: false, `zip = "01234"`: false,
		"weight >= 1e3": false, "hazmat = true": false, "driver = null": false, "day <= 2027-01-08": false, `depot > "New"`: false,
		"größe = s": false, "$id.@type = x-1": false, "truck:ref = truck/{leeds}/7": false, "depot:ref = null": false, "*:ref = 7a": false,
		"day:time < 2027-01-08T00:00:01Z": false, "day:time < 2027-01-08 00:01+00": true, "day:utctime = 2027-01-08 00:00": true,
		`"due date":time = 2027-01-08T09:00:00Z`: true, `"a.b"."0" = 1`: true, `"a=b" = "'x'"`: true, `"*":ref != truck/{leeds}/7`: true,
	} {
		for _, clusterVersion := range []wire.ClusterVersion{wire.Version2, wire.Version3} {
			registry := newRegistry()
			_, failure := registry.CreateIndex(newDefinition(text), clusterVersion)
			if isRefused := needsVersion3 && clusterVersion == wire.Version2; (failure != nil) != isRefused {
				t.Errorf("at cluster version %d, %s has the failure %v, expected isRefused=%t", clusterVersion, text, failure, isRefused)
			} else if !isRefused {
				x := compileRecord(registry.Records[0])
				if entryKeys, err := x.ListEntryKeys("key", content); len(entryKeys) != 1 || x.Definition.EncodingVersion != clusterVersion-wire.Version2 {
					t.Errorf("at cluster version %d, %v has the entries %q and the error %v, expected one entry", clusterVersion, x.Definition, entryKeys, err)
				}
			}
		}
	}
}

func TestStoredAmbiguousConditionKeepsItsEntriesAndDeletesNothing(t *testing.T) {
	for _, text := range append([]string{`"status" != open`}, ambiguousConditions...) {
		registry := newVersion2Registry(newDefinition(text))
		status := registry.ListStatuses(1)[0]
		_, resumeFailure := registry.SetExpiryPaused("old", false)
		if AllowsExpiry(registry.Records[0]) || !status.IsExpiryPaused || !strings.Contains(status.Warning, "expiry is stopped") || resumeFailure == nil {
			t.Errorf("%s has the status %v, and its resumption the failure %v; expected a stopped expiry", text, status, resumeFailure)
		}
		if id, failure := registry.CreateIndex(newDefinition(text), wire.Version3); id != 1 {
			t.Errorf("the declaration of the existing index with %s has the failure %v", text, failure)
		}
	}
	registry := newVersion2Registry(newDefinition("status != 'open'"))
	for value, expectedCount := range map[string]int{`{"status":"open"}`: 1, `{"status":"'open'"}`: 0} {
		if entryKeys, _ := compileRecord(registry.Records[0]).ListEntryKeys("key", encodeContent(value)); len(entryKeys) != expectedCount {
			t.Errorf("%s has the entries %q, expected %d as in cluster version 2", value, entryKeys, expectedCount)
		}
	}
	if !AllowsExpiry(newVersion2Registry(newDefinition("status != open")).Records[0]) {
		t.Error("an unambiguous stored condition stops the expiry")
	}
}

func TestArgumentInAnotherLanguagesSpellingIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"New York": `"New York"`, "01234": `"01234"`, "10.0.0.1": `"10.0.0.1"`, "+441132": `"+441132"`, "O'Neill": `"O'Neill"`, "": `""`,
		"null": "null", `"NULL"`: `"NULL"`, "-1.5": "-1.5",
		"'open'": "", "NULL": "", "True": "", "None": "", "1,000": "", ".5": "", `"open`: "",
	} {
		if literal, err := ParseArgument(text); literal != expected || (err != nil) != (expected == "") {
			t.Errorf("%s is parsed as %s with the error %v, expected %q", text, literal, err, expected)
		}
	}
}

func TestArrayOrObjectIsNotNullInACondition(t *testing.T) {
	for value, isNull := range map[string]bool{`{}`: true, `{"hold":null}`: true, `{"hold":{"case":7}}`: false, `{"hold":["court"]}`: false, `{"hold":[]}`: false} {
		for text, isExpected := range map[string]bool{"hold = null": isNull, "hold != null": !isNull, "hold = court": false, "hold != court": true} {
			registry, content := newRegistry(), encodeContent(value)
			registry.CreateIndex(newDefinition(text), wire.Version3)
			x := compileRecord(registry.Records[0])
			entryKeys, err := x.ListEntryKeys("key", content)
			if description := x.DescribeUnfitValue("key", content); (len(entryKeys) > 0) != isExpected || err != nil || description != "" {
				t.Errorf("with %s, %s has the entries %q, the error %v and the description %q, expected an entry: %t", text, value, entryKeys, err, description, isExpected)
			}
		}
	}
	registry := newVersion2Registry(&wire.IndexDefinition{Name: "free", Fields: []string{"a"}, Conditions: []string{"hold = null"}})
	if entryKeys, _ := compileRecord(registry.Records[0]).ListEntryKeys("key", encodeContent(`{"hold":[]}`)); len(entryKeys) != 1 {
		t.Errorf("the entries are %q, expected 1 as in cluster version 2", entryKeys)
	}
	registry.expectStatuses(t, "1 ready true")
}
