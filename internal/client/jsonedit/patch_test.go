package jsonedit

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
)

func applyPatchText(value, text string) (string, error) {
	patch, err := ParsePatch([]byte(text))
	if err != nil {
		return "", err
	}
	result, err := patch.Apply([]byte(value))
	return string(result), err
}

func TestPatchResults(t *testing.T) {
	for _, test := range []struct{ value, patch, expected string }{
		{`{"a":1}`, `{"op":"add","path":"/b","value":null}`, `{"a":1,"b":null}`},
		{`{"a":1,"b":2}`, `{"op":"add","path":"/a","value":[3]}`, `{"a":[3],"b":2}`},
		{`[1,3]`, `{"op":"add","path":"/1","value":2},{"op":"add","path":"/-","value":4},{"op":"add","path":"/4","value":5}`, `[1,2,3,4,5]`},
		{`{"a":1,"b":[1,2]}`, `{"op":"remove","path":"/a"},{"op":"remove","path":"/b/0"},{"op":"add","path":"/a","value":2}`, `{"b":[2],"a":2}`},
		{`7`, `{"op":"replace","path":"","value":{}},{"op":"add","path":"/","value":1}`, `{"":1}`},
		{`{"a":{"b":1},"c":[]}`, `{"op":"move","from":"/a/b","path":"/c/0"}`, `{"a":{},"c":[1]}`},
		{`["a","b","c","d"]`, `{"op":"move","from":"/1","path":"/3"}`, `["a","c","d","b"]`},
		{`{"a":{"b":1},"c":2}`, `{"op":"move","from":"/a","path":"/a"},{"op":"move","from":"/a/b","path":"/a"}`, `{"a":1,"c":2}`},
		{`{"a":{"b":1}}`, `{"op":"move","from":"/a","path":""}`, `{"b":1}`},
		{`{"a":[1]}`, `{"op":"copy","from":"/a","path":"/b"},{"op":"add","path":"/b/-","value":2}`, `{"a":[1],"b":[1,2]}`},
		{`{"a/b":1,"~1":2}`, `{"op":"remove","path":"/a~1b"},{"op":"replace","path":"/~01","value":3,"unknown":0}`, `{"~1":3}`},
		{`{"\u0061":500,"n":null}`, `{"op":"test","path":"","value":{"n":null,"a":5.0e2}}`, `{"\u0061":500,"n":null}`},
		{" {\"id\": 9007199254740993, \"z\": { \"x\": 1.10 }, \"t\": \"<\\u00e9>\" }\n", `{"op":"test","path":"/t","value":"<é>"}`,
			`{"id":9007199254740993,"z":{ "x": 1.10 },"t":"<\u00e9>"}`},
	} {
		if result, err := applyPatchText(test.value, "["+test.patch+"]"); err != nil || result != test.expected {
			t.Errorf("%s on %s gave %s, %v; expected %s", test.patch, test.value, result, err, test.expected)
		}
	}
}

