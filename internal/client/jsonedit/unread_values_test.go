package jsonedit

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// priority decodes every name that it does not know to zero.
type priority int

var priorityNames = []string{"none", "urgent"}

func (p priority) MarshalText() ([]byte, error) { return []byte(priorityNames[p]), nil }

func (p *priority) UnmarshalText(text []byte) error {
	*p = priority(max(0, slices.Index(priorityNames, strings.ToLower(string(text)))))
	return nil
}

func TestValueThatDecodesToZeroMustBeReplaced(t *testing.T) {
	type part struct {
		UnknownFields
		Priority priority
	}
	type order struct {
		Priority priority            `json:"priority,omitempty"`
		Pointer  *priority           `json:"pointer,omitempty"`
		ByName   map[string]priority `json:"byName,omitempty"`
		Cargo    cargo               `json:"cargo,omitzero"`
		Ratio    float32             `json:"ratio,omitempty"`
		Parts    []part              `json:"parts,omitempty"`
		List     priorityList        `json:"list,omitempty"`
		Service  service             `json:"service,omitzero"`
	}
	for original, test := range map[string]struct {
		assignZero func(*order)
		path       string
	}{
		`{"priority":"rush"}`:                      {func(value *order) { value.Priority = 0 }, ".priority"},
		`{"pointer":"rush"}`:                       {func(value *order) { *value.Pointer = 0 }, ".pointer"},
		`{"byName":{"a":"rush"}}`:                  {func(value *order) { value.ByName["a"] = 0 }, ".byName.a"},
		`{"cargo":{"hazard":true}}`:                {func(value *order) { value.Cargo = cargo{} }, ".cargo"},
		`{"list":["rush"]}`:                        {func(value *order) { value.List = nil }, ".list"},
		`{"service":{"days":0,"priority":"rush"}}`: {func(value *order) { value.Service.Priority = 0 }, ".service"},
		`{"ratio":1e-60}`:                          {func(value *order) { value.Ratio = 0 }, ".ratio"},
		`{"parts":[{"Priority":"rush"}]}`:          {func(value *order) { value.Parts[0].Priority = 0 }, ".parts[0].Priority"},
	} {
		expectEdit(t, original, test.assignZero, "after: "+test.path)
	}
	expectEdit(t, `{"priority":"rush","parts":[{"Priority":"rush"}]}`, func(value *order) { value.Priority, value.Parts = 1, nil }, `{"priority":"urgent"}`)
	const known = `{"priority":"URGENT","byName":{"a":""},"cargo":{"kg":1,"hazard":true}}`
	expectEdit(t, known, func(*order) {}, known)

	var decoded part
	if err := Unmarshal([]byte(`{"Priority":"rush"}`), &decoded); err != nil {
		t.Fatal(err)
	}
	if encoded, err := Marshal(decoded); err == nil {
		t.Errorf("Marshal gives %s, expected a refusal", encoded)
	}
}

// retryOptions has a nonzero default.
type retryOptions struct {
	Retries int  `json:"retries"`
	Urgent  bool `json:"urgent,omitempty"`
}

func (o *retryOptions) UnmarshalJSON(text []byte) error {
	type alias retryOptions
	*o = retryOptions{Retries: 3}
	return json.Unmarshal(text, (*alias)(o))
}

// minuteOfDay panics on a text without a colon.
type minuteOfDay int

func (m minuteOfDay) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%02d:%02d", m/60, m%60), nil
}

func (m *minuteOfDay) UnmarshalText(text []byte) error {
	parts := strings.Split(string(text), ":")
	hours, _ := strconv.Atoi(parts[0])
	minutes, err := strconv.Atoi(parts[1])
	*m = minuteOfDay(60*hours + minutes)
	return err
}

// lenientFlag decodes every value except true and 1 to false.
type lenientFlag bool

func (f *lenientFlag) UnmarshalJSON(text []byte) error {
	*f = string(text) == "true" || string(text) == "1"
	return nil
}

// priorityList drops each name that decodes to zero.
type priorityList []priority

func (l *priorityList) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, (*[]priority)(l))
	*l = slices.DeleteFunc(*l, func(element priority) bool { return element == 0 })
	return err
}

// service has its own decoding, so its fields have no description.
type service struct {
	Priority priority `json:"priority"`
	Days     int      `json:"days"`
}

func (s *service) UnmarshalJSON(text []byte) error {
	type alias service
	return json.Unmarshal(text, (*alias)(s))
}

func TestSpellingsOfDefaultsAndUnknownMembersStay(t *testing.T) {
	type load struct {
		Options  *retryOptions `json:"options,omitempty"`
		Opens    minuteOfDay   `json:"opens,omitempty"`
		Flag     *lenientFlag  `json:"flag,omitempty"`
		Priority priority      `json:"priority,omitempty"`
		Cargo    cargo         `json:"cargo,omitzero"`
		Count    int           `json:"count"`
	}
	for _, member := range []string{
		`"options":{"retries":3,"urgent":false}`, `"options":{"retries":3,"note":"x"}`, `"options":{"note":"x"}`,
		`"options":{"retries":0,"urgent":false}`, `"opens":"9:05"`, `"opens":"0:00"`, `"flag":0`, `"flag":"false"`, `"flag":1`,
		`"priority":"NONE"`, `"cargo":{"kg":0,"hazard":true}`, `"cargo":{"KG":0,"hazard":true}`, `"cargo":{"weight":0}`,
	} {
		expectEdit(t, "{"+member+"}", func(value *load) { value.Count++ }, "{"+member+`,"count":1}`)
	}
}

