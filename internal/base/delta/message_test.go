package delta

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

// compressRandomMessage returns a message with up to five targets, its compressed form or nil, and the contents by version.
func compressRandomMessage(compressor *Compressor, seed uint64) (message, compressed []byte, contents [][]byte) {
	random := rand.New(rand.NewPCG(seed, 1))
	var targets [][]byte
	for range random.IntN(6) {
		alphabetSize := []int{1, 256}[random.IntN(2)] // with 1, a target also occurs before its own offset
		content := drawBytes(random, random.IntN(300), alphabetSize)
		target := slices.Concat(drawBytes(random, random.IntN(30), alphabetSize), content[random.IntN(len(content)+1):])
		message = slices.Concat(message, drawBytes(random, random.IntN(20), alphabetSize), target)
		contents, targets = append(contents, content), append(targets, target)
	}
	message = append(message, drawBytes(random, random.IntN(3), 256)...)
	compressor.Start(nil, message)
	for version, target := range targets {
		compressor.ReplaceTarget(target, strconv.Itoa(version), uint64(version), contents[version])
	}
	if compressed, isCompressed := compressor.Finish(); isCompressed {
		return message, compressed, contents
	}
	return message, nil, contents
}

func TestCompressedMessageIsSmallerAndExpandsExactly(t *testing.T) {
	compressor, compressedCount := new(Compressor), 0
	for seed := range uint64(2000) {
		message, compressed, contentsByVersion := compressRandomMessage(compressor, seed)
		if compressed == nil {
			continue
		}
		compressedCount++
		var contents [][]byte
		for _, base := range AppendBases(nil, compressed) {
			if string(base.Key) != strconv.Itoa(int(base.Version)) {
				t.Fatalf("seed %d: the base of version %d has the key %q", seed, base.Version, base.Key)
			}
			contents = append(contents, contentsByVersion[base.Version])
		}
		expanded, err := AppendMessage([]byte{7}, compressed, contents)
		if err != nil || !bytes.Equal(expanded, append([]byte{7}, message...)) || len(compressed) >= len(message) {
			t.Fatalf("seed %d: %x expands to %x, %v, expected the longer message %x", seed, compressed, expanded, err, message)
		}
		if _, err := AppendMessage(nil, compressed, contents[1:]); !errors.Is(err, ErrMalformed) {
			t.Fatalf("seed %d: AppendMessage without the first content = %v, expected ErrMalformed", seed, err)
		}
		for length := range compressed {
			if _, err := AppendMessage(nil, compressed[:length], contents); !errors.Is(err, ErrMalformed) {
				t.Fatalf("seed %d: AppendMessage of the first %d bytes = %v, expected ErrMalformed", seed, length, err)
			}
		}
	}
	if compressedCount < 1000 {
		t.Errorf("%d messages were compressed, expected at least 1000", compressedCount)
	}
}

func FuzzAppendMessage(f *testing.F) {
	for seed := range uint64(8) {
		_, compressed, contents := compressRandomMessage(new(Compressor), seed)
		f.Add(compressed, slices.Concat(contents...))
	}
	f.Fuzz(func(t *testing.T, compressed, content []byte) {
		contents := slices.Repeat([][]byte{content}, len(AppendBases(nil, compressed)))
		if _, err := AppendMessage(nil, compressed, contents); err != nil && !errors.Is(err, ErrMalformed) {
			t.Errorf("AppendMessage(%x) = %v", compressed, err)
		}
	})
}
