package server

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// decodeFrame returns the requests that a session would handle, and the codes of the others by ID.
func decodeFrame(t *testing.T, requests []*wire.Request) ([]*wire.Request, map[uint64]wire.Code) {
	t.Helper()
	var frame requestFrame
	if err := frame.UnmarshalVTUnsafe(wire.Encode(&wire.RequestBatch{Requests: requests})); err != nil {
		t.Fatal(err)
	}
	codes := map[uint64]wire.Code{}
	err := frame.sendRefusals(func(batch *wire.ResponseBatch) error {
		for _, response := range batch.Responses {
			codes[response.Id] = response.Failure.Code
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return frame.Requests, codes
}

func TestRequestPaddedWithUnknownFieldsIsRefused(t *testing.T) {
	buildRequest := func(id uint64, paddingBytes int) *wire.Request {
		part := new(wire.Part)
		part.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 100, protowire.BytesType), make([]byte, paddingBytes)))
		return &wire.Request{Id: id, Operation: &wire.Request_Commit{Commit: &wire.Commit{Parts: []*wire.Part{part}}}}
	}
	accepted, codes := decodeFrame(t, []*wire.Request{buildRequest(1, wire.MaxUnknownBytes), buildRequest(2, 1000)})
	if len(accepted) != 1 || accepted[0].Id != 2 || len(codes) != 1 || codes[1] != wire.Code_CODE_TOO_LARGE {
		t.Errorf("%d requests were accepted, and the refusals are %v; expected only request 1 to be too large", len(accepted), codes)
	}
}

func TestExcessRequestsOfOneFrameAreRefused(t *testing.T) {
	requests := make([]*wire.Request, 3*maxFrameRequests)
	for index := range requests {
		requests[index] = &wire.Request{Id: uint64(index), Operation: &wire.Request_Routes{Routes: true}}
	}
	accepted, codes := decodeFrame(t, requests)
	isUnanswered := func(request *wire.Request) bool { return codes[request.Id] != wire.Code_CODE_OVERLOADED }
	if len(accepted) != maxFrameRequests || slices.ContainsFunc(requests[maxFrameRequests:], isUnanswered) {
		t.Errorf("%d requests were accepted and %d refused, expected %d and all others", len(accepted), len(codes), maxFrameRequests)
	}
}
