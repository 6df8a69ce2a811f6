package server

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// requestFrame is a RequestBatch that refuses to decode into too many elements or unknown bytes. It leaves out the requests
// that do not fit, and has their refusals instead.
type requestFrame struct {
	wire.RequestBatch
	refusals []refusal
}

// refusal is a wire.Response with a failure, in a fraction of the memory.
type refusal struct {
	requestID uint64
	failure   *wire.Failure
}

// maxFrameRequests is more than a server runs and queues for one client. It bounds one turn of the event loop.
const maxFrameRequests = 16 << 10

var frameOverloaded = wire.NewFailure(wire.Code_CODE_OVERLOADED, "the client has sent too many requests at once, or too many large ones")

// sendRefusals answers the requests that f has left out, and removes and answers those beyond maxFrameRequests.
func (f *requestFrame) sendRefusals(send func(*wire.ResponseBatch) error) error {
	if len(f.Requests) > maxFrameRequests {
		for _, request := range f.Requests[maxFrameRequests:] {
			f.refusals = append(f.refusals, refusal{request.Id, frameOverloaded})
		}
		f.Requests = slices.Clone(f.Requests[:maxFrameRequests])
	}
	for chunk := range slices.Chunk(f.refusals, maxFrameRequests) {
		batch := new(wire.ResponseBatch)
		for _, refused := range chunk {
			batch.Responses = append(batch.Responses, &wire.Response{Id: refused.requestID, Failure: refused.failure})
		}
		if err := send(batch); err != nil {
			return err
		}
	}
	return nil
}

// UnmarshalVTUnsafe implements transport.Message.
func (f *requestFrame) UnmarshalVTUnsafe(payload []byte) error {
	if f.isWithinLimits(payload) {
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
		measured := wire.MeasureMessage(encoded, request.ProtoReflect().Descriptor())
		if measured.ElementCount <= remainingCount && measured.UnknownBytes <= wire.MaxUnknownBytes {
			remainingCount -= measured.ElementCount
			f.Requests = append(f.Requests, request)
			err = request.UnmarshalVTUnsafe(encoded)
		} else {
			err = f.refuseRequest(encoded, measured)
		}
		if err != nil {
			return err
		}
	}
	otherFields := envelope.ProtoReflect().GetUnknown()
	if !f.isWithinLimits(otherFields) {
		return fmt.Errorf("the acknowledgements and releases of a frame have over %d elements or %d bytes of unknown fields",
			wire.MaxElementCount, wire.MaxUnknownBytes)
	}
	return f.RequestBatch.UnmarshalVTUnsafe(otherFields)
}

func (f *requestFrame) isWithinLimits(payload []byte) bool {
	if len(payload) <= wire.MaxUnknownBytes {
		return true
	}
	measured := wire.MeasureMessage(payload, f.ProtoReflect().Descriptor())
	return measured.ElementCount <= wire.MaxElementCount && measured.UnknownBytes <= wire.MaxUnknownBytes
}

func (f *requestFrame) refuseRequest(encoded []byte, measured wire.Measurement) error {
	failure := frameOverloaded
	if measured.ElementCount > wire.MaxElementCount {
		failure = wire.NewFailure(wire.Code_CODE_TOO_LARGE,
			"the transaction has too many operations: it needs %d messages and strings, and the limit is %d", measured.ElementCount, wire.MaxElementCount)
	} else if measured.UnknownBytes > wire.MaxUnknownBytes {
		failure = wire.NewFailure(wire.Code_CODE_TOO_LARGE,
			"the request has %d bytes of unknown or malformed fields, and the limit is %d", measured.UnknownBytes, wire.MaxUnknownBytes)
	}
	var header wire.RequestHeader
	err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, &header)
	f.refusals = append(f.refusals, refusal{header.Id, failure})
	return err
}
