package wire

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCheckContentAgreesWithTheDecoder(t *testing.T) {
	valid := Encode(&Content{Value: []byte("value"), Refs: []*Ref{{Label: "a", Key: "b"}, {Label: "c", Key: "d"}}})
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		encoded := slices.Clone(valid)
		encoded[random.IntN(len(encoded))] = byte(random.Uint32())
		encoded = encoded[:len(encoded)-random.IntN(2)]
		var content Content
		var expected, actual checker
		expected.require(content.UnmarshalVTUnsafe(encoded) == nil, "malformed")
		for _, ref := range content.Refs {
			expected.checkRef(ref)
		}
		if actual.checkContent(encoded); (actual.failure == nil) != (expected.failure == nil) {
			t.Fatalf("the failure for content %x is %v, expected %v", encoded, actual.failure, expected.failure)
		}
	}
}
