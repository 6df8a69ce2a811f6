package transport

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Frame is a message that its sender encodes field by field, so that it need not keep the fields.
type Frame struct {
	buffer       []byte // header and payload
	writtenBytes int
}

var framePool = sync.Pool{New: func() any { return new(Frame) }}

// NewFrame returns an empty Frame. Pass it to Conn.SendFrame.
func NewFrame() *Frame {
	frame := framePool.Get().(*Frame)
	frame.buffer, frame.writtenBytes = append(frame.buffer[:0], make([]byte, frameHeaderBytes)...), 0
	return frame
}

func (f *Frame) release() {
	if cap(f.buffer) <= maxPooledBufferBytes {
		framePool.Put(f)
	}
}

// GetSize returns the size of the payload in bytes.
func (f *Frame) GetSize() int { return len(f.buffer) - frameHeaderBytes }

// TakePayload returns a copy of the payload. The caller must not use f afterwards.
func (f *Frame) TakePayload() []byte {
	defer f.release()
	return slices.Clone(f.buffer[frameHeaderBytes:])
}

// AppendField adds a length-delimited field of size bytes, and returns them for the caller to fill.
func (f *Frame) AppendField(field protowire.Number, size int) []byte {
	header := protowire.AppendVarint(protowire.AppendTag(f.buffer, field, protowire.BytesType), uint64(size))
	f.buffer = slices.Grow(header, size)[:len(header)+size]
	return f.buffer[len(header):]
}

// AppendMessage adds a field whose value is message. size is message.SizeVT().
func (f *Frame) AppendMessage(field protowire.Number, message wire.Marshaler, size int) {
	wire.MustEncode(message.MarshalToSizedBufferVT(f.AppendField(field, size)))
}

// AppendFlag adds a boolean field whose value is true.
func (f *Frame) AppendFlag(field protowire.Number) {
	f.buffer = append(protowire.AppendTag(f.buffer, field, protowire.VarintType), 1)
}

// SendFrame is Send for a Frame, which the caller must not use afterwards. On plain TCP the calling
// goroutine writes what the socket accepts without blocking, which saves waking the writer. The
// connection must not be attached to a Poller.
func (c *Conn) SendFrame(frame *Frame) error {
	writeHeader(frame.buffer)
	return c.enqueue(queuedFrame{encoded: frame, size: frame.GetSize()})
}

// tryWriteLocked reports whether it wrote all of frame. The writer meets any error again.
func (c *Conn) tryWriteLocked(frame *Frame) bool {
	if frame.writtenBytes = writeWithoutBlocking(c.stream, frame.buffer); frame.writtenBytes > 0 {
		c.options.Counters.Writes.Add(1)
		c.options.Counters.BytesSent.Add(uint64(frame.writtenBytes))
	}
	if frame.writtenBytes < len(frame.buffer) {
		return false
	}
	c.options.Counters.FramesSent.Add(1)
	frame.release()
	return true
}

// ReceivePayload blocks until the next frame arrives, and returns its payload, which is valid only
// until the next call. The connection must have no injected faults, and no Poller.
func (c *Conn) ReceivePayload() ([]byte, error) {
	c.reader.lendsPayloads = true
	payload, err := c.reader.readPayload(c.options.MaxFrameBytes)
	if c.reader.lendsPayloads = false; err != nil {
		return nil, c.reject(err)
	}
	c.countReceivedFrame(payload)
	return payload, nil
}
