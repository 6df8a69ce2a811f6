package jsonedit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestFlatStructsGiveTheGeneralResult(t *testing.T) {
	type truck struct {
		Name   string  `json:"name"`
		Note   string  `json:"note,omitempty"`
		Kg     int32   `json:"kg"`
		Ratio  float64 `json:"ratio,omitempty"`
		IsFull bool    `json:"isFull,omitempty"`
	}
	members := []string{
		`"name":"\u0061<"`, `"NAME":null`, `"name":"\ud800"`, `"n\u0061me":"a"`, `"note":""`, `"note":null`, `"Note":"b"`, `"kg": -0`, `"kg":7`, `"kg":null`,
		`"ratio":1.50`, `"ratio":-0.0`, `"ratio":0e0`, `"ratio":0.10000000000000001`, `"isFull":false`, `"isFull":true`, `"x":[1.0, {"a": 2}]`, `"x":null`,
	}
	edits := []func(*truck){
		func(v *truck) { v.Name += ">" }, func(v *truck) { v.Note = "" }, func(v *truck) { v.Note = "b" }, func(v *truck) { v.Kg-- },
		func(v *truck) { v.Ratio *= -1 }, func(v *truck) { v.Ratio = 0 }, func(v *truck) { v.Ratio = math.Inf(1) },
		func(v *truck) { v.IsFull = !v.IsFull }, func(v *truck) { *v = truck{} },
	}
	flatCount := 0
	for seed := range uint64(10_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		chosen := make([]string, random.IntN(5))
		for index := range chosen {
			chosen[index] = drawElement(random, members...)
		}
		text := []byte(" {" + strings.Join(chosen, ", ") + "} ")
		fast, err := Decode[truck](text)
		general := new(Document[truck])
		if generalError := general.decodeGenerally(text); fmt.Sprint(err) != fmt.Sprint(generalError) {
			t.Fatalf("seed %d: %s: got the error %v, expected %v", seed, text, err, generalError)
		}
		if err != nil || fast.flatText == nil {
			continue
		}
		flatCount++
		for range random.IntN(3) {
			edit := drawElement(random, edits...)
			edit(&fast.Value)
			edit(&general.Value)
		}
		actual, err := fast.Encode()
		expected, expectedError := general.Encode()
		if string(actual) != string(expected) || fmt.Sprint(err) != fmt.Sprint(expectedError) {
			t.Fatalf("seed %d: %s:\ngot      %s and %v,\nexpected %s and %v", seed, text, actual, err, expected, expectedError)
		}
	}
	if flatCount < 5000 {
		t.Errorf("only %d texts took the fast path", flatCount)
	}
}
