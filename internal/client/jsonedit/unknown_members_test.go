package jsonedit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

const refused = "refused"

// applyEdit returns stored after modify, or refused.
func applyEdit[T any](t *testing.T, stored string, modify func(*T)) string {
	t.Helper()
	document, err := Decode[T]([]byte(stored))
	if err != nil {
		t.Fatal(err)
	}
	modify(&document.Value)
	text, err := document.Encode()
	if err != nil {
		return refused
	}
	return string(text)
}

func expectEdit[T any](t *testing.T, stored string, modify func(*T), expected string) {
	t.Helper()
	if actual := applyEdit(t, stored, modify); actual != expected {
		t.Errorf("%s: got %s, expected %s", stored, actual, expected)
	}
}

func TestOmittedZeroStructKeepsUnknownMembers(t *testing.T) {
	type size struct{ Width int }
	type cargo struct {
		Kg     int
		Size   size  `json:",omitzero"`
		Pallet *size `json:",omitzero"`
	}
	type truck struct {
		Load cargo `json:"cargo,omitzero"`
	}
	clearLoad := func(value *truck) { value.Load = cargo{} }
	expectEdit(t, `{"cargo":{"Kg":12,"seal":"S"}}`, clearLoad, `{"cargo":{"Kg":0,"seal":"S"}}`)
	expectEdit(t, `{"cargo":{"Kg":12},"x":1}`, clearLoad, `{"x":1}`)
	expectEdit(t, `{"CARGO":{"Size":{"Width":1,"unit":"m"},"Pallet":{"Width":2,"x":1}}}`, clearLoad, `{"CARGO":{"Size":{"Width":0,"unit":"m"}}}`)
	type fleet struct{ Trucks []*truck }
	expectEdit(t, `{"Trucks":[{"cargo":{"Kg":12,"seal":"S"}}]}`, func(value *fleet) { clearLoad(value.Trucks[0]) }, `{"Trucks":[{"cargo":{"Kg":0,"seal":"S"}}]}`)
	type trailers map[string]struct{ truck }
	expectEdit(t, `{"a":{"cargo":{"Kg":1,"seal":"A"}},"b":{"cargo":{"Kg":2,"seal":"B"}}}`,
		func(value *trailers) { *value = trailers{"a": {}} }, `{"a":{"cargo":{"Kg":0,"seal":"A"}}}`)
}

type shipmentLine struct{ Shipment, Sequence int }

// formatLines gives the first phoneCount lines an unknown member with their index.
func formatLines(lines []shipmentLine, phoneCount int) string {
	var texts []string
	for index, line := range lines {
		text := fmt.Sprintf(`{"Shipment":%d,"Sequence":%d`, line.Shipment, line.Sequence)
		if index < phoneCount {
			text += fmt.Sprintf(`,"phone":%d`, index)
		}
		texts = append(texts, text+"}")
	}
	return "[" + strings.Join(texts, ",") + "]"
}

func TestElementsThatMoveAndChangeAreNotMatchedByIndex(t *testing.T) {
	type lines = []shipmentLine
	stored := formatLines(lines{{901, 1}, {902, 2}}, 2)
	for _, modified := range []lines{{{900, 1}, {901, 2}, {902, 3}}, {{901, 1}, {77, 2}, {902, 3}}, {{902, 1}, {901, 2}}, {{902, 15}, {901, 40}}} {
		expectEdit(t, stored, func(value *lines) { *value = modified }, refused)
		expectEdit(t, " "+formatLines(lines{{901, 1}, {902, 2}}, 0), func(value *lines) { *value = modified }, formatLines(modified, 0))
	}
	type delivery struct {
		Address  struct{ City string }
		Sequence int
	}
	expectEdit(t, `[{"Address":{"City":"York"},"Sequence":10,"x":1},{"Address":{"City":"Hull"},"Sequence":20,"x":2}]`, func(value *[]delivery) {
		slices.Reverse(*value)
		(*value)[0].Sequence, (*value)[1].Sequence = 10, 20
	}, refused)
	type visit struct {
		StopID string
		Minute int
	}
	expectEdit(t, `[{"StopID":"depot","Minute":480},{"StopID":"york","Minute":540,"x":1},{"StopID":"depot","Minute":600}]`,
		func(value *[]visit) { *value = []visit{{"depot", 480}, {"hull", 540}, {"york", 600}, {"depot", 660}} }, refused)
}