func TestPatchErrors(t *testing.T) {
	doubling := strings.Repeat(`{"op":"copy","from":"","path":"/-"},`, 40)
	deepValue := strings.Repeat("[", 100) + strings.Repeat("]", 100)
	for _, test := range []struct {
		value, patch, expected string
		isWellFormed           bool
	}{
		{`{}`, `{"op":"test","path":"/a","value":null}`, `member "a" is absent`, true},
		{`{}`, `{"op":"replace","path":"/a","value":1}`, `member "a" is absent`, true},
		{`{}`, `{"op":"add","path":"/a/b","value":1}`, `member "a" is absent`, true},
		{`[1]`, `{"op":"add","path":"/2","value":1}`, `no index "2"`, true},
		{`[1,2]`, `{"op":"remove","path":"/01"}`, `no index "01"`, true},
		{`[1]`, `{"op":"remove","path":"/-1"}`, `no index "-1"`, true},
		{`[1]`, `{"op":"remove","path":"/-"}`, `no index "-"`, true},
		{`{"a":1}`, `{"op":"add","path":"/a/b","value":1}`, `1 is no object or array`, true},
		{`9007199254740993`, `{"op":"test","path":"","value":9007199254740992}`, `the value is 9007199254740993`, true},
		{`{"a":"1"}`, `{"op":"test","path":"/a","value":1}`, `patch[0], test of "/a"`, true},
		{`{"a":1}`, `{"op":"test","path":"","value":{"b":1}}`, `expected {"b":1}`, true},
		{`{"a":1,"a":2}`, `{"op":"remove","path":"/a"}`, `two members named "a"`, true},
		{`steel coils`, ``, `the stored value is not JSON`, true},
		{`[1]`, doubling + `{"op":"remove","path":"/0"}`, `copies over`, true},
		{deepValue, `{"op":"test","path":"","value":` + deepValue + `}`, `over 64 levels`, true},
		{`{}`, `{"op":"add","path":"/a"}`, `no member "value"`, false},
		{`{}`, `{"op":"set","path":"/a"}`, `op "set"`, false},
		{`{}`, `{"op":"remove","path":"a"}`, `does not start with "/"`, false},
		{`{}`, `{"op":"remove","path":"/~"}`, `"~0"`, false},
		{`{}`, `{"op":"remove","path":""}`, `delete the object`, false},
		{`{}`, `{"op":"remove","op":"add","path":"/a"}`, `two members named "op"`, false},
		{`{}`, `{"op":"move","from":"/a","path":"/a/b"}`, `into itself`, false},
		{`{}`, `{"op":"copy","path":"/a"}`, `"from"`, false},
		{`{}`, `1`, `patch[0]: the operation is no object`, false},
		{`{}`, strings.Repeat(`1,`, MaxPatchOperations) + `1`, `1001 operations`, false},
	} {
		_, err := applyPatchText(test.value, "["+test.patch+"]")
		if !strings.Contains(fmt.Sprint(err), test.expected) || errors.Is(err, ErrPatchFailed) != test.isWellFormed {
			t.Errorf("%.100s on %.100s gave %v; expected %q", test.patch, test.value, err, test.expected)
		}
	}
}

func FuzzPatchGivesJSON(f *testing.F) {
	f.Add(`{"a":[1,{"b":2}], "c": "d"}`, `[{"op":"move","from":"/a/1","path":"/c"},{"op":"copy","from":"/c","path":"/a/0"},{"op":"test","path":"/a/0","value":{"b":2}}]`)
	f.Fuzz(func(t *testing.T, value, patch string) {
		if result, err := applyPatchText(value, patch); err == nil && !json.Valid([]byte(result)) {
			t.Fatalf("the result %q is not JSON", result)
		}
	})
}

func BenchmarkPatch(b *testing.B) {
	for _, memberCount := range []int{10, 50_000} {
		members := make([]string, memberCount)
		for index := range members {
			members[index] = fmt.Sprintf(`"member%d":%d`, index, index)
		}
		value := "{" + strings.Join(members, ",") + "}"
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			for b.Loop() {
				if _, err := applyPatchText(value, `[{"op":"replace","path":"/member7","value":1}]`); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestMovesCannotRescanAValueWithoutLimit(t *testing.T) {
	value := strings.Repeat("[", 1000) + strings.Repeat("]", 1000)
	move := `{"op": "move", "path": "", "from": "` + strings.Repeat("/0", maxPatchDepth) + `"}`
	for moveCount, expected := range map[int]string{2: "<nil>", 3: "patch[2], move of \"\": the patch enters over 128 levels"} {
		patch, err := ParsePatch([]byte("[" + strings.Repeat(move+",", moveCount-1) + move + "]"))
		if err == nil {
			_, err = patch.Apply([]byte(value))
		}
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%d moves give %v, expected %s", moveCount, err, expected)
		}
	}
}
