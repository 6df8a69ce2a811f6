package transport

import (
	"encoding/binary"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
)

// frameSplitter splits a stream into payloads like a frameReader, for a caller that must not block
// and passes in the bytes as they arrive.
type frameSplitter struct {
	partial []byte // the start of a frame, from buffer.Get
}

// splitFrame is a frame's payload, in the memory that was passed to the frameSplitter or else in owned.
type splitFrame struct {
	payload []byte
	owned   []byte // from buffer.Get
}

// takeOwnership copies a borrowed payload.
func (f *splitFrame) takeOwnership() {
	if f.owned == nil && f.payload != nil {
		f.owned = buffer.Clone(f.payload)
		buffer.Poison(f.payload)
		f.payload = f.owned
	}
}

func (f *splitFrame) release() {
	buffer.Poison(f.payload)
	buffer.Put(f.owned)
}

func (s *frameSplitter) isInFrame() bool { return len(s.partial) > 0 }

// cutFrame consumes data up to the end of the next frame, and returns that frame. Its payload is nil if it is still
// incomplete.
func (s *frameSplitter) cutFrame(data []byte, maxBytes int) (frame splitFrame, rest []byte, err error) {
	if !s.isInFrame() && len(data) >= frameHeaderBytes {
		if size, err := decodePayloadSize(data, maxBytes); err == nil && frameHeaderBytes+size <= len(data) {
			end := frameHeaderBytes + size
			frame.payload = data[frameHeaderBytes:end:end]
			return frame, data[end:], verifyChecksum(data, frame.payload)
		}
	}
	if data = s.extendTo(frameHeaderBytes, data); len(s.partial) < frameHeaderBytes {
		return frame, nil, nil
	}
	size, err := decodePayloadSize(s.partial, maxBytes)
	if err != nil {
		return frame, nil, err
	}
	if data = s.extendTo(frameHeaderBytes+size, data); len(s.partial) < frameHeaderBytes+size {
		return frame, nil, nil
	}
	frame, s.partial = splitFrame{payload: s.partial[frameHeaderBytes:], owned: s.partial}, nil
	return frame, data, verifyChecksum(frame.owned, frame.payload)
}

// chooseCapacity returns that of partial once it has needed bytes of a frame of length.
func (s *frameSplitter) chooseCapacity(length, needed int) int {
	if needed <= cap(s.partial) {
		return cap(s.partial)
	}
	return min(length, max(needed, min(4*needed, maxReadBufferBytes), 4*cap(s.partial)))
}

// reserveInput reports whether charge has room for inputBytes more of the current frame.
func (s *frameSplitter) reserveInput(charge *frameCharge, inputBytes int) bool {
	if len(s.partial) < UnchargedBytes {
		return true
	}
	length := frameHeaderBytes + int(binary.LittleEndian.Uint32(s.partial))
	return charge.reserve(s.chooseCapacity(length, min(length, len(s.partial)+inputBytes)), length)
}

// extendTo moves bytes from data until partial has length of them, and returns the rest. It allocates
// at most a small multiple of the bytes that have arrived, whatever size the header claimed.
func (s *frameSplitter) extendTo(length int, data []byte) []byte {
	count := min(max(length-len(s.partial), 0), len(data))
	if needed := len(s.partial) + count; needed > cap(s.partial) {
		previous := s.partial
		s.partial = append(buffer.Get(s.chooseCapacity(length, needed)), previous...)
		buffer.Put(previous)
	}
	s.partial = append(s.partial, data[:count]...)
	return data[count:]
}
