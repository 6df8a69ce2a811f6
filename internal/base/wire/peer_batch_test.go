package wire

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
)

func TestDecodeBorrowedSharesOnlyMessages(t *testing.T) {
	expected := &PeerBatch{
		Sequence: 3, Messages: []byte("messages"), Epoch: 4,
		CheckpointChunks: []*CheckpointChunk{{Metadata: []byte("metadata")}}, Relayed: []*RelayedBatch{{Batch: &PeerBatch{Messages: []byte("relayed")}}},
	}
	payload, batch := Encode(expected), &PeerBatch{Ping: true}
	if err := batch.DecodeBorrowed(payload); err != nil || !Equal(batch, expected) {
		t.Fatalf("decoded %v with the error %v, expected %v", batch, err, expected)
	}
	buffer.Poison(payload)
	if buffer.Poison(expected.Messages); !Equal(batch, expected) {
		t.Errorf("the batch is %v after its payload was released, expected %v", batch, expected)
	}
	payload = Encode(&PeerBatch{Sequence: 3, Messages: []byte("messages"), Epoch: 4})
	if count := testing.AllocsPerRun(10, func() { _ = batch.DecodeBorrowed(payload) }); count != 0 {
		t.Errorf("a routine batch takes %v allocations, expected 0", count)
	}
}
