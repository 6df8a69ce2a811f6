package delta

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A compressed message is the length of the message as a varint, and then its parts. A part is some bytes of the message,
// the key and the version of a base, and the delta of the bytes that follow. The last part has only the first of these.
// A version is a varint, and the others follow their lengths as varints.

// partOverheadBytes is the usual size of a part's version and lengths.
const partOverheadBytes = 10

// Base is one version of a key's content.
type Base struct {
	Key     []byte
	Version uint64
}

// Compressor replaces targets in a message by their deltas. The zero value is ready for Start.
type Compressor struct {
	encoder   Encoder
	delta     []byte
	result    []byte
	remainder []byte // of the message, after the last target that was replaced
	isChanged bool
}

// Start begins to append the compressed form of message to destination.
func (c *Compressor) Start(destination, message []byte) {
	c.result, c.remainder, c.isChanged = binary.AppendUvarint(destination, uint64(len(message))), message, false
}

// ReplaceTarget replaces the next occurrence of target in the message by its delta from content, which is that of key
// at version, provided that this saves a quarter of it.
func (c *Compressor) ReplaceTarget(target []byte, key string, version uint64, content []byte) {
	maxBytes := len(target)*3/4 - len(key) - partOverheadBytes
	if maxBytes <= 0 {
		return
	}
	var isSmaller bool
	if c.delta, isSmaller = c.encoder.AppendDelta(c.delta[:0], content, target, maxBytes); !isSmaller {
		return
	}
	if preceding, remainder, found := bytes.Cut(c.remainder, target); found {
		c.result = protowire.AppendString(protowire.AppendBytes(c.result, preceding), key)
		c.result = protowire.AppendBytes(binary.AppendUvarint(c.result, version), c.delta)
		c.remainder, c.isChanged = remainder, true
	}
}

// Finish returns the extended destination. It has a compressed message only if a target was replaced.
func (c *Compressor) Finish() (result []byte, isCompressed bool) {
	result = c.result
	if c.isChanged {
		result = protowire.AppendBytes(result, c.remainder)
	}
	c.result, c.remainder = nil, nil
	return result, c.isChanged
}

// parser reads the fields of a compressed message. After an error, each is empty.
type parser struct {
	remainder   []byte
	isMalformed bool
}

func (p *parser) readNumber() uint64 {
	number, byteCount := binary.Uvarint(p.remainder)
	if byteCount <= 0 {
		*p = parser{isMalformed: true}
		return 0
	}
	p.remainder = p.remainder[byteCount:]
	return number
}

func (p *parser) readBytes() (field []byte) {
	length := p.readNumber()
	if length > uint64(len(p.remainder)) {
		*p = parser{isMalformed: true}
		return nil
	}
	field, p.remainder = p.remainder[:length], p.remainder[length:]
	return field
}

// readDelta reads a part after its first field. The result is false in the last part, and after an error.
func (p *parser) readDelta(base *Base) (delta []byte, found bool) {
	if len(p.remainder) == 0 {
		return nil, false
	}
	base.Key = p.readBytes()
	base.Version = p.readNumber()
	delta = p.readBytes()
	return delta, !p.isMalformed
}

// AppendBases appends the bases that a compressed message needs. Their keys share its memory.
func AppendBases(bases []Base, compressed []byte) []Base {
	p := parser{remainder: compressed}
	p.readNumber()
	for {
		var base Base
		p.readBytes()
		if _, found := p.readDelta(&base); !found {
			return bases
		}
		bases = append(bases, base)
	}
}

// AppendMessage appends the message that compressed stands for. contents has an element for each result of AppendBases.
func AppendMessage(destination, compressed []byte, contents [][]byte) (result []byte, err error) {
	const maxMessageBytes = 1 << 30
	p := parser{remainder: compressed}
	length := p.readNumber()
	if length > maxMessageBytes {
		return nil, ErrMalformed
	}
	end := len(destination) + int(length)
	result = append(slices.Grow(destination, min(int(length), 1<<20)), p.readBytes()...)
	for _, content := range contents {
		delta, found := p.readDelta(new(Base))
		if !found || len(result) > end {
			return nil, ErrMalformed
		}
		if result, err = AppendTarget(result, content, delta, end-len(result)); err != nil {
			return nil, err
		}
		result = append(result, p.readBytes()...)
	}
	if p.isMalformed || len(p.remainder) > 0 || len(result) != end {
		return nil, ErrMalformed
	}
	return result, nil
}
