package interfaces

import (
	"fmt"
	"strings"
	"testing"
)

var (
	patchedValues = []string{
		`{"a":[1.10,{"b":9007199254740993}],"\u0062":{ "a": null },"a/~":"é"}`, ` [ [1, 2], {"a":500,"b":"]\""}, -0.0 ] `, `{}`, `5e2`,
		`{"a":1,"a":2}`, `{"b":{"a":1,"a":2}}`, "\ufeff{}", "\"\xff\"", ``,
	}
	patchValues = []string{`1.1`, `500.0`, `0`, `9007199254740992`, `9007199254740993`, `null`, `"\u00e9"`, `[1,2]`, `{"b":"]\"","a":5E+2}`, `{"a":null}`}
	patchTokens = []string{"/a", "/a", "/b", "/0", "/1", "/2", "/-", "/01", "/a~1~0", "/__proto__", "/"}
)

func (g *generator) drawPatchOperation() string {
	if g.IntN(40) == 0 {
		return drawElement(g, `1`, `{"op":"add","path":"/a"}`, `{"op":"set","path":""}`, `{"op":"remove","path":"a"}`, `{"op":"remove","path":"/~"}`, `{`)
	}
	drawPointer := func() string {
		return strings.Join(drawList(drawElement(g, 0, 1, 1, 1, 2, 2), func() string { return drawElement(g, patchTokens...) }), "")
	}
	return fmt.Sprintf(`{"op":%q,"path":%q,"from":%q,"value":%s}`,
		drawElement(g, "add", "add", "remove", "replace", "move", "copy", "test", "test"), drawPointer(), drawPointer(), drawElement(g, patchValues...))
}

// comparePatches requires the same errors, bytes and references from all subjects.
func comparePatches(t *testing.T, seed uint64, subjects []interpreter) {
	g, appliedCount := newGenerator(seed, ""), 0
	refs := []reference{{"next", "other"}}
	for range 60 {
		value := drawElement(g, drawElement(g, patchedValues[:2]...), drawElement(g, patchedValues...))
		patch := "[" + strings.Join(drawList(drawElement(g, 1, 1, 2, 3), g.drawPatchOperation), ",") + "]"
		var expected string
		for index, subject := range subjects {
			key := t.Name() + subject.name
			subject.run(t, transaction{Steps: []step{{Kind: "put", Key: key, Value: []byte(value), Refs: refs}}})
			patched := subject.run(t, transaction{Steps: []step{{Kind: "patchJson", Key: key, Value: []byte(patch)}}})
			if patched.Error == "" {
				patched.Error = patched.Outputs[0].Error
			}
			stored := subject.run(t, transaction{Steps: []step{{Kind: "get", Key: key}}, IsReadOnly: true}).Outputs[0].Objects[0]
			actual := fmt.Sprintf("the error %q and the value %q", patched.Error, stored.Value)
			if index == 0 {
				expected = actual
			}
			if patched.Error == "" {
				appliedCount++
			}
			if actual != expected || patched.Error != "" && string(stored.Value) != value || encodeJSON(stored.Refs) != encodeJSON(refs) {
				t.Fatalf("%s on %q: %s has %s, and the references %v; %s has %s", patch, value, subject.name, actual, stored.Refs, subjects[0].name, expected)
			}
		}
	}
	if appliedCount == 0 {
		t.Error("no patch has applied")
	}
}
