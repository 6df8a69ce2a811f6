package jsonedit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// listLeaves returns each scalar and empty container of a text as PATH=VALUE, with numbers as exact fractions. It shares
// no code with the package.
func listLeaves(t *testing.T, text string) (leaves []string) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	var readValue func(path string)
	readValue = func(path string) {
		start := decoder.InputOffset()
		token, err := decoder.Token()
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		switch token := token.(type) {
		case json.Delim:
			leaves = append(leaves, fmt.Sprint(path, "=", token))
			for index := 0; decoder.More(); index++ {
				var step any = index
				if token == '{' {
					step, _ = decoder.Token()
				}
				readValue(fmt.Sprint(path, "/", step))
			}
			_, _ = decoder.Token()
		case json.Number:
			fraction, _ := new(big.Rat).SetString(string(token))
			leaves = append(leaves, path+"="+fraction.String())
		case string:
			if parsed, err := time.Parse(time.RFC3339, token); err == nil {
				token = parsed.String()
			} else if strings.Contains(token, "\ufffd") {
				token = strings.TrimLeft(text[start:decoder.InputOffset()], ",: ")
			}
			leaves = append(leaves, fmt.Sprintf("%s=%q", path, token))
		default:
			leaves = append(leaves, fmt.Sprint(path, "=", token))
		}
	}
	readValue("")
	slices.Sort(leaves)
	return leaves
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// The model keeps each stop's other members in a table by a field that encoding/json ignores.
func TestRandomMovesAndEditsKeepEachStructsMembers(t *testing.T) {
	type trackedStop struct {
		UnknownFields
		Rank       int   `json:"rank"`
		Grade      grade `json:"grade,omitempty"`
		OtherIndex int   `json:"-"`
	}
	type tour struct {
		Open, Done []trackedStop
		BySlot     map[int]*trackedStop
	}
	others := []string{"", `,"gate":1`, `,"gate":2,"phone":{"a":[null]}`, `,"id":340123450000000017`, `,"grade":"frozen"`, `,"grade":"none"`, `,"grade":"NONE"`}
	formatStop := func(s trackedStop) string { return fmt.Sprintf(`{"rank":%d%s}`, s.Rank, others[s.OtherIndex]) }
	formatTour := func(value tour) string {
		var lists [3][]string
		for index, stops := range [][]trackedStop{value.Open, value.Done} {
			for _, s := range stops {
				lists[index] = append(lists[index], formatStop(s))
			}
		}
		for slot, s := range value.BySlot {
			lists[2] = append(lists[2], fmt.Sprintf(`"%d":%s`, slot, formatStop(*s)))
		}
		return fmt.Sprintf(`{"x":1,"Open":[%s],"Done":[%s],"BySlot":{%s}}`,
			strings.Join(lists[0], ","), strings.Join(lists[1], ","), strings.Join(slices.Sorted(slices.Values(lists[2])), ","))
	}
	listStops := func(value *tour) (stops []*trackedStop) {
		for _, list := range [][]trackedStop{value.Open, value.Done} {
			for index := range list {
				stops = append(stops, &list[index])
			}
		}
		for _, slot := range slices.Sorted(maps.Keys(value.BySlot)) {
			stops = append(stops, value.BySlot[slot])
		}
		return stops
	}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := tour{Open: make([]trackedStop, 4), Done: make([]trackedStop, 2), BySlot: map[int]*trackedStop{1: {}, 2: {}}}
		for _, s := range listStops(&model) {
			s.Rank, s.OtherIndex = random.IntN(2), random.IntN(len(others))
		}
		var expected string
		actual := applyEdit(formatTour(model), func(value *tour) {
			for index, s := range listStops(value) {
				s.OtherIndex = listStops(&model)[index].OtherIndex
			}
			for range 1 + random.IntN(4) {
				stops := listStops(value)
				first, second := drawElement(random, stops...), drawElement(random, stops...)
				drawElement(random,
					func() { *first, *second = *second, *first },
					func() { *first = *second },
					func() { *first = trackedStop{Rank: first.Rank} },
					func() { first.Rank++ },
					func() { value.Open, value.Done = value.Open[1:], append(value.Done, value.Open[0]) },
					func() { value.Done = slices.Insert(value.Done, 0, trackedStop{}) },
					func() { delete(value.BySlot, 1) },
				)()
			}
			expected = formatTour(*value)
		})
		if !isObject(actual) || !slices.Equal(listLeaves(t, actual), listLeaves(t, expected)) {
			t.Fatalf("seed %d: %s became\n%s, expected\n%s", seed, formatTour(model), actual, expected)
		}
	}
}

type taggedPart struct {
	Hidden int `json:"count"`
	Tagged int `json:"Twice"`
	Lost   int
}

type untaggedPart struct{ Twice, Lost, Promoted int }

// assortment has a field of each kind. Its nested values are of type Nested.
type assortment[Nested any] struct {
	taggedPart
	untaggedPart
	Count   int               `json:"count"`
	Flag    bool              `json:"flag,omitempty"`
	Text    string            `json:"text"`
	Ratio   float32           `json:"ratio,omitempty"`
	Grade   grade             `json:"grade,omitempty"`
	Cargo   cargo             `json:"cargo,omitzero"`
	At      time.Time         `json:"at,omitzero"`
	Numbers []float64         `json:"numbers,omitempty"`
	ByID    map[int]grade     `json:"byID"`
	Any     any               `json:"any"`
	Ignored int               `json:"-"`
	One     Nested            `json:"one,omitzero"`
	List    []Nested          `json:"list,omitempty"`
	ByName  map[string]Nested `json:"byName,omitempty"`
}

