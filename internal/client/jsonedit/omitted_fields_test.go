package jsonedit

import (
	"testing"
	"time"
)

type optionalStop struct {
	ID        string
	Surcharge float64           `json:",omitempty"`
	Tags      []string          `json:",omitempty"`
	ArrivedAt time.Time         `json:",omitzero"`
	Position  struct{ Lat int } `json:",omitzero"`
}

func TestStoredZeroOfAnOmittedFieldIsNoUnknownMember(t *testing.T) {
	type tour struct{ Open, Done []optionalStop }
	finishStops := func(value *tour) { value.Done, value.Open = value.Open, nil }
	for _, stored := range []string{`"Surcharge":0.0`, `"Tags":[ ]`, `"ArrivedAt":"0001-01-01T00:00:00Z"`, `"Position":{"Lat":0}`} {
		expectEdit(t, `{"Open":[{"ID":"a",`+stored+`}]}`, finishStops, `{"Open":null,"Done":[{"ID":"a"}]}`)
	}
	expectEdit(t, `{"Open":[{"ID":"a","Position":{"Lat":0,"x":1}}]}`, finishStops, refused)
}

func TestOmittedStructWithAnEmptyListCanBeCleared(t *testing.T) {
	type tour struct {
		Current optionalStop `json:",omitzero"`
	}
	expectEdit(t, `{"Current":{"ID":"a","Tags":[],"x":1}}`, func(value *tour) { *value = tour{} }, `{"Current":{"ID":"","x":1}}`)
}
