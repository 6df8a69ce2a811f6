package jsonedit

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"
)

// applyEdit returns the new text. For a failure it returns "before: " or "after: " the edit, and the path or the message.
func applyEdit[T any](original string, edit func(*T)) string {
	describeError := func(err error) string {
		if loss, isLoss := errors.AsType[*LossError](err); isLoss {
			return loss.Path
		}
		return err.Error()
	}
	document, err := Decode[T]([]byte(original))
	if err != nil {
		return "before: " + describeError(err)
	}
	edit(&document.Value)
	encoded, err := document.Encode()
	if err != nil {
		return "after: " + describeError(err)
	}
	return string(encoded)
}

func expectEdit[T any](t *testing.T, original string, edit func(*T), expected string) {
	t.Helper()
	if actual := applyEdit(original, edit); actual != expected {
		t.Errorf("%s became\n%s, expected\n%s", original, actual, expected)
	}
}

type plainStop struct {
	City string `json:"city"`
	Done bool   `json:"done,omitempty"`
}

type stop struct {
	UnknownFields
	City string `json:"city"`
	Done bool   `json:"done,omitempty"`
}

// cargo also accepts the former name of Kg.
type cargo struct {
	Kg int `json:"kg"`
}

func (c *cargo) UnmarshalJSON(text []byte) error {
	var members struct{ Kg, Weight int }
	err := json.Unmarshal(text, &members)
	c.Kg = cmp.Or(members.Weight, members.Kg)
	return err
}

// grade ignores case, and also accepts "frozen", a former name of "chilled".
type grade int

var gradeNames = []string{"none", "dry", "chilled"}

func (g grade) MarshalText() ([]byte, error) { return []byte(gradeNames[g]), nil }

func (g *grade) UnmarshalText(text []byte) error {
	name := strings.Replace(strings.ToLower(string(text)), "frozen", "chilled", 1)
	*g = grade(max(0, slices.Index(gradeNames, name)))
	return nil
}

func TestEveryDeclaredFieldIsWritten(t *testing.T) {
	type invoice struct {
		Billed bool `json:"billed"`
		Cents  int  `json:"cents"`
	}
	type shipment struct {
		invoice
		Extra invoice   `json:"extra"`
		List  []invoice `json:"list"`
	}
	const zero = `"billed":false,"cents":0`
	keepValue := func(*shipment) {}
	expectEdit(t, `{"x":1,"billed":null}`, keepValue, `{"x":1,`+zero+`,"extra":{`+zero+`},"list":null}`)
	expectEdit(t, `{"extra":{"billed":null},"list":[{}]}`, keepValue, `{"extra":{`+zero+`},"list":[{`+zero+`}],`+zero+`}`)
	expectEdit(t, `null`, func(*invoice) {}, `{`+zero+`}`)
	type delivery struct{ At time.Time }
	expectEdit(t, `{"At":null}`, func(*delivery) {}, `{"At":null}`)
	expectEdit(t, `[{"At":null}]`, func(*[]delivery) {}, `before: [0].At`)
}

func TestAbsentTimeStaysAbsentUntilItIsSet(t *testing.T) {
	type proof struct {
		At     time.Time
		Signed bool
	}
	type shipment struct {
		Due    time.Time
		Proof  proof
		Others []proof `json:",omitempty"`
	}
	keepValue := func(*shipment) {}
	expectEdit(t, `{"x":1}`, keepValue, `{"x":1,"Proof":{"Signed":false}}`)
	expectEdit(t, `{"proof":null,"Others":[{}]}`, keepValue, `{"proof":{"Signed":false},"Others":[{"Signed":false}]}`)
	expectEdit(t, `{"due":`+zeroTimeText+`}`, func(value *shipment) { value.Proof.At = time.Unix(0, 0).UTC() },
		`{"due":`+zeroTimeText+`,"Proof":{"At":"1970-01-01T00:00:00Z","Signed":false}}`)
	expectEdit(t, `{"At":"2027-01-08T05:00:00Z"}`, func(value *proof) { value.At = time.Time{} }, `{"At":`+zeroTimeText+`,"Signed":false}`)
	expectEdit(t, `{}`, func(value *map[string]time.Time) { (*value)["a"] = time.Time{} }, `{"a":`+zeroTimeText+`}`)
}

