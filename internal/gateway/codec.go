package gateway

import (
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// jsonCodec differs from Connect's in two ways. It refuses unknown fields, because a misspelled
// "conditions" would make a commit unconditional, and it writes false, 0 and [] instead of omitting them.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (c jsonCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (jsonCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	encoded, err := protojson.MarshalOptions{EmitDefaultValues: true}.MarshalAppend(buffer, message.(proto.Message))
	return append(encoded, '\n'), err
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(data, message.(proto.Message))
}
