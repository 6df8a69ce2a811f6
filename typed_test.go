package qgraph_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// refused is the expected result of a modification that must fail with ErrInvalid and change nothing.
const refused = "refused"

// expectModification stores original, calls ModifyJSON with modify, and checks the stored value and references.
func expectModification[T any](f *fixture, original string, modify func(*T), expected string) {
	f.t.Helper()
	key, ref := f.formatKey("document"), qgraph.Ref{Label: "next", Key: "a"}
	f.put(key, original, ref)
	err := f.Update(f.ctx, func(tx *qgraph.Tx) error {
		return qgraph.ModifyJSON(tx, key, func(value *T) error { modify(value); return nil })
	})
	var expectedError error
	if expected == refused {
		expected, expectedError = original, qgraph.ErrInvalid
	}
	object := f.get(key)
	if !errors.Is(err, expectedError) || string(object.Value) != expected || !slices.Equal(object.Refs, []qgraph.Ref{ref}) {
		f.t.Errorf("%s became %s %v with error %v, expected %s with error %v",
			original, object.Value, object.Refs, err, expected, expectedError)
	}
}

func TestModifyJSONKeepsNumbers(t *testing.T) {
	f := newFixture(t)
	type members = map[string]any
	const original = ` {"z": 340123450000000017, "price": 1.10, "list": [0.12345678901234567890123, "<\ud83d"], "n": 1} `
	expectModification(f, original, func(*members) {}, `{"z":340123450000000017,"price":1.10,"list":[0.12345678901234567890123, "<\ud83d"],"n":1}`)
	expectModification(f, original, func(value *members) { (*value)["n"] = (*value)["n"].(float64) + 1 },
		`{"z":340123450000000017,"price":1.10,"list":[0.12345678901234567890123, "<\ud83d"],"n":2}`)
	expectModification(f, `{"a":340123450000000017,"A":1}`,
		func(value *members) { (*value)["b"] = (*value)["a"]; delete(*value, "a") }, `{"A":1,"b":340123450000000017}`)
	expectModification(f, `[340123450000000017, 340123450000000018, 1.50]`,
		func(value *[]any) { *value = (*value)[1:] }, `[340123450000000018,1.5]`)
	type mixed struct {
		Rounded float32
		Values  map[string][]any
	}
	expectModification(f, `{"Rounded":340123450000000017,"Values":{"a":[1,9007199254740993]}}`, func(value *mixed) {
		list := value.Values["a"]
		value.Values["a"] = []any{list[1], list[0].(float64) + 1}
	}, `{"Rounded":340123450000000017,"Values":{"a":[9007199254740993,2]}}`)
}

// renamedField decodes the member "old" in preference to "new", and encodes only "new".
type renamedField struct {
	New int `json:"new"`
}

func (r *renamedField) UnmarshalJSON(data []byte) error {
	var members map[string]int
	err := json.Unmarshal(data, &members)
	var hasOld bool
	if r.New, hasOld = members["old"]; !hasOld {
		r.New = members["new"]
	}
	return err
}

func TestModifyJSONKeepsUnknownMembers(t *testing.T) {
	f := newFixture(t)
	type engine struct {
		qgraph.UnknownFields
		Power int `json:"power"`
	}
	type truck struct {
		Name   string            `json:"name"`
		Note   string            `json:"note,omitempty"`
		Seen   time.Time         `json:"seen,omitzero"`
		Engine *engine           `json:"engine"`
		Spare  engine            `json:"spare,omitzero"`
		Parts  map[string]engine `json:"parts,omitempty"`
	}
	expectModification(f, `{"x":1,"engine":{"y":[2],"power":3},"seen":"2020-01-01T00:00:00.000+00:00","name":null}`,
		func(value *truck) { value.Engine.Power++ },
		`{"x":1,"engine":{"y":[2],"power":4},"seen":"2020-01-01T00:00:00.000+00:00","name":""}`)
	expectModification(f, `{"x":1,"engine":{"y":2}}`, func(value *truck) { value.Engine = nil }, `{"x":1,"engine":null,"name":""}`)
	expectModification(f, `{"NAME":"a","Note":"b","x":1}`, func(value *truck) { value.Name, value.Note = "d", "" }, `{"NAME":"d","x":1,"engine":null}`)
	expectModification(f, `{"Note":"b","note":"c"}`, func(*truck) {}, refused)
	expectModification(f, `{"NOTE":"","spare":{"y":2}}`, func(value *truck) { value.Note, value.Spare.Power = "a", 1 },
		`{"NOTE":"a","spare":{"y":2,"power":1},"name":"","engine":null}`)
	expectModification(f, `{"parts":{"a":{"y":1},"b":{"y":2}}}`, func(value *truck) { value.Parts["b"] = value.Parts["a"]; delete(value.Parts, "a") },
		`{"parts":{"b":{"y":1,"power":0}},"name":"","engine":null}`)
	expectModification(f, `[1,2,3]`, func(value *[2]int) { value[0] = 5 }, refused)
	expectModification(f, `{"old":1}`, func(value *renamedField) { value.New++ }, refused)
}

func TestModifyJSONNamesAMemberThatItWouldLoseBeforeTheFunctionRuns(t *testing.T) {
	f := newFixture(t)
	key := f.formatKey("tour")
	f.put(key, `{"Stops":[{"City":"Leeds"},{"City":"York","gate":4}]}`)
	err := f.Update(f.ctx, func(tx *qgraph.Tx) error {
		_ = qgraph.ModifyJSON(tx, key, func(*struct{ Stops []struct{ City string } }) error { t.Error("the function has run"); return nil })
		return nil
	})
	requireError(t, err, qgraph.ErrInvalid)
	for _, expected := range []string{key, "Stops[1].gate", "qgraph.UnknownFields"} {
		if !strings.Contains(err.Error(), expected) {
			t.Errorf("the error %q lacks %q", err, expected)
		}
	}
}

