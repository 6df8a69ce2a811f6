package wire

import "testing"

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
		count := CountElements(data, batch.ProtoReflect().Descriptor())
		if batch.UnmarshalVT(data) != nil {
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
