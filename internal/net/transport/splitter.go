package transport

import "slices"

// frameSplitter splits a stream into payloads like a frameReader, for a caller that must not block
// and passes in the bytes as they arrive.
type frameSplitter struct {
	partial []byte // the start of a frame
}

func (s *frameSplitter) isInFrame() bool { return len(s.partial) > 0 }

// cutPayload consumes data up to the end of the next frame, and returns that frame's payload in memory
// that is never reused. The payload is nil if the frame is still incomplete.
func (s *frameSplitter) cutPayload(data []byte, maxBytes int) (payload, rest []byte, err error) {
	if !s.isInFrame() && len(data) >= frameHeaderBytes {
		if size, err := decodePayloadSize(data, maxBytes); err == nil && frameHeaderBytes+size <= len(data) {
			payload, rest = data[frameHeaderBytes:frameHeaderBytes+size], data[frameHeaderBytes+size:]
			return slices.Clone(payload), rest, verifyChecksum(data, payload)
		}
	}
	if data = s.extendTo(frameHeaderBytes, data); len(s.partial) < frameHeaderBytes {
		return nil, nil, nil
	}
	size, err := decodePayloadSize(s.partial, maxBytes)
	if err != nil {
		return nil, nil, err
	}
	if data = s.extendTo(frameHeaderBytes+size, data); len(s.partial) < frameHeaderBytes+size {
		return nil, nil, nil
	}
	frame := s.partial
	s.partial = nil
	return frame[frameHeaderBytes:], data, verifyChecksum(frame, frame[frameHeaderBytes:])
}

// extendTo moves bytes from data until partial has length of them, and returns the rest. It allocates
// at most a small multiple of the bytes that have arrived, whatever size the header claimed.
func (s *frameSplitter) extendTo(length int, data []byte) []byte {
	count := min(max(length-len(s.partial), 0), len(data))
	if needed := len(s.partial) + count; needed > cap(s.partial) {
		s.partial = append(make([]byte, 0, min(length, 4*needed)), s.partial...)
	}
	s.partial = append(s.partial, data[:count]...)
	return data[count:]
}
