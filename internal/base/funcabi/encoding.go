package funcabi

import (
	"encoding/binary"
	"errors"
	"unsafe"
)

// ErrMalformed is the value with which a Decoder panics if its message is too short.
var ErrMalformed = errors.New("malformed message between the function and the server")

// Encoder builds a message. Integers have a fixed size, and strings and lists start with their length.
type Encoder struct{ Data []byte }

// WriteUint32 appends value.
func (e *Encoder) WriteUint32(value uint32) { e.Data = binary.LittleEndian.AppendUint32(e.Data, value) }

// WriteLength appends the length of a list.
func (e *Encoder) WriteLength(length int) { e.WriteUint32(uint32(length)) }

// WriteInt64 appends value.
func (e *Encoder) WriteInt64(value int64) {
	e.Data = binary.LittleEndian.AppendUint64(e.Data, uint64(value))
}

// WriteBool appends value.
func (e *Encoder) WriteBool(value bool) {
	if e.Data = append(e.Data, 0); value {
		e.Data[len(e.Data)-1] = 1
	}
}

// WriteBytes appends value.
func (e *Encoder) WriteBytes(value []byte) {
	e.WriteLength(len(value))
	e.Data = append(e.Data, value...)
}

// WriteString appends value.
func (e *Encoder) WriteString(value string) {
	e.WriteLength(len(value))
	e.Data = append(e.Data, value...)
}

// WriteStrings appends a list.
func (e *Encoder) WriteStrings(values []string) {
	e.WriteLength(len(values))
	for _, value := range values {
		e.WriteString(value)
	}
}

// Decoder reads what an Encoder wrote. Its results point into the message, whose strings must never change.
type Decoder struct {
	message []byte
	offset  int
}

// NewDecoder returns a Decoder at the start of message.
func NewDecoder(message []byte) Decoder { return Decoder{message: message} }

func (d *Decoder) consume(length int) []byte {
	start := d.offset
	if d.offset += length; d.offset > len(d.message) {
		panic(ErrMalformed)
	}
	return d.message[start:d.offset:d.offset]
}

// ReadUint32 consumes an integer.
func (d *Decoder) ReadUint32() uint32 { return binary.LittleEndian.Uint32(d.consume(4)) }

// ReadLength consumes the length of a list whose elements have 4 bytes or more.
func (d *Decoder) ReadLength() int {
	length := int(d.ReadUint32())
	if 4*length > len(d.message)-d.offset {
		panic(ErrMalformed)
	}
	return length
}

// ReadInt64 consumes an integer.
func (d *Decoder) ReadInt64() int64 { return int64(binary.LittleEndian.Uint64(d.consume(8))) }

// ReadSeed consumes SeedWordCount integers.
func (d *Decoder) ReadSeed() Seed { return Seed(d.consume(len(Seed{}))) }

// ReadBool consumes a boolean.
func (d *Decoder) ReadBool() bool { return d.consume(1)[0] != 0 }

// ReadBytes consumes a byte slice. It returns nil for an empty one.
func (d *Decoder) ReadBytes() []byte {
	if length := int(binary.LittleEndian.Uint32(d.consume(4))); length > 0 {
		return d.consume(length)
	}
	return nil
}

// ReadString consumes a string.
func (d *Decoder) ReadString() string {
	data := d.consume(int(binary.LittleEndian.Uint32(d.consume(4))))
	return unsafe.String(unsafe.SliceData(data), len(data))
}

// ReadStrings consumes a list.
func (d *Decoder) ReadStrings() []string {
	values := make([]string, d.ReadLength())
	for i := range values {
		values[i] = d.ReadString()
	}
	return values
}
