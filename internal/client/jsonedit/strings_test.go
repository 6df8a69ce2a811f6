package jsonedit

import (
	"fmt"
	"testing"
)

func TestPatchComparesStringsByTheirCodeUnits(t *testing.T) {
	spellings := [][]string{
		{"\"a\ufffd\"", `"a\ufffd"`, `"\u0061\uFFFD"`}, {`"a\\ufffd"`},
		{`"a\ud800"`, `"\u0061\uD800"`}, {`"a\\ud800"`}, {`"a\udfff"`}, {`"a\ud800\ud800"`},
		{`"a😀"`, `"a\ud83d\ude00"`}, {`"\"\\\b\f\n\r\t"`, `"\u0022\u005c\u0008\u000c\u000a\u000d\u0009"`},
	}
	applyPatch := func(value, text string) (string, error) {
		patch, err := ParsePatch([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		patched, err := patch.Apply([]byte(value))
		return string(patched), err
	}
	for storedIndex, storedSpellings := range spellings {
		for index, others := range spellings {
			stored, other, isEqual := storedSpellings[len(storedSpellings)-1], others[0], index == storedIndex
			if _, err := applyPatch(stored, `[{"op":"test","path":"","value":`+other+`}]`); isEqual != (err == nil) {
				t.Errorf("the test of %s for %s gives %v, expected equal=%t", stored, other, err, isEqual)
			}
			expected := fmt.Sprintf(`{%s:1,%s:2}`, stored, other)
			if isEqual {
				expected = `{` + stored + `:2}`
			}
			if actual, err := applyPatch(`{`+stored+`:1}`, `[{"op":"add","path":"/`+other[1:]+`,"value":2}]`); actual != expected {
				t.Errorf("the add of %s beside %s gives %s and %v, expected %s", other, stored, actual, err, expected)
			}
		}
	}
}

func TestEscapedReplacementCharacterIsNoLoss(t *testing.T) {
	expectEdit(t, `[{"city":"M\ufffdller"}]`, func(stops *[]plainStop) { (*stops)[0].Done = true }, `[{"city":"M\ufffdller","done":true}]`)
}
