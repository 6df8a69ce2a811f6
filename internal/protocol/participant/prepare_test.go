package participant

import (
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestRefEditsTreatReferencesAsOrderedSet(t *testing.T) {
	ref := func(key string) *wire.Ref { return &wire.Ref{Label: "load", Key: key} }
	var content wire.Content
	wire.MustDecode(wire.EditContent(wire.Encode(&wire.Content{Value: []byte("v"), Refs: []*wire.Ref{ref("a"), ref("b"), ref("c")}}), []*wire.RefEdit{
		{Ref: ref("b"), Remove: true}, {Ref: ref("a")}, {Ref: ref("d")}, {Ref: ref("d")}, {Ref: ref("e")}, {Ref: ref("e"), Remove: true},
	}), &content)
	if expected := []*wire.Ref{ref("a"), ref("c"), ref("d")}; string(content.Value) != "v" || !slices.EqualFunc(content.Refs, expected, wire.Equal) {
		t.Fatalf("content is %v, expected value v and references %v", &content, expected)
	}
}
