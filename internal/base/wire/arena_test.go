package wire

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// encodingGenerator draws encodings with repeated, merged, reordered and unknown fields, padded tags, and both forms of
// numeric lists.
type encodingGenerator struct{ *rand.Rand }

func (g encodingGenerator) appendTag(data []byte, number protowire.Number, kind protowire.Type) []byte {
	data = protowire.AppendTag(data, number, kind)
	for g.IntN(40) == 0 {
		data[len(data)-1] |= 0x80
		data = append(data, 0)
	}
	return data
}

func (g encodingGenerator) drawMessage(message protoreflect.MessageDescriptor, depth int) (data []byte) {
	for range g.IntN(7) {
		fields := message.Fields()
		index := g.IntN(fields.Len())
		if g.IntN(3) > 0 { // the frequent fields are early in their messages
			index = g.IntN(min(fields.Len(), 10))
		}
		if g.IntN(20) == 0 {
			data = protowire.AppendBytes(protowire.AppendTag(data, 1000, protowire.BytesType), []byte("unknown"))
		} else {
			data = g.appendField(data, fields.Get(index), depth)
		}
	}
	return data
}

func (g encodingGenerator) appendField(data []byte, field protoreflect.FieldDescriptor, depth int) []byte {
	var value []byte
	kind := protowire.BytesType
	switch field.Kind() {
	case protoreflect.MessageKind:
		if depth == 0 || field.IsMap() {
			return data
		}
		value = g.drawMessage(field.Message(), depth-1)
	case protoreflect.StringKind, protoreflect.BytesKind:
		value = bytes.Repeat([]byte{byte('a' + g.IntN(26))}, g.IntN(4))
	case protoreflect.Fixed64Kind, protoreflect.DoubleKind:
		value, kind = protowire.AppendFixed64(nil, g.Uint64()>>2), protowire.Fixed64Type
	case protoreflect.Fixed32Kind, protoreflect.FloatKind:
		value, kind = protowire.AppendFixed32(nil, g.Uint32()>>2), protowire.Fixed32Type
	default:
		value, kind = protowire.AppendVarint(nil, g.Uint64N(300)), protowire.VarintType
	}
	if kind != protowire.BytesType && field.IsList() && g.IntN(2) == 0 {
		value, kind = bytes.Repeat(value, g.IntN(4)), protowire.BytesType
	}
	if data = g.appendTag(data, field.Number(), kind); kind == protowire.BytesType {
		return protowire.AppendBytes(data, value)
	}
	return append(data, value...)
}

func (g encodingGenerator) corrupt(data []byte) []byte {
	if data = slices.Clone(data); len(data) > 0 {
		data[g.IntN(len(data))] = byte(g.Uint32())
	}
	return data[:len(data)-g.IntN(min(len(data), 1)+1)]
}

type generatedMessage interface {
	proto.Message
	Decodable
}

// checkArenaDecoder compares decode with the protobuf library on valid encodings, and with the generated code, which
// accepts invalid UTF-8 but no wrong wire type, on damaged ones. Several messages share each use of the arena.
func checkArenaDecoder[M generatedMessage](t *testing.T, newMessage func() M, decode func(*Arena, []byte) (M, error)) {
	t.Helper()
	generator, arena := encodingGenerator{rand.New(rand.NewPCG(1, 2))}, new(Arena)
	for range 3000 {
		var expectedMessages, actualMessages []M
		for range 3 {
			encoded, expected := generator.drawMessage(newMessage().ProtoReflect().Descriptor(), 5), newMessage()
			var expectedErr error
			if generator.IntN(3) == 0 {
				encoded = generator.corrupt(encoded)
				expectedErr = expected.UnmarshalVTUnsafe(encoded)
			} else if err := proto.Unmarshal(encoded, expected); err != nil {
				t.Fatalf("the library refuses the generated encoding %x: %v", encoded, err)
			}
			actual, err := decode(arena, encoded)
			if (err == nil) != (expectedErr == nil) {
				t.Fatalf("decoding %x returned the error %v, expected %v", encoded, err, expectedErr)
			} else if err == nil {
				expectedMessages, actualMessages = append(expectedMessages, expected), append(actualMessages, actual)
			}
		}
		for index, expected := range expectedMessages {
			if !proto.Equal(actualMessages[index], expected) {
				t.Fatalf("decoded %v, expected %v", actualMessages[index], expected)
			}
		}
		arena.Reset()
	}
}

