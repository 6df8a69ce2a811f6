package server

import "github.com/dalmoor-freight/qgraph/internal/wire"

// requestFrame is a RequestBatch that refuses to decode into too many elements.
type requestFrame struct{ wire.RequestBatch }

// UnmarshalVTUnsafe implements transport.Message.
func (f *requestFrame) UnmarshalVTUnsafe(payload []byte) error {
	if err := wire.CheckElementCount(payload, f.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	return f.RequestBatch.UnmarshalVTUnsafe(payload)
}