func TestUnknownMembersMoveToAKeyWithAReplacementCharacter(t *testing.T) {
	for key, quotedKey := range map[string]string{"R&D \ufffd": "\"R\\u0026D \ufffd\"", "\xff": `"\ufffd"`} {
		expectEdit(t, `{"a":{"gate":1}}`, func(byName *map[string]stop) { *byName = map[string]stop{key: (*byName)["a"]} }, `{`+quotedKey+`:{"gate":1,"city":""}}`)
	}
}

func TestNestedStructWithoutUnknownFieldsIsRefusedBeforeTheEdit(t *testing.T) {
	type tour struct {
		Stops  []plainStop
		ByName map[string]*plainStop
		Spare  plainStop `json:",omitzero"`
		Pair   [1]plainStop
		Nested []struct {
			UnknownFields
			Inner plainStop
		}
	}
	for original, path := range map[string]string{
		`{"Stops":[{"city":"a"},{"city":"b","gate":4}]}`: ".Stops[1].gate",
		`{"ByName":{"a b":{"gate":null}}}`:               `.ByName["a b"].gate`,
		`{"Spare":{"gate":4}}`:                           ".Spare.gate",
		`{"Stops":[{"CITY":"a"}]}`:                       ".Stops[0].CITY",
		`{"Stops":[{"city":"a","city":"a"}]}`:            ".Stops[0].city",
		`{"Stops":[{"done":false}]}`:                     ".Stops[0].done",
		`{"Stops":[{"city":"\ud800"}]}`:                  ".Stops[0].city",
		`{"Stops":[null]}`:                               ".Stops[0]",
		`{"Pair":[{},{}]}`:                               ".Pair[1]",
		`{"Nested":[{"x":1,"Inner":{"gate":4}}]}`:        ".Nested[0].Inner.gate",
	} {
		expectEdit(t, original, func(*tour) { t.Errorf("the edit of %s has run", original) }, "before: "+path)
	}
}

func TestUnknownMembersGoWhereTheirStructGoes(t *testing.T) {
	const leeds, york = `{"city":"Leeds","gate":1}`, `{"CITY":"York","done":false,"gate":2.50}`
	const stops = "[" + leeds + "," + york + "]"
	expectEdit(t, stops, func(list *[]stop) { slices.Reverse(*list) }, "["+york+","+leeds+"]")
	expectEdit(t, stops, func(list *[]stop) { (*list)[0] = stop{City: "Leeds"} }, `[{"city":"Leeds"},`+york+"]")
	expectEdit(t, stops, func(list *[]stop) { *list = (*list)[1:]; (*list)[0].City, (*list)[0].Done = "Ely", true },
		`[{"CITY":"Ely","done":true,"gate":2.50}]`)
	expectEdit(t, `{"1":`+leeds+`,"2":`+york+`}`, func(byID *map[int]stop) { (*byID)[1], (*byID)[2] = (*byID)[2], (*byID)[1] },
		`{"1":`+york+`,"2":`+leeds+`}`)
	type Base struct{ UnknownFields }
	type derived struct{ *Base }
	type tour struct {
		Current stop                `json:",omitzero"`
		ByHost  map[netip.Addr]stop `json:",omitempty"`
		Any     any                 `json:",omitempty"`
		Derived *derived            `json:",omitempty"`
	}
	expectEdit(t, `{"Current":{"gate":1}}`, func(*tour) {}, `{"Current":{"gate":1,"city":""}}`)
	expectEdit(t, `{"Current":`+leeds+`,"x":1}`, func(value *tour) { *value = tour{Any: []any{value.Current}} }, `{"x":1,"Any":[`+leeds+`]}`)
	expectEdit(t, `{"ByHost":{"::1":`+york+`}}`, func(*tour) {}, `{"ByHost":{"::1":`+york+`}}`)
	expectEdit(t, `{"Derived":{"x":1}}`, func(*tour) {}, `before: .Derived.x`)
	expectEdit(t, leeds, func(value *stop) { *value = stop{City: "Ely"} }, `{"city":"Ely","gate":1}`)
	expectEdit(t, leeds, func(value **stop) { (*value).Done = true }, `{"city":"Leeds","gate":1,"done":true}`)
}

