package delta

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func formatKey(version int) []byte { return []byte("key/" + strconv.Itoa(version)) }

// compressRandomMessage returns a message with up to five targets, its compressed form or nil, and the contents by version.
func compressRandomMessage(compressor *Compressor, seed uint64) (message, compressed []byte, contents [][]byte) {
	random := rand.New(rand.NewPCG(seed, 1))
	var targets [][]byte
	for range random.IntN(6) {
		alphabetSize := []int{1, 256}[random.IntN(2)] // with 1, a target also occurs before its own offset
		content := drawBytes(random, random.IntN(300), alphabetSize)
		target := slices.Concat(drawBytes(random, random.IntN(30), alphabetSize), content[random.IntN(len(content)+1):])
		message = slices.Concat(message, formatKey(len(targets)), drawBytes(random, random.IntN(20), alphabetSize), target)
		contents, targets = append(contents, content), append(targets, target)
	}
	message = append(message, drawBytes(random, random.IntN(3), 256)...)
	compressor.Start(nil, message)
	for version, target := range targets {
		compressor.ReplaceTarget(target, formatKey(version), uint64(version), contents[version])
	}
	if compressed, isCompressed := compressor.Finish(); isCompressed {
		return message, compressed, contents
	}
	return message, nil, contents
}

func expandMessage(destination, compressed []byte, findContent func(Part) []byte) ([]byte, error) {
	var expander Expander
	if err := expander.Parse(compressed); err != nil {
		return nil, err
	}
	for i, part := range expander.Parts {
		expander.Parts[i].Content = findContent(part)
	}
	return expander.AppendMessage(destination)
}

func TestCompressedMessageIsSmallerAndExpandsExactly(t *testing.T) {
	compressor, compressedCount := new(Compressor), 0
	for seed := range uint64(2000) {
		message, compressed, contentsByVersion := compressRandomMessage(compressor, seed)
		if compressed == nil {
			continue
		}
		compressedCount++
		findContent := func(part Part) []byte {
			if !bytes.Equal(part.Key, formatKey(int(part.Version))) {
				t.Fatalf("seed %d: the base of version %d has the key %q", seed, part.Version, part.Key)
			}
			return contentsByVersion[part.Version]
		}
		expanded, err := expandMessage([]byte{7}, compressed, findContent)
		if err != nil || !bytes.Equal(expanded, append([]byte{7}, message...)) || len(compressed) >= len(message) {
			t.Fatalf("seed %d: %x expands to %x, %v, expected the longer message %x", seed, compressed, expanded, err, message)
		}
		if _, err := expandMessage(nil, compressed, func(Part) []byte { return nil }); !errors.Is(err, ErrMalformed) {
			t.Fatalf("seed %d: the expansion with empty contents returns %v, expected ErrMalformed", seed, err)
		}
		for length := range compressed {
			if _, err := expandMessage(nil, compressed[:length], findContent); !errors.Is(err, ErrMalformed) {
				t.Fatalf("seed %d: the expansion of the first %d bytes returns %v, expected ErrMalformed", seed, length, err)
			}
		}
	}
	if compressedCount < 1000 {
		t.Errorf("%d messages were compressed, expected at least 1000", compressedCount)
	}
}

func FuzzExpander(f *testing.F) {
	for seed := range uint64(8) {
		_, compressed, contents := compressRandomMessage(new(Compressor), seed)
		f.Add(compressed, slices.Concat(contents...))
	}
	f.Fuzz(func(t *testing.T, compressed, content []byte) {
		if _, err := expandMessage(nil, compressed, func(Part) []byte { return content }); err != nil && !errors.Is(err, ErrMalformed) {
			t.Errorf("the expansion of %x returns %v", compressed, err)
		}
	})
}
