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

// MaxUnknownBytes limits the unknown fields of a client's request. Servers keep them when they forward or log a message.
const MaxUnknownBytes = 128 << 10

// maxMessageDepth bounds the stack of MeasureMessage. Only the JSON values of the public API are recursive.
const maxMessageDepth = 100

// Measurement is what an encoded message would cost once it is decoded.
type Measurement struct {
	// ElementCount is the number of length-delimited fields and repeated numbers, at any depth. It takes a malformed
	// rest, or one below maxMessageDepth, for the worst case.
	ElementCount int
	UnknownBytes int
}

// CheckElementCount returns an error if an encoded message would decode into over MaxElementCount elements.
func CheckElementCount(data []byte, message protoreflect.MessageDescriptor) error {
	if len(data) > 2*MaxElementCount {
		if count := MeasureMessage(data, message).ElementCount; count > MaxElementCount {
			return fmt.Errorf("it has %d messages and strings, above the limit of %d", count, MaxElementCount)
		}
	}
	return nil
}

// MeasureMessage measures an encoded message without decoding it.
func MeasureMessage(data []byte, message protoreflect.MessageDescriptor) (m Measurement) {
	m.addMessage(data, message, 0)
	return m
}

func (m *Measurement) addMessage(data []byte, message protoreflect.MessageDescriptor, depth int) {
	for len(data) > 0 {
		number, kind, tagBytes := protowire.ConsumeTag(data)
		valueBytes := protowire.ConsumeFieldValue(number, kind, data[max(tagBytes, 0):])
		if tagBytes < 0 || valueBytes < 0 || depth > maxMessageDepth { // the generated decoder accepts some of these
			m.ElementCount += len(data) / 2
			m.UnknownBytes += len(data)
			return
		}
		if kind == protowire.BytesType {
			m.ElementCount++
		}
		switch field := message.Fields().ByNumber(number); {
		case field == nil:
			m.UnknownBytes += tagBytes + valueBytes
		case field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind:
		case field.Message() != nil && kind == protowire.BytesType:
			nested, _ := protowire.ConsumeBytes(data[tagBytes:])
			m.addMessage(nested, field.Message(), depth+1)
		case field.IsList():
			m.ElementCount += valueBytes // a number takes at least one byte
		}
		data = data[tagBytes+valueBytes:]
	}
}

// CountOperations returns the number of reads, writes and adds of p.
func (p *Part) CountOperations() int { return len(p.Reads) + len(p.Writes) + len(p.Adds) }