func TestUnmarshalAndMarshalCarryUnknownMembers(t *testing.T) {
	var tour struct {
		Stops []stop
		Plain plainStop
	}
	err := Unmarshal([]byte(`{"x":1,"Stops":[{"gate":4,"city":"a"},{"city": "b"}],"Plain":{"y":2}}`), &tour)
	encoded, encodeError := Marshal(map[string]any{"tour": tour})
	const expected = `{"tour":{"Stops":[{"gate":4,"city":"a"},{"city":"b"}],"Plain":{"city":""}}}`
	if string(encoded) != expected || err != nil || encodeError != nil || tour.Stops[1] != (stop{City: "b"}) {
		t.Errorf("got %s with the errors %v and %v, expected %s", encoded, err, encodeError, expected)
	}
}

func TestValueThatItsTypeCannotReproduceIsKeptOrRefused(t *testing.T) {
	type load struct {
		Grade  grade     `json:"grade,omitempty"`
		Cargo  cargo     `json:"cargo,omitzero"`
		Ratio  float32   `json:"ratio,omitempty"`
		Ratios []float64 `json:"ratios,omitempty"`
		Count  int       `json:"count,omitempty,string"`
	}
	const original = `{"grade":"frozen","cargo":{"kg":0,"hazard":true},"ratio":16777217,"ratios":[0.12345678901234567890123],"count":"0"}`
	expectEdit(t, original, func(*load) {}, original)
	expectEdit(t, original, func(value *load) { value.Grade, value.Ratio, value.Ratios, value.Count = 1, 2, nil, 3 },
		`{"grade":"dry","cargo":{"kg":0,"hazard":true},"ratio":2,"count":"3"}`)
	expectEdit(t, original, func(value *load) { value.Cargo.Kg++ }, "after: .cargo.hazard")
	expectEdit(t, original, func(value *load) { value.Ratios = append(value.Ratios, 1) }, "after: .ratios[0]")
	expectEdit(t, `{"cargo":{"weight":1200}}`, func(value *load) { value.Cargo = cargo{} }, `{}`)
	expectEdit(t, `[{"grade":"frozen"}]`, func(*[]load) {}, "before: [0].grade")
	expectEdit(t, `[{"cargo":{"hazard":true}}]`, func(*[]load) {}, "before: [0].cargo")
	expectEdit(t, `[1,null]`, func(list *[]int) { (*list)[0]++ }, "after: [1]")
	expectEdit(t, `[1,2,3]`, func(pair *[2]int) { pair[0]++ }, "after: [2]")
	expectEdit(t, `{"01":true}`, func(*map[int]bool) {}, "before: .01")
	expectEdit(t, `{"a":1,"a":2}`, func(*map[string]int) {}, "before: .a")
	expectEdit(t, `{"grade":"dry","GRADE":"dry"}`, func(*load) {}, "before: .GRADE")
	expectEdit(t, `{"x":1,"x":2}`, func(value *load) { value.Count++ }, `{"x":1,"x":2,"count":"1"}`)
}

func TestRootWithItsOwnDecodingKeepsUnknownMembers(t *testing.T) {
	expectEdit(t, `{"KG":1,"x":2}`, func(value *cargo) { value.Kg++ }, `{"KG":2,"x":2}`)
	if actual := applyEdit(`{"weight":1}`, func(value *cargo) { value.Kg++ }); !strings.Contains(actual, "would override the change") {
		t.Errorf("got %s, expected a refusal", actual)
	}
	expectEdit(t, `{"a":1,"b":2}`, func(value *json.RawMessage) { *value = []byte(`{"b":2.0}`) }, `{"b":2.0}`)
}

func TestUnchangedScalarsKeepTheirSpelling(t *testing.T) {
	type reading struct {
		Value float64
		At    time.Time
		Text  string
	}
	const unchanged = `{"At":"2027-01-08T05:00:00.120+00:00","Value":500.0,"Text":"\u0061<"}`
	expectEdit(t, "["+unchanged+"]", func(list *[]reading) { *list = append(*list, (*list)[0]) },
		"["+unchanged+`,{"Value":500,"At":"2027-01-08T05:00:00.12Z","Text":"a\u003c"}]`)
	expectEdit(t, `{"a":[1.10,"2027-01-08T05:00:00.0Z"]}`, func(value *map[string]any) { (*value)["a"] = []any{json.Number("1.100"), "2027-01-08T05:00:00Z"} },
		`{"a":[1.100,"2027-01-08T05:00:00Z"]}`)
	expectEdit(t, `[1234567890.1234567890123,1e-400]`, func(list *[]any) { slices.Reverse(*list) }, `[1e-400,1234567890.1234567890123]`)
}
