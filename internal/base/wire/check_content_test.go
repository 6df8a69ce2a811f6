package wire

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

func TestCheckContentAgreesWithTheDecoder(t *testing.T) {
	valid := Encode(&Content{Value: []byte("value"), Refs: []*Ref{{Label: "a", Key: "b"}, {Label: "c", Key: "d"},
		{Label: "shipment", Key: "shipment/1234"}, {Label: "l", Key: "key"}, {Label: "é", Key: "clé/1234"}}})
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		encoded := slices.Clone(valid)
		encoded[random.IntN(len(encoded))] = byte(random.UintN(256) >> (5 * random.IntN(2))) // often a short length, or NUL
		encoded = encoded[:len(encoded)-random.IntN(2)]
		var content, reflected Content
		var expected, actual checker
		isValid := content.UnmarshalVTUnsafe(encoded) == nil && proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, &reflected) == nil
		expected.require(isValid && Equal(&content, &reflected), "malformed")
		for _, ref := range content.Refs {
			expected.checkStoredRef("k", ref)
		}
		actual.checkContent("k", encoded)
		isCanonical := slices.Equal(Encode(&content), encoded)
		if actual.failure == nil && expected.failure != nil || actual.failure != nil && expected.failure == nil && isCanonical {
			t.Fatalf("the failure for content %x is %v, expected %v", encoded, actual.failure, expected.failure)
		}
	}
}

func TestContentThatBreaksReadersIsRefused(t *testing.T) {
	paddedVarint := []byte("\x18\xff\xff\xff\xff\xff\xff\xff\xff\xff\x7f")
	longLabel, systemRef := &Ref{Label: strings.Repeat("l", keyspace.MaxKeyBytes+1), Key: "b"}, &Ref{Key: keyspace.SystemPrefix + "b"}
	paddedRef := &Ref{Key: "b", unknownFields: paddedVarint}
	writes := []*Write{
		{Content: paddedVarint},
		{Content: []byte{3<<3 | 3, 4<<3 | 4}}, // a group with a wrong end tag
		{Content: append(protowire.AppendVarint(nil, (1<<32|2)<<3|2), 3, refKeyTag, 1, 'b')},
		{Content: []byte{contentRefTag, 9, refLabelTag, 1, 0xff, refLabelTag, 1, 'l', refKeyTag, 1, 'b'}},
	}
	for _, ref := range []*Ref{longLabel, systemRef, paddedRef} {
		writes = append(writes, &Write{Content: Encode(&Content{Refs: []*Ref{ref}})}, &Write{RefEdits: []*RefEdit{{Ref: ref}}})
	}
	for _, write := range writes {
		if write.Key = "a"; CheckRequest(buildCommit(write), 1) == nil {
			t.Errorf("the write %.200v was accepted", write)
		}
	}

	restore := buildCommit(&Write{Key: "a", Content: Encode(&Content{Refs: []*Ref{longLabel, systemRef}})})
	restore.GetCommit().IsMaintenance = true
	for name, request := range map[string]*Request{
		"restore":            restore,
		"removal":            buildCommit(&Write{Key: "a", RefEdits: []*RefEdit{{Ref: longLabel, Remove: true}, {Ref: systemRef, Remove: true}}}),
		"idempotency record": buildCommit(&Write{Key: systemRef.Key, Content: Encode(&Content{Refs: []*Ref{systemRef}})}),
	} {
		if failure := CheckRequest(request, 1); failure != nil {
			t.Errorf("the %s was refused: %v", name, failure)
		}
	}
}

func TestRepeatedChangesAreRefusedInPartsOfAnySize(t *testing.T) {
	for count := 1; count < 20; count++ {
		for repeatedIndex := -1; repeatedIndex < count; repeatedIndex++ {
			request := buildCommit()
			part := request.GetCommit().Parts[0]
			for index := range count {
				part.Writes = append(part.Writes, &Write{Key: strconv.Itoa(index)})
			}
			part.Writes = append(part.Writes, &Write{Key: strconv.Itoa(repeatedIndex)})
			if failure := CheckRequest(request, 1); (failure != nil) != (repeatedIndex >= 0) {
				t.Errorf("with %d writes and then key %d, the failure is %v", count, repeatedIndex, failure)
			}
		}
	}
}

func TestLoggedReadsAndDeltasAreLimited(t *testing.T) {
	read := &Read{Key: strings.Repeat("k", keyspace.MaxKeyBytes)}
	for extraCount := range 2 {
		reader := buildCommit()
		reader.GetCommit().Parts[0].Reads = slices.Repeat([]*Read{read}, MaxPartReadBytes/keyspace.MaxKeyBytes+extraCount)
		hinted := buildCommit(&Write{Key: "a", Indexing: &WriteIndexing{Previous: &ContentDelta{Middle: make([]byte, maxDeltaBytes+extraCount)}}})
		for _, request := range []*Request{reader, hinted} {
			if failure := CheckRequest(request, 1); (failure.GetCode() == Code_CODE_TOO_LARGE) != (extraCount > 0) {
				t.Errorf("at %d above the limit, the failure is %v", extraCount, failure)
			}
		}
	}
}
