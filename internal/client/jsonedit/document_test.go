package jsonedit

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

type stop struct {
	ID   string `json:"id"`
	Done bool   `json:"done,omitempty"`
}

type route struct {
	Name     string    `json:"name,omitempty"`
	Weight   int64     `json:"weight"`
	Distance float64   `json:"distance"`
	Start    stop      `json:"start"`
	End      *stop     `json:"end,omitempty"`
	Stops    []stop    `json:"stops,omitempty"`
	Due      time.Time `json:"due"`
}

func TestPatchEqualsTheGeneralMerge(t *testing.T) {
	members := [][]string{
		{`"name":"\u0061"`, `"NAME":""`, `"name":null`}, {`"weight": 9007199254740993`}, {`"distance":1.50`, `"distance":0e0`},
		{`"start":{ "id":"s", "gate": 4 }`, `"start":null`}, {`"end":{"id":"e","gate":5}`, `"end":null`},
		{`"stops":[{"id":"a","gate":1}, {"id":"b","done":false}]`, `"stops":[]`}, {`"due":"2027-01-08T05:00:00.500+01:00"`},
	}
	changes := []func(*route){
		func(r *route) { r.Name = "" }, func(r *route) { r.Name += "<" }, func(r *route) { r.Weight++ },
		func(r *route) { r.Distance *= 2 }, func(r *route) { r.Start.Done = true }, func(r *route) { r.End = nil },
		func(r *route) { r.End = &stop{ID: "f"} }, func(r *route) { r.Stops = r.Stops[len(r.Stops)/2:] },
		func(r *route) { r.Due = r.Due.Add(time.Hour) },
		func(r *route) {
			for i := range r.Stops {
				r.Stops[i].Done = true
			}
		},
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		chosen := []string{`"other": [1.0, {"a": 2}]`}
		for _, i := range random.Perm(len(members))[random.IntN(len(members)):] {
			chosen = append(chosen, members[i][random.IntN(len(members[i]))])
		}
		text := []byte("{" + strings.Join(chosen, ", ") + "}")
		patched, err := Decode[route](text)
		merged := &Document[route]{original: text}
		if err != nil || !patched.isPatchable || merged.decodeForMerge() != nil {
			t.Fatalf("%s is not patchable: %v", text, err)
		}
		for _, i := range random.Perm(len(changes))[:random.IntN(4)] {
			changes[i](&patched.Value)
			changes[i](&merged.Value)
		}
		actual, actualError := patched.Encode()
		expected, expectedError := merged.Encode()
		if string(actual) != string(expected) || actualError != nil || expectedError != nil {
			t.Fatalf("%s:\ngot      %s and %v,\nexpected %s and %v", text, actual, actualError, expected, expectedError)
		}
	}
}
