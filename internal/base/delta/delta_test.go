package delta

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawBytes(random *rand.Rand, length, alphabetSize int) []byte {
	data := make([]byte, length)
	for i := range data {
		data[i] = byte(random.IntN(alphabetSize))
	}
	return data
}

// checkRoundTrip returns the delta from base to target.
func checkRoundTrip(t *testing.T, encoder *Encoder, base, target []byte) []byte {
	t.Helper()
	const prefix = "prefix"
	encoded, isWithinLimit := encoder.AppendDelta([]byte(prefix), base, target, 2*len(target)+8)
	if !isWithinLimit || !bytes.HasPrefix(encoded, []byte(prefix)) {
		t.Fatalf("AppendDelta(%x, %x) = %x, %t", base, target, encoded, isWithinLimit)
	}
	encoded = encoded[len(prefix):]
	if decoded, err := AppendTarget([]byte(prefix), base, encoded, len(target)); err != nil || string(decoded) != prefix+string(target) {
		t.Fatalf("AppendTarget(%x, %x) = %x, %v, expected the target %x", base, encoded, decoded, err, target)
	}
	if repeated, _ := new(Encoder).AppendDelta(nil, base, target, 2*len(target)+8); !bytes.Equal(repeated, encoded) {
		t.Fatalf("a new Encoder returns %x, expected %x", repeated, encoded)
	}
	if len(target) == 0 {
		return encoded
	}
	if result, isWithinLimit := encoder.AppendDelta([]byte(prefix), base, target, len(encoded)-1); isWithinLimit || string(result) != prefix {
		t.Fatalf("AppendDelta with maxBytes %d = %x, %t, expected a refusal", len(encoded)-1, result, isWithinLimit)
	}
	if _, err := AppendTarget(nil, base, encoded, len(target)-1); !errors.Is(err, ErrMalformed) {
		t.Fatalf("AppendTarget with maxBytes %d = %v, expected ErrMalformed", len(target)-1, err)
	}
	return encoded
}

func TestRandomEditsRoundTripInSpaceProportionalToTheEdits(t *testing.T) {
	encoder := new(Encoder)
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		alphabetSize := []int{1, 2, 256}[seed%3]
		base := drawBytes(random, random.IntN(1<<random.IntN(15)), alphabetSize)
		target, editCount := slices.Clone(base), random.IntN(6)
		for range editCount {
			start := random.IntN(len(target) + 1)
			target = slices.Replace(target, start, min(start+random.IntN(20), len(target)), drawBytes(random, random.IntN(20), 256)...)
		}
		if encoded := checkRoundTrip(t, encoder, base, target); alphabetSize != 2 && len(encoded) > 8+64*editCount {
			t.Fatalf("seed %d: %d edits of %d bytes take %d bytes", seed, editCount, len(base), len(encoded))
		}
	}
}

func buildTruck(load int, status string, firstShipment int) []byte {
	content := fmt.Appendf(nil, `{"load":%d,"notes":"%x","status":%q,"driver":"R. Okafor"}`, load, drawBytes(rand.New(rand.NewPCG(1, 2)), 220, 256), status)
	for shipment := range 8 {
		content = fmt.Appendf(content, "\x12\x1a\x0a\x04load\x12\x12shipment/%09d", 7919*(firstShipment+shipment))
	}
	return content
}

func TestTypicalChangesHaveSmallDeltas(t *testing.T) {
	truck, large := buildTruck(99, "idle", 1), drawBytes(rand.New(rand.NewPCG(3, 4)), 1<<20, 256)
	for name, test := range map[string]struct {
		base, target []byte
		maxBytes     int
	}{
		"no change":                    {truck, truck, 3},
		"a longer field":               {truck, buildTruck(100, "idle", 1), 12},
		"two fields":                   {truck, buildTruck(100, "loading", 1), 28},
		"first and last reference":     {truck, buildTruck(99, "idle", 2), 32},
		"fields and references":        {truck, buildTruck(100, "loading", 2), 56},
		"both ends of a large content": {large, slices.Concat([]byte("abc"), large[5:], []byte("xyz")), 16},
		"swapped halves":               {large, slices.Concat(large[500_001:], large[:500_001]), 16},
	} {
		if encoded := checkRoundTrip(t, new(Encoder), test.base, test.target); len(encoded) > test.maxBytes {
			t.Errorf("%s: the delta has %d bytes, expected at most %d", name, len(encoded), test.maxBytes)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(buildTruck(9, "idle", 1), buildTruck(10, "loading", 2))
	f.Add(make([]byte, 100), append([]byte("a"), make([]byte, 200)...))
	f.Fuzz(func(t *testing.T, base, target []byte) { checkRoundTrip(t, new(Encoder), base, target) })
}

func FuzzAppendTarget(f *testing.F) {
	f.Add([]byte("base"), []byte("\x05\x01\x02x"))
	f.Add([]byte("base"), []byte("\x05\x03"))
	f.Add([]byte("base"), []byte("\x03\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Add([]byte("base"), []byte("\x08x"))
	f.Fuzz(func(t *testing.T, base, delta []byte) {
		const maxBytes = 100
		if target, err := AppendTarget(nil, slices.Clip(base), slices.Clip(delta), maxBytes); len(target) > maxBytes || err != nil && !errors.Is(err, ErrMalformed) {
			t.Errorf("AppendTarget(%x, %x) = %x, %v", base, delta, target, err)
		}
	})
}

func BenchmarkAppendDelta(b *testing.B) {
	base, encoder := buildTruck(99, "idle", 1), new(Encoder)
	for name, target := range map[string][]byte{
		"field":     buildTruck(100, "idle", 1),
		"several":   buildTruck(100, "loading", 2),
		"unrelated": drawBytes(rand.New(rand.NewPCG(5, 6)), len(base), 256),
	} {
		b.Run(name, func(b *testing.B) {
			var encoded []byte
			for b.Loop() {
				encoded, _ = encoder.AppendDelta(encoded[:0], base, target, len(target)/2)
			}
		})
	}
}
