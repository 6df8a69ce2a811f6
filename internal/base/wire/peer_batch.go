package wire

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
)

const peerBatchMessagesField = 11

// DecodeBorrowed replaces b by the batch in payload. Only b.Messages shares the memory of payload. The other fields that have
// memory are rare, and get a copy.
func (b *PeerBatch) DecodeBorrowed(payload []byte) error {
	*b = PeerBatch{}
	for rest := payload; len(rest) > 0; {
		number, kind, length := protowire.ConsumeField(rest)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if kind == protowire.BytesType && number != peerBatchMessagesField {
			if err := b.UnmarshalVTUnsafe(payload[:len(payload)-len(rest)]); err != nil {
				return err
			}
			return Decode(rest, b)
		}
		rest = rest[length:]
	}
	return b.UnmarshalVTUnsafe(payload)
}

var peerBatches = sync.Pool{New: func() any { return new(PeerBatch) }}

// TakeOver returns a batch with the fields of b, which is from DecodeBorrowed, and a copy of its Messages. The caller owns that
// until it calls Release.
func (b *PeerBatch) TakeOver() *PeerBatch {
	owned := peerBatches.Get().(*PeerBatch) //nolint:forcetypeassert // the pool has one type
	messages := append(owned.Messages, b.Messages...)
	assign(owned, b)
	owned.Messages = messages
	return owned
}

// Release ends the use of a result of TakeOver, and of its Messages.
func (b *PeerBatch) Release() {
	*b = PeerBatch{Messages: buffer.Reset(b.Messages)}
	peerBatches.Put(b)
}