func TestUnknownFieldsMoveBetweenObjects(t *testing.T) {
	f := newFixture(t)
	type stop struct {
		qgraph.UnknownFields
		City string
	}
	source, tour, copied := f.formatKey("source"), f.formatKey("tour"), f.formatKey("copy")
	const stored = `{"City":"York","gate":4}`
	f.put(source, stored)
	f.put(tour, "[]")
	f.update(func(tx *qgraph.Tx) error {
		moved, err := qgraph.GetJSON[stop](tx, source)
		return errors.Join(err, qgraph.PutJSON(tx, copied, moved),
			qgraph.ModifyJSON(tx, tour, func(stops *[]stop) error { *stops = append(*stops, moved); return nil }))
	})
	requireEqual(t, []string{string(f.get(copied).Value), string(f.get(tour).Value)}, []string{stored, "[" + stored + "]"})
}

func TestPartlyReadValueMovesWholeOrIsRefused(t *testing.T) {
	type truck struct {
		qgraph.UnknownFields
		Cargo, Spare *renamedField `json:",omitempty"`
	}
	for name, moveCargo := range map[string]func(tx *qgraph.Tx, sourceKey, targetKey string) error{
		"between objects": func(tx *qgraph.Tx, sourceKey, targetKey string) error {
			return qgraph.ModifyJSON(tx, sourceKey, func(source *truck) error {
				return qgraph.ModifyJSON(tx, targetKey, func(target *truck) error { target.Cargo, source.Cargo = source.Cargo, nil; return nil })
			})
		},
		"with PutJSON": func(tx *qgraph.Tx, sourceKey, _ string) error {
			source, err := qgraph.GetJSON[truck](tx, sourceKey)
			source.Spare, source.Cargo = source.Cargo, nil
			return errors.Join(err, qgraph.PutJSON(tx, sourceKey, source))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			sourceKey, targetKey := f.formatKey("source"), f.formatKey("target")
			f.put(sourceKey, `{"Cargo":{"new":5,"hazard":1}}`)
			f.put(targetKey, `{}`)
			err := f.Update(f.ctx, func(tx *qgraph.Tx) error { return moveCargo(tx, sourceKey, targetKey) })
			if err != nil && !errors.Is(err, qgraph.ErrInvalid) {
				t.Fatal(err)
			}
			var violation error
			if stored := fmt.Sprintf("%s %s", f.get(sourceKey).Value, f.get(targetKey).Value); !strings.Contains(stored, "hazard") {
				violation = fmt.Errorf("the move has stored %s, expected the member hazard or a refusal", stored)
			}
			knownbug.ExpectFailure(t, violation)
		})
	}
}

func TestModifyJSONKeepsReferencesThatModifyAdds(t *testing.T) {
	f := newFixture(t)
	key, ref := f.formatKey("a"), qgraph.Ref{Label: "next", Key: "b"}
	f.put(key, "1")
	f.update(func(tx *qgraph.Tx) error {
		return qgraph.ModifyJSON(tx, key, func(*int) error { return tx.AddRef(key, ref) })
	})
	requireEqual(t, f.get(key).Refs, []qgraph.Ref{ref})
}

func TestModifyJSONRefusesToOverwriteAValueThatModifyWrites(t *testing.T) {
	f := newFixture(t)
	key := f.formatKey("a")
	f.put(key, "1")
	for _, write := range []func(*qgraph.Tx) error{incrementNumber(key), func(tx *qgraph.Tx) error { return tx.Delete(key) }} {
		requireError(t, f.Update(f.ctx, func(tx *qgraph.Tx) error {
			_ = qgraph.ModifyJSON(tx, key, func(*int) error { return write(tx) })
			return nil
		}), qgraph.ErrInvalid)
	}
	requireEqual(t, string(f.get(key).Value), "1")
}

func TestPatchJSONWritesNothingIfItFails(t *testing.T) {
	f := newFixture(t)
	key, ref := f.formatKey("document"), qgraph.Ref{Label: "next", Key: "a"}
	f.put(key, `{"price":1.10}`, ref)
	const addition = `{"op":"add","path":"/n","value":1}`
	err := f.Update(f.ctx, func(tx *qgraph.Tx) error {
		if err := qgraph.PatchJSON(tx, key, []byte(`[{"op":"remove","path":"/price"},{"op":"remove","path":"/n"}]`)); !errors.Is(err, qgraph.ErrPatchFailed) {
			t.Errorf("the removal of an absent member gave %v, expected ErrPatchFailed", err)
		}
		if err := qgraph.PatchJSON(tx, key+"-absent", []byte(`[]`)); !errors.Is(err, qgraph.ErrNotFound) {
			t.Errorf("the patch of an absent object gave %v, expected ErrNotFound", err)
		}
		return qgraph.PatchJSON(tx, key, []byte("["+addition+"]"))
	})
	if object := f.get(key); err != nil || string(object.Value) != `{"price":1.10,"n":1}` || !slices.Equal(object.Refs, []qgraph.Ref{ref}) {
		t.Errorf("the object is %s %v, with error %v", object.Value, object.Refs, err)
	}
	err = f.Update(f.ctx, func(tx *qgraph.Tx) error {
		_ = qgraph.PatchJSON(tx, key, []byte(addition))
		return tx.Delete(key)
	})
	if !errors.Is(err, qgraph.ErrInvalid) {
		t.Errorf("an update that ignores a malformed patch gave %v, expected ErrInvalid", err)
	}
}
