package gateway

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/base/jsontext"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// jsonCodec differs from Connect's in three ways. It refuses unknown fields, because a misspelled
// "conditions" would make a commit unconditional. It refuses a decimal that it would round, and
// it writes false, 0 and [] instead of omitting them.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (c jsonCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (jsonCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	encoded, err := protojson.MarshalOptions{EmitDefaultValues: true}.MarshalAppend(buffer, message.(proto.Message))
	return append(encoded, '\n'), err
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	if len(data) > 2*wire.MaxElementCount {
		if count := countJSONElements(data); count > wire.MaxElementCount {
			return fmt.Errorf("it has %d JSON values, above the limit of %d", count, wire.MaxElementCount)
		}
	}
	if err := protojson.Unmarshal(data, message.(proto.Message)); err != nil {
		return err
	}
	if number := jsontext.FindRoundedDecimal(data); number != "" {
		return fmt.Errorf(`the number %.100s would be rounded to a double; in a query, write it as {"number": "DIGITS"}`, number)
	}
	return nil
}

// countJSONElements returns an upper bound of the values in data: each follows a comma or an opening bracket.
func countJSONElements(data []byte) (count int) {
	isInString := false
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '"':
			isInString = !isInString
		case isInString && character == '\\':
			index++
		case !isInString && (character == ',' || character == '[' || character == '{'):
			count++
		}
	}
	return count
}

// binaryCodec is Connect's protobuf codec with a limit on the number of elements.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, message any) error {
	decoded := message.(proto.Message)
	if err := wire.CheckElementCount(data, decoded.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	return proto.Unmarshal(data, decoded)
}
