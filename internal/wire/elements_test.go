package wire

import "testing"

func FuzzCountElements(f *testing.F) {
	seed, _ := (&RequestBatch{Requests: []*Request{{Read: &ReadRequest{Keys: []string{"a", "b"}}}, {}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch RequestBatch
		count := countElements(data, batch.ProtoReflect().Descriptor())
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