func TestRequestFrameDecodesLikeTheLibrary(t *testing.T) {
	checkArenaDecoder(t, func() *RequestBatch { return new(RequestBatch) }, func(_ *Arena, encoded []byte) (*RequestBatch, error) {
		frame, err := DecodeRequestFrame(encoded)
		if err != nil {
			return nil, err
		}
		defer frame.Release()
		if len(frame.memory) != len(frame.Requests) {
			t.Fatalf("the frame %x has memory for %d of %d requests", encoded, len(frame.memory), len(frame.Requests))
		}
		return frame.CloneVT(), nil
	})
}

func TestArenaDecodesShardResponsesLikeTheLibrary(t *testing.T) {
	checkArenaDecoder(t, func() *ShardResponse { return new(ShardResponse) }, func(arena *Arena, encoded []byte) (*ShardResponse, error) {
		response := new(ShardResponse)
		return response, arena.DecodeShardResponse(encoded, response)
	})
}

// The copy must survive the reset of its original's arena.
func TestArenaDecodesAndCopiesPreparesLikeTheLibrary(t *testing.T) {
	checkArenaDecoder(t, func() *Prepare { return new(Prepare) }, (*Arena).DecodePrepare)
	var source Arena
	checkArenaDecoder(t, func() *Prepare { return new(Prepare) }, func(arena *Arena, encoded []byte) (*Prepare, error) {
		defer source.Reset()
		original, err := source.DecodePrepare(encoded)
		return arena.CopyPrepare(original), err
	})
}

func TestArenaDecodesAndCopiesShardRequestsLikeTheLibrary(t *testing.T) {
	checkArenaDecoder(t, func() *ShardRequest { return new(ShardRequest) }, (*Arena).DecodeShardRequest)
	var source Arena
	checkArenaDecoder(t, func() *ShardRequest { return new(ShardRequest) }, func(arena *Arena, encoded []byte) (*ShardRequest, error) {
		defer source.Reset()
		original, err := source.DecodeShardRequest(encoded)
		return arena.CopyShardRequest(original), err
	})
}

func TestOnlyReadsCommitsAndValidationsAreInAnArena(t *testing.T) {
	read, lock := Encode(&Request{Operation: &Request_Read{&ReadRequest{}}}), Encode(&Request{Id: 7, Operation: &Request_Lock{&LockRequest{}}})
	frame, err := DecodeRequestFrame(Encode(&RequestEnvelope{Requests: [][]byte{lock, slices.Concat(read, lock)}}))
	if err != nil {
		t.Fatal(err)
	}
	requests := slices.Clone(frame.Requests)
	frame.Release()
	for index, request := range requests {
		if request.Id != 7 || request.GetLock() == nil {
			t.Errorf("request %d is %v after the release, expected the lock request", index, request)
		}
	}
}

func TestRequestWhoseMemoryIsTakenOutlivesItsFrame(t *testing.T) {
	batch := new(RequestBatch)
	for id := range uint64(3) {
		batch.Requests = append(batch.Requests, &Request{Id: id + 1, Operation: &Request_Read{&ReadRequest{Keys: make([]string, id)}}})
	}
	frame, err := DecodeRequestFrame(Encode(batch))
	if err != nil {
		t.Fatal(err)
	}
	frame.DeleteRequests(func(request *Request) bool { return request.Id == 1 })
	released, taken := frame.Requests[0], frame.Requests[1]
	_, sizeBytes := frame.TakeMemory(1)
	frame.Release()
	if expected := batch.Requests[2]; !Equal(taken, expected) || sizeBytes != expected.SizeVT() || released.Id != 0 {
		t.Errorf("took %v of %d bytes and released %v, expected %v and an erased request", taken, sizeBytes, released, expected)
	}
}

func TestResetKeepsOnlyTheMemoryOfAUsualRequest(t *testing.T) {
	for readCount, isKept := range map[int]bool{10: true, 1000: false} {
		var arena Arena
		arena.CopyPart(&Part{Reads: slices.Repeat([]*Read{{}}, readCount)})
		if arena.Reset(); (cap(arena.reads.messages.used) > 0) != isKept {
			t.Errorf("after %d reads, the arena has room for %d", readCount, cap(arena.reads.messages.used))
		}
	}
}