func TestCopyOfAPartlyReadArrayOrMapIsRefused(t *testing.T) {
	type load struct {
		Position, Previous *[2]float64         `json:",omitempty"`
		Track, OldTrack    [][2]float64        `json:",omitempty"`
		Names, OldNames    []priority          `json:",omitempty"`
		ByName, OldByName  map[string]priority `json:",omitempty"`
	}
	const position, track = `{"Position":[1,2,3]}`, `{"Track":[[0,0],[1,2,3]]}`
	expectEdit(t, position, func(value *load) { value.Previous = value.Position }, "after: ")
	expectEdit(t, position, func(value *load) { value.Previous, value.Position = value.Position, nil }, "after: ")
	expectEdit(t, position, func(value *load) { value.Track, value.Position = [][2]float64{*value.Position}, nil }, "after: ")
	expectEdit(t, track, func(value *load) { value.OldTrack, value.Track = value.Track, nil }, "after: ")
	expectEdit(t, track, func(value *load) { value.Position, value.Track = &value.Track[1], nil }, "after: ")
	expectEdit(t, `{"Names":["rush"],"OldNames":["urgent"]}`,
		func(value *load) { value.OldNames, value.Names = append(value.OldNames, value.Names...), nil }, "after: ")
	expectEdit(t, `{"ByName":{"a":"rush"}}`, func(value *load) { value.OldByName, value.ByName = value.ByName, nil }, "after: ")

	expectEdit(t, position, func(value *load) { value.Previous = &[2]float64{4, 5} }, `{"Position":[1,2,3],"Previous":[4,5]}`)
	expectEdit(t, track, func(value *load) { value.Track = value.Track[:0] }, `{}`)
	expectEdit(t, `[[1,2,3]]`, func(value *[][2]float64) { *value = (*value)[:0] }, `[]`)
}

func TestCopyOfAPartlyReadValueIsRefused(t *testing.T) {
	type truck struct {
		Loaded, Spare cargo   `json:",omitzero"`
		Queue         []cargo `json:",omitempty"`
		Any           any     `json:",omitempty"`
		Count         int     `json:",omitempty"`
	}
	const partial = `{"kg":1,"hazard":true}`
	for _, edit := range []func(*truck){
		func(value *truck) { value.Spare = value.Loaded },
		func(value *truck) { value.Spare, value.Loaded = value.Loaded, cargo{} },
		func(value *truck) { value.Spare, value.Loaded = cargo{value.Loaded.Kg + 1}, cargo{} },
		func(value *truck) { value.Queue, value.Loaded = []cargo{{value.Loaded.Kg + 1}}, cargo{} },
		func(value *truck) { value.Any, value.Loaded = value.Loaded, cargo{} },
	} {
		expectEdit(t, `{"Loaded":`+partial+`}`, edit, "after: ")
	}
	expectEdit(t, `{"Queue":[`+partial+`]}`, func(value *truck) { value.Loaded, value.Queue = value.Queue[0], nil }, "after: ")
	expectEdit(t, `{"a":`+partial+`}`, func(byName *map[string]cargo) { *byName = map[string]cargo{"b": (*byName)["a"]} }, "after: ")

	const original = `{"Loaded":` + partial + `,"Spare":{"kg":2}}`
	expectEdit(t, original, func(value *truck) { value.Loaded, value.Count = cargo{}, 1 }, `{"Spare":{"kg":2},"Count":1}`)
	expectEdit(t, original, func(value *truck) { value.Spare.Kg++ }, `{"Loaded":`+partial+`,"Spare":{"kg":3}}`)
}

// Only the decoder knows whether "frozen" is a spelling of the nonzero grade, or an unknown name that defaults to it.
func TestAssignmentOfAnEqualNonzeroValueReplacesItsStoredName(t *testing.T) {
	type load struct{ Grade grade }
	const original = `{"Grade":"frozen"}`
	expectEdit(t, original, func(*load) {}, original)
	var violation error
	if actual := applyEdit(original, func(value *load) { value.Grade = 2 }); actual == original {
		violation = fmt.Errorf("an assignment of chilled stores %s, expected that name or a refusal", actual)
	}
	knownbug.ExpectFailure(t, violation)
}

// Both functions leave the same bytes, so no encoding of the Go value is right for both.
func TestOnlyAnAssignedZeroReplacesAnAbsentMember(t *testing.T) {
	type invoice struct{ Billed bool }
	expectEdit(t, `{}`, func(value *invoice) { value.Billed = false }, `{"Billed":false}`)
	var violation error
	if actual := applyEdit(`{}`, func(*invoice) {}); actual != `{}` {
		violation = fmt.Errorf("a function that assigns nothing stores %s, expected {}", actual)
	}
	knownbug.ExpectFailure(t, violation)
}
