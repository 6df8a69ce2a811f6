package server

import (
	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// requestFrame is a RequestBatch that refuses to decode into too many elements. It leaves out the requests
// that do not fit, and has their refusals instead.
type requestFrame struct {
	wire.RequestBatch
	refusals []*wire.Response
}

// UnmarshalVTUnsafe implements transport.Message.
func (f *requestFrame) UnmarshalVTUnsafe(payload []byte) error {
	if wire.CheckElementCount(payload, f.ProtoReflect().Descriptor()) == nil {
		return f.RequestBatch.UnmarshalVTUnsafe(payload)
	}
	var envelope wire.RequestEnvelope
	if err := wire.CheckElementCount(payload, envelope.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	if err := envelope.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	remainingCount := wire.MaxElementCount
	for _, encoded := range envelope.Requests {
		request := new(wire.Request)
		var err error
		if count := wire.CountElements(encoded, request.ProtoReflect().Descriptor()); count <= remainingCount {
			remainingCount -= count
			f.Requests = append(f.Requests, request)
			err = request.UnmarshalVTUnsafe(encoded)
		} else {
			err = f.refuseRequest(encoded, count)
		}
		if err != nil {
			return err
		}
	}
	otherFields := envelope.ProtoReflect().GetUnknown()
	if err := wire.CheckElementCount(otherFields, f.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	return f.RequestBatch.UnmarshalVTUnsafe(otherFields)
}

func (f *requestFrame) refuseRequest(encoded []byte, elementCount int) error {
	failure := wire.NewFailure(wire.Code_CODE_OVERLOADED, "the client has sent too many large requests at once")
	if elementCount > wire.MaxElementCount {
		failure = wire.NewFailure(wire.Code_CODE_TOO_LARGE,
			"the transaction has too many operations: it needs %d messages and strings, and the limit is %d", elementCount, wire.MaxElementCount)
	}
	var header wire.RequestHeader
	err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, &header)
	f.refusals = append(f.refusals, &wire.Response{Id: header.Id, Failure: failure})
	return err
}
