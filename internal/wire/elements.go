package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxElementCount limits the messages and strings in a client's frame or HTTP request. It is several times
// what the largest transaction needs. An empty message takes 2 bytes encoded and over 100 once decoded, so
// the size alone does not bound memory.
const MaxElementCount = 1 << 20

// CheckElementCount returns an error if an encoded message would decode into over MaxElementCount elements.
func CheckElementCount(data []byte, message protoreflect.MessageDescriptor) error {
	if len(data) > 2*MaxElementCount {
		if count := countElements(data, message); count > MaxElementCount {
			return fmt.Errorf("it has %d messages and strings, above the limit of %d", count, MaxElementCount)
		}
	}
	return nil
}

// countElements returns the number of length-delimited fields in an encoded message, at any depth,
// taking a malformed rest for the worst case. The schemas have no recursive message.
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
