package wire

import "google.golang.org/protobuf/encoding/protowire"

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