type plainAssortment struct{ assortment[*plainAssortment] }

type holdingAssortment struct {
	assortment[*holdingAssortment]
	UnknownFields
}

func drawAssortmentText(random *rand.Rand, depth int) string {
	members := []string{
		`"count":9007199254740993`, `"COUNT":2`, `"Twice":3`, `"Lost":4`, `"promoted":5`, `"flag":false`, `"flag":true`, `"flag":null`,
		`"text":"\ud800"`, `"text":"\u003c"`, `"ratio":0.10`, `"ratio":16777217`, `"ratio":-0.0`, `"grade":"frozen"`, `"grade":"dry"`,
		`"cargo":{"kg":1}`, `"cargo":{"weight":1}`, `"cargo":{"kg":0,"x":1}`, `"at":"2027-01-08T05:00:00.120+01:00"`, `"at":null`,
		`"numbers":[]`, `"numbers":[1.0,null]`, `"numbers":[0.10000000000000001]`, `"byID":{"1":"frozen"}`, `"byID":{"01":"dry","1":"dry"}`,
		`"any":[340123450000000017,0.10000000000000001,{"a":null}]`, `"any":{"a":1,"a":2}`, `"Ignored":1`, `"-":1`, `"x":{"y":1e400}`, `"x":null`,
		`"cargo":{"kg":2,"x":1}`, `"grade":"NONE"`,
	}
	chosen := make([]string, random.IntN(4))
	for index := range chosen {
		chosen[index] = drawElement(random, members...)
		if depth > 0 && random.IntN(3) == 0 {
			chosen[index] = fmt.Sprintf(drawElement(random, `"one":%s`, `"list":[%s]`, `"byName":{"a":%s}`), drawAssortmentText(random, depth-1))
		}
	}
	return "{" + strings.Join(chosen, " , ") + "}"
}

// checkAssortments requires that an edit of Promoted is refused before it runs, or changes no other stored value, and
// that it stores every field. It returns the number of successes.
func checkAssortments[T any](t *testing.T, getPromoted func(*T) *int) (successCount int) {
	for seed := range uint64(5000) {
		original := drawAssortmentText(rand.New(rand.NewPCG(seed, 0)), 2)
		var expected []byte
		actual := applyEdit(original, func(value *T) {
			*getPromoted(value) = 77
			expected, _ = json.Marshal(value)
		})
		if strings.HasPrefix(actual, "before: ") {
			continue
		} else if !isObject(actual) {
			t.Fatalf("seed %d: %s: %s", seed, original, actual)
		}
		successCount++
		actualLeaves := listLeaves(t, actual)
		for _, leaf := range listLeaves(t, original) {
			if index := slices.Index(actualLeaves, leaf); index >= 0 {
				actualLeaves = slices.Delete(actualLeaves, index, index+1)
			} else if leaf != "/promoted=5/1" {
				t.Fatalf("seed %d: %s became\n%s, which lacks %s", seed, original, actual, leaf)
			}
		}
		var decoded T
		err := decodeExactly([]byte(actual), &decoded)
		if reencoded, _ := json.Marshal(&decoded); err != nil || !bytes.Equal(reencoded, expected) {
			t.Fatalf("seed %d: %s became\n%s, which decodes to\n%s with the error %v, expected\n%s", seed, original, actual, reencoded, err, expected)
		}
		for _, name := range []string{`"count"`, `"text"`, `"twice"`, `"byid"`} {
			if strings.Count(strings.ToLower(actual), name) < strings.Count(strings.ToLower(string(expected)), name) {
				t.Fatalf("seed %d: %s became\n%s, which lacks a field %s", seed, original, actual, name)
			}
		}
	}
	return successCount
}

func TestRandomTextsAreRefusedOrLoseNoValue(t *testing.T) {
	plainCount := checkAssortments(t, func(value *plainAssortment) *int { return &value.Promoted })
	holdingCount := checkAssortments(t, func(value *holdingAssortment) *int { return &value.Promoted })
	if plainCount < 3000 || holdingCount < 4200 {
		t.Errorf("only %d texts were accepted without UnknownFields, and %d with it", plainCount, holdingCount)
	}
}

func TestFieldsAreThoseOfEncodingJSON(t *testing.T) {
	type left struct{ untaggedPart }
	type right struct{ untaggedPart }
	type number int
	type unusual struct {
		*unusual
		left
		right
		number
		taggedPart `json:"part"`
		Dash       int `json:"-,"`   //nolint:staticcheck // the name is "-" on purpose
		Invalid    int `json:"a\\b"` //nolint:staticcheck // the tag is invalid on purpose
		Lost       int
	}
	type conflicting struct {
		taggedPart
		untaggedPart
		Count int `json:"count"`
	}
	for _, value := range []any{unusual{unusual: nil, number: 0}, conflicting{}} {
		encoded, err := json.Marshal(value)
		var expected, actual []string
		for _, member := range splitItems(string(encoded)) {
			expected = append(expected, member.name)
		}
		for _, f := range describeType(reflect.TypeOf(value)).fields {
			actual = append(actual, f.name)
		}
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%T has the fields %q, expected %q; error: %v", value, actual, expected, err)
		}
	}
}
