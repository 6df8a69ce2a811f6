package jsonedit

import (
	"fmt"
	"slices"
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

func TestValueThatDecodesToItsDefaultMustBeReplaced(t *testing.T) {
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
	}
	for original, test := range map[string]struct {
		assignZero func(*order)
		path       string
	}{
		`{"priority":"rush"}`:             {func(value *order) { value.Priority = 0 }, ".priority"},
		`{"pointer":"rush"}`:              {func(value *order) { *value.Pointer = 0 }, ".pointer"},
		`{"byName":{"a":"rush"}}`:         {func(value *order) { value.ByName["a"] = 0 }, ".byName.a"},
		`{"cargo":{"hazard":true}}`:       {func(value *order) { value.Cargo = cargo{} }, ".cargo"},
		`{"ratio":1e-60}`:                 {func(value *order) { value.Ratio = 0 }, ".ratio"},
		`{"parts":[{"Priority":"rush"}]}`: {func(value *order) { value.Parts[0].Priority = 0 }, ".parts[0].Priority"},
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
