package server

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// maxFrameElementCount is several times what the largest transaction needs. An empty message takes
// 2 bytes in a frame and over 100 once decoded, so the frame size alone does not bound memory.
const maxFrameElementCount = 1 << 20

// requestFrame is a RequestBatch that refuses to decode into too many elements.
type requestFrame struct{ wire.RequestBatch }

// UnmarshalVTUnsafe implements transport.Message.
func (f *requestFrame) UnmarshalVTUnsafe(payload []byte) error {
	if len(payload) > 2*maxFrameElementCount {
		if count := countElements(payload, f.ProtoReflect().Descriptor()); count > maxFrameElementCount {
			return fmt.Errorf("the frame has %d messages and strings, above the limit of %d", count, maxFrameElementCount)
		}
	}
	return f.RequestBatch.UnmarshalVTUnsafe(payload)
}

// countElements returns the number of length-delimited fields in an encoded message, at any depth,
// taking a malformed rest for the worst case. The schema has no recursive message.
func countElements(data []byte, message protoreflect.MessageDescriptor) int {
	count := 0
	for len(data) > 0 {
		number, kind, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 {
			return count + len(data)/2
		}
		valueBytes := protowire.ConsumeFieldValue(number, kind, data[tagBytes:])
		if valueBytes < 0 {
			return count + len(data)/2
		}
		if kind == protowire.BytesType {
			count++
			if field := message.Fields().ByNumber(number); field != nil && field.Message() != nil {
				nested, _ := protowire.ConsumeBytes(data[tagBytes:])
				count += countElements(nested, field.Message())
			}
		}
		data = data[tagBytes+valueBytes:]
	}
	return count
}
