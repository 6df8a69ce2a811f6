package wire

import (
	"runtime/debug"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/structpb"
)

func TestDeepNestingIsRefusedInABoundedStack(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(16 << 20))
	var reversed []byte
	for range 500_000 {
		for _, number := range []protowire.Number{1, 6} { // ListValue.values, and Value.list_value
			header := protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.BytesType), uint64(len(reversed)))
			slices.Reverse(header)
			reversed = append(reversed, header...)
		}
	}
	slices.Reverse(reversed)
	if CheckElementCount(reversed, new(structpb.Value).ProtoReflect().Descriptor()) == nil {
		t.Error("a value with 500,000 nested lists was accepted")
	}
}

func TestRepeatedNumbersCountAsElements(t *testing.T) {
	batch := &RequestBatch{Releases: []*Release{{Shards: make([]uint32, 3*MaxElementCount)}}}
	if CheckElementCount(Encode(batch), batch.ProtoReflect().Descriptor()) == nil {
		t.Errorf("a release with %d shards was accepted", 3*MaxElementCount)
	}
}

func FuzzCountElements(f *testing.F) {
	seed, _ := (&RequestBatch{Requests: []*Request{{Operation: &Request_Read{Read: &ReadRequest{Keys: []string{"a", "b"}}}}, {}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch RequestBatch
		count := MeasureMessage(data, batch.ProtoReflect().Descriptor()).ElementCount
		if Decode(data, &batch) != nil {
			return
		}
		decodedCount := len(batch.Requests) + len(batch.Releases) + len(batch.Acknowledgements)
		for _, request := range batch.Requests {
			decodedCount += len(request.GetRead().GetKeys())
		}
		if count < decodedCount {
			t.Fatalf("counted %d elements, and decoded %d", count, decodedCount)
		}
	})
}
