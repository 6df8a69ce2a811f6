package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxElementCount limits the messages and strings in a client's frame or HTTP request. An add needs 3, and
// a reference edit 4. An empty message takes 2 bytes encoded and over 100 once decoded, so
// the size alone does not bound memory.
const MaxElementCount = 1 << 20

// CheckElementCount returns an error if an encoded message would decode into over MaxElementCount elements.
func CheckElementCount(data []byte, message protoreflect.MessageDescriptor) error {
	if len(data) > 2*MaxElementCount {
		if count := CountElements(data, message); count > MaxElementCount {
			return fmt.Errorf("it has %d messages and strings, above the limit of %d", count, MaxElementCount)
		}
	}
	return nil
}

// CountElements returns the number of length-delimited fields and repeated numbers in an encoded message, at any
// depth, taking a malformed rest for the worst case. The schemas have no recursive message.
func CountElements(data []byte, message protoreflect.MessageDescriptor) int {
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
		}
		switch field := message.Fields().ByNumber(number); {
		case field == nil || field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind:
		case field.Message() != nil && kind == protowire.BytesType:
			nested, _ := protowire.ConsumeBytes(data[tagBytes:])
			count += CountElements(nested, field.Message())
		case field.IsList():
			count += valueBytes // a number takes at least one byte
		}
		data = data[tagBytes+valueBytes:]
	}
	return count
}

// CountOperations returns the number of reads, writes and adds of p.
func (p *Part) CountOperations() int { return len(p.Reads) + len(p.Writes) + len(p.Adds) }