func TestEditsWithoutAMergeKeyAreMatchedByIndex(t *testing.T) {
	type lines = []shipmentLine
	for name, test := range map[string]struct{ stored, modified lines }{
		"increment of each sequence": {lines{{901, 1}, {902, 2}, {903, 3}}, lines{{901, 2}, {902, 3}, {903, 4}}},
		"increment of each number":   {lines{{60, 1}, {120, 2}, {180, 3}}, lines{{120, 1}, {180, 2}, {240, 3}}},
		"swapped sequences":          {lines{{901, 1}, {902, 2}, {903, 3}}, lines{{901, 2}, {902, 1}, {903, 3}}},
		"transfer of a number":       {lines{{100, 1}, {0, 2}}, lines{{0, 1}, {100, 2}}},
		"increment and append":       {lines{{901, 1}}, lines{{901, 2}, {950, 1}}},
		"append of an equal number":  {lines{{5, 1}, {6, 2}}, lines{{5, 1}, {6, 2}, {5, 3}}},
	} {
		t.Run(name, func(t *testing.T) {
			count := len(test.stored)
			expectEdit(t, formatLines(test.stored, count), func(value *lines) { *value = test.modified }, formatLines(test.modified, count))
		})
	}
}

// Adding 1 to each Shipment gives the same encodings, and must keep the phones at their indexes.
func TestRemovalWithAppendAndRenumberingShiftsNoUnknownMembers(t *testing.T) {
	modified := []shipmentLine{{902, 1}, {903, 2}}
	actual := applyEdit(t, formatLines([]shipmentLine{{901, 1}, {902, 2}}, 2), func(value *[]shipmentLine) { *value = modified })
	var violation error
	if strings.Contains(actual, `"phone":0`) {
		violation = fmt.Errorf("an element has the phone of the removed one: %s", actual)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestMoveToAnotherPathLosesNoUnknownMembers(t *testing.T) {
	type event struct{ ID, Text string }
	type schedule struct {
		Open, Closed []stop
		Current      *stop
		Events       []event
	}
	const stored = `{"Open":[{"id":"a","phone":1},{"id":"b","done":false}]}`
	expectEdit(t, stored, func(s *schedule) { s.Closed, s.Open = s.Open[:1], s.Open[1:] }, refused)
	expectEdit(t, stored, func(s *schedule) { s.Closed, s.Open = []stop{{"a", true}}, s.Open[1:] }, refused)
	expectEdit(t, stored, func(s *schedule) { s.Closed, s.Open = s.Open, nil }, refused)
	expectEdit(t, stored, func(s *schedule) { s.Current, s.Open = &s.Open[0], s.Open[1:] }, refused)
	expectEdit(t, `{"x":{"id":"a","phone":1}}`, func(m *map[string]stop) { *m = map[string]stop{"y": (*m)["x"]} }, refused)
	type order struct{ Open, Closed []shipmentLine }
	expectEdit(t, `{"Open":[{"Sequence": 1, "phone": 1}]}`, func(o *order) { o.Closed, o.Open = o.Open, nil }, refused)

	expectEdit(t, stored, func(s *schedule) { s.Closed, s.Open = s.Open[1:], s.Open[:1] }, `{"Open":[{"id":"a","phone":1}],"Closed":[{"id":"b"}]}`)
	expectEdit(t, `{"Open":[{"id":"a","phone":1}],"Closed":[{"id":"a"}]}`, func(s *schedule) { s.Open = nil }, `{"Open":null,"Closed":[{"id":"a"}]}`)
	expectEdit(t, `{"Events":[{"ID":"a","Text":"t","x":1}]}`, func(s *schedule) { s.Events, s.Current = nil, &stop{ID: "a"} }, `{"Events":null,"Current":{"id":"a"}}`)
}
