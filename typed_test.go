package qgraph_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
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
	expectModification(f, original, func(*members) {}, original)
	expectModification(f, original, func(value *members) { (*value)["n"] = (*value)["n"].(float64) + 1 },
		`{"z":340123450000000017,"price":1.10,"list":[0.12345678901234567890123, "<\ud83d"],"n":2}`)
	expectModification(f, `{"a":340123450000000017,"A":1}`,
		func(value *members) { (*value)["b"] = (*value)["a"]; delete(*value, "a") }, `{"A":1,"b":340123450000000017}`)
	expectModification(f, `[340123450000000017, 340123450000000018, 1.50]`,
		func(value *[]any) { *value = (*value)[1:] }, `[340123450000000018,1.50]`)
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
		Power int `json:"power"`
	}
	type truck struct {
		Name   string            `json:"name"`
		Note   string            `json:"note,omitempty"`
		Seen   time.Time         `json:"seen"`
		Engine *engine           `json:"engine"`
		Spare  engine            `json:"spare,omitzero"`
		Parts  map[string]engine `json:"parts"`
	}
	expectModification(f, `{"x":1,"engine":{"y":[2],"power":3},"seen":"2020-01-01T00:00:00.000+00:00","name":null}`,
		func(value *truck) { value.Engine.Power++ },
		`{"x":1,"engine":{"y":[2],"power":4},"seen":"2020-01-01T00:00:00.000+00:00","name":null}`)
	expectModification(f, `{"x":1,"engine":{"y":2}}`, func(value *truck) { value.Engine = nil }, `{"x":1,"engine":null}`)
	expectModification(f, `{"NAME":"a","Note":"b","note":"c","x":1}`,
		func(value *truck) { value.Name, value.Note = "d", "" }, `{"NAME":"d","x":1}`)
	expectModification(f, `{"NOTE":"","spare":{"y":2}}`, func(value *truck) { value.Note, value.Spare.Power = "a", 1 },
		`{"NOTE":"a","spare":{"y":2,"power":1}}`)
	expectModification(f, `{"parts":{"a":{"y":1},"b":{"y":2}}}`,
		func(value *truck) { value.Parts["b"] = engine{5}; delete(value.Parts, "a") }, `{"parts":{"b":{"y":2,"power":5}}}`)
	expectModification(f, `[1,2,3]`, func(value *[2]int) { value[0] = 5 }, `[5,2,3]`)
	expectModification(f, `{"old":1}`, func(value *renamedField) { value.New++ }, refused)
}

func TestModifyJSONMatchesArrayElements(t *testing.T) {
	f := newFixture(t)
	type stop struct {
		City string
		Rank int
	}
	const leeds, york, hull = `{"City":"Leeds","Rank":1,"x":1}`, `{"City":"York","Rank":2,"x":2}`, `{"City":"Hull","Rank":0}`
	const stops = "[" + leeds + "," + york + "]"
	expectModification(f, stops, func(list *[]stop) { *list = (*list)[1:] }, "["+york+"]")
	expectModification(f, stops, func(list *[]stop) { *list = append((*list)[1:], stop{City: "Hull"}) }, "["+york+","+hull+"]")
	expectModification(f, stops, func(list *[]stop) { *list = slices.Insert(*list, 0, stop{City: "Hull"}) },
		"["+hull+","+leeds+","+york+"]")
	expectModification(f, stops, func(list *[]stop) { *list = []stop{{"York", 1}, {"Leeds", 2}} },
		`[{"City":"York","Rank":1,"x":2},{"City":"Leeds","Rank":2,"x":1}]`)
	expectModification(f, stops, func(list *[]stop) { (*list)[1].City = "Ely"; *list = append(*list, stop{City: "Hull"}) },
		"["+leeds+`,{"City":"Ely","Rank":2,"x":2},`+hull+"]")
	expectModification(f, stops, func(list *[]stop) { *list = (*list)[1:]; (*list)[0].City = "Ely" }, refused)
	expectModification(f, stops, func(list *[]stop) { (*list)[1] = stop{City: "Hull"} }, "["+leeds+","+hull+"]")
	expectModification(f, `[{"id":1,"x":1}]`, func(list *[]struct{ ID int }) { (*list)[0].ID++ }, refused)

	type item struct{ Count int }
	const items = `[{"Count":1,"x":1},{"Count":2,"x":2}]`
	incrementAll := func(list *[]item) { (*list)[0].Count++; (*list)[1].Count++ }
	expectModification(f, items, func(list *[]item) { (*list)[0].Count++ }, `[{"Count":2,"x":1},{"Count":2,"x":2}]`)
	expectModification(f, items, func(list *[]item) { *list = (*list)[1:] }, `[{"Count":2,"x":2}]`)
	expectModification(f, items, incrementAll, refused)
	expectModification(f, `[{"Count": 1}, {"Count": 2}]`, incrementAll, `[{"Count": 2},{"Count":3}]`)
	expectModification(f, `[{"x":1},{"x":2}]`, func(list *[]item) { *list = (*list)[1:] }, refused)
	expectModification(f, items, func(list *[]item) { *list = (*list)[:0] }, `[]`)
}

func TestModifyJSONFollowsIDsThroughRandomArrayEdits(t *testing.T) {
	f := newFixture(t)
	type element struct{ ID, Count int }
	const storedCount = 5
	formatList := func(list []element) string {
		var texts []string
		for _, each := range list {
			text := fmt.Sprintf(`{"ID":%d,"Count":%d`, each.ID, each.Count)
			if each.ID < storedCount {
				text += fmt.Sprintf(`,"serial":34012345000000001%d`, each.ID)
			}
			texts = append(texts, text+"}")
		}
		return "[" + strings.Join(texts, ",") + "]"
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		var original []element
		for id := range storedCount {
			original = append(original, element{id, random.IntN(3)})
		}
		modified := slices.Clone(original)
		for step := range 1 + random.IntN(4) {
			switch index := random.IntN(len(modified)); random.IntN(4) {
			case 0:
				modified[index].Count++
			case 1:
				modified = slices.Delete(modified, index, index+1)
			case 2:
				modified = slices.Insert(modified, index, element{ID: storedCount + step, Count: 10})
			case 3:
				modified[0], modified[index] = modified[index], modified[0]
			}
		}
		expectModification(f, formatList(original), func(list *[]element) { *list = modified }, formatList(modified))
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
