package fastjson

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

type pointerMarshaler struct{ Number int }

func (*pointerMarshaler) MarshalJSON() ([]byte, error) { return []byte(` "custom" `), nil }

type embedding struct{ pointerMarshaler }

type sample struct {
	Text     string `json:"text"`
	Kelvin   string `json:"k,omitempty"`
	Small    int8
	Large    int64   `json:",omitempty"`
	Unsigned uint16  `json:"u"`
	Huge     uint64  `json:"h"`
	Float    float64 `json:"f,omitempty"`
	Single   float32 `json:"s,omitempty"`
	Flag     bool    `json:"b,omitempty"`
	Ignored  int     `json:"-"`
	Time     time.Time
	Optional *time.Time `json:",omitempty"`
	Next     *sample
	List     []string `json:",omitempty"`
	Matrix   [][]int32
	Bytes    []byte
	Map      map[string]int `json:",omitempty"`
	Any      any
	Raw      json.RawMessage `json:",omitempty"`
	Number   json.Number     `json:",omitempty"`
	Custom   pointerMarshaler
	Embedded embedding
	Quoted   struct {
		Number int `json:",string"`
	}
}

const sampleText = ` {"text":"a long plain string of text","k":"é\n\u00e9\ud800<","Small":-127,"LARGE":922337203685477580,
"u":6553,"h":1844674407370955161,"f":-1.5e3,"s":0.1,"b":true,"-":1,"Time":"2027-01-08T05:00:00.5+01:00","Optional":null,
"Next":{"text":"","Next":{},"List":[]},"List":["a","b",null,"d","e"],"Matrix":[[1,0],[],null],"Bytes":"AQI=","Map":{"a":1},
"Any":[1,{}],"Raw":{"a": null},"Number":1.0,"Custom":{"Number":1},"Quoted":{"Number":"7"},"unknown":[{"a":[0.1E+2,false]}]} `

// mutateText replaces up to three short ranges of sampleText with fragments of JSON.
func mutateText(random *rand.Rand) []byte {
	fragments := []string{
		"", "", "0", "9", "-", ".", "e", ",", ":", `"`, `\`, "{", "}", "[", "]", " ", "null", "\x00", "\x1f", "\xff", "\u212a",
		"\u2028", "&", ">", `\u0074`, `"text":"again",`, `"List":["z"],`, `"Next":{"u":1},`, "e-9", "e30",
	}
	text := []byte(sampleText)
	for range random.IntN(4) {
		start := random.IntN(len(text) - 1)
		text = slices.Replace(text, start, start+random.IntN(2), []byte(fragments[random.IntN(len(fragments))])...)
	}
	return text
}

func checkMarshal(t *testing.T, value any) {
	t.Helper()
	actual, actualError := Marshal(value)
	expected, expectedError := json.Marshal(value)
	if string(actual) != string(expected) || fmt.Sprint(actualError) != fmt.Sprint(expectedError) {
		t.Fatalf("got %s and %v, expected %s and %v", actual, actualError, expected, expectedError)
	}
}

func TestResultsEqualThoseOfEncodingJSON(t *testing.T) {
	random, fastCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 30_000 {
		text := mutateText(random)
		var actual, expected sample
		actualError, expectedError := Unmarshal(text, &actual), json.Unmarshal(text, &expected)
		if !reflect.DeepEqual(actual, expected) || fmt.Sprint(actualError) != fmt.Sprint(expectedError) {
			t.Fatalf("%q:\ngot      %+v and %v,\nexpected %+v and %v", text, actual, actualError, expected, expectedError)
		}
		if tryDecode(getPlan(reflect.TypeFor[sample]()), text, new(sample)) {
			fastCount++
			checkMarshal(t, actual)
			checkMarshal(t, &actual)
		}
	}
	if fastCount < 10_000 {
		t.Errorf("only %d texts took the fast path", fastCount)
	}
}

func TestMarshalEqualsEncodingJSONForUnusualValues(t *testing.T) {
	cycle := new(sample)
	cycle.Next = cycle
	for _, value := range []any{
		nil, (*sample)(nil), &cycle, math.NaN(), math.MinInt64, func() {}, []struct{}{{}, {}}, &pointerMarshaler{},
		sample{Float: math.Copysign(0, -1)}, sample{Time: time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC)},
		[]time.Time{time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC)},
	} {
		checkMarshal(t, value)
	}
	for character := range 256 {
		for index := range 18 {
			text := []byte("abcdefghijklmnopqr")
			text[index] = byte(character)
			checkMarshal(t, string(text))
		}
	}
}
