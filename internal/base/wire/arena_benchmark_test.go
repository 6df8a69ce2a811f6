package wire

import (
	"fmt"
	"testing"
)

// BenchmarkDecodeCommit decodes a frame with the shape of a reassignment.
func BenchmarkDecodeCommit(b *testing.B) {
	part := &Part{Shard: 500}
	for index := range 4 {
		key := fmt.Sprintf("shipment/%08d", index)
		part.Reads, part.Writes = append(part.Reads, &Read{Key: key, Version: 1 << 40}), append(part.Writes, &Write{Key: key, Content: make([]byte, 200)})
	}
	commit := &Commit{AttemptTime: 1 << 40, AttemptNonce: 1, AttemptSecret: 2, Transaction: 3, Priority: 1 << 40, Parts: []*Part{part}}
	encoded := Encode(&RequestBatch{
		Requests:         []*Request{{Id: 1 << 20, ClientTime: 1 << 50, Operation: &Request_Commit{commit}}},
		Acknowledgements: []*Acknowledge{{AttemptTime: 1 << 40, AttemptNonce: 1, Shard: 500}},
	})
	b.Run("Heap", func(b *testing.B) {
		for b.Loop() {
			_ = Decode(encoded, new(RequestBatch))
		}
	})
	b.Run("Arena", func(b *testing.B) {
		for b.Loop() {
			frame, _ := DecodeRequestFrame(encoded)
			frame.Release()
		}
	})
}
