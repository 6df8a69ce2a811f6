package delta

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A compressed message is the length of the message, and then its parts. A part is a literal, which is some bytes of the
// message; the offset and the length of a key in the literal; the version of that key's content; and the delta from that content to
// the bytes that follow. The last part has only a literal. Numbers are varints, and literals and deltas follow their lengths.

// partOverheadBytes is the usual size of a part's numbers.
const partOverheadBytes = 12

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
// at version, provided that this saves a quarter of it, and that key occurs between the previous target and this one.
func (c *Compressor) ReplaceTarget(target, key []byte, version uint64, content []byte) {
	maxBytes := len(target)*3/4 - partOverheadBytes
	if maxBytes <= 0 {
		return
	}
	var isSmaller bool
	if c.delta, isSmaller = c.encoder.AppendDelta(c.delta[:0], content, target, maxBytes); !isSmaller {
		return
	}
	literal, remainder, found := bytes.Cut(c.remainder, target)
	if keyOffset := bytes.LastIndex(literal, key); found && keyOffset >= 0 {
		c.result = binary.AppendUvarint(binary.AppendUvarint(protowire.AppendBytes(c.result, literal), uint64(keyOffset)), uint64(len(key)))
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

// Part is one delta of a compressed message, whose memory it shares.
type Part struct {
	Key     []byte
	Version uint64
	// Content is that of Key at Version. The caller sets it between Parse and AppendMessage.
	Content []byte

	literal, delta []byte
}

// Expander restores compressed messages. The zero value is ready for Parse.
type Expander struct {
	Parts []Part

	messageBytes uint64
	lastLiteral  []byte
}

// Parse sets e.Parts, or fails with ErrMalformed.
func (e *Expander) Parse(compressed []byte) error {
	const maxMessageBytes = 1 << 30
	p := parser{data: compressed}
	e.Parts, e.messageBytes = e.Parts[:0], p.readNumber()
	for e.lastLiteral = p.readBytes(); p.offset < len(compressed); e.lastLiteral = p.readBytes() {
		keyOffset, keyLength, version, literalLength := p.readNumber(), p.readNumber(), p.readNumber(), uint64(len(e.lastLiteral))
		if keyOffset > literalLength || keyLength > literalLength-keyOffset {
			return ErrMalformed
		}
		e.Parts = append(e.Parts, Part{Key: e.lastLiteral[keyOffset:][:keyLength], Version: version, literal: e.lastLiteral, delta: p.readBytes()})
	}
	if p.isMalformed || e.messageBytes > maxMessageBytes {
		return ErrMalformed
	}
	return nil
}

// AppendMessage appends the message that was parsed.
func (e *Expander) AppendMessage(destination []byte) (result []byte, err error) {
	end := len(destination) + int(e.messageBytes)
	result = slices.Grow(destination, min(int(e.messageBytes), 1<<20))
	for i := range e.Parts {
		part := &e.Parts[i]
		result = append(result, part.literal...)
		if result, err = AppendTarget(result, part.Content, part.delta, max(end-len(result), 0)); err != nil {
			return nil, err
		}
	}
	if result = append(result, e.lastLiteral...); len(result) != end {
		return nil, ErrMalformed
	}
	return result, nil
}

// Reset drops the references to the message and the contents.
func (e *Expander) Reset() {
	clear(e.Parts)
	e.Parts, e.lastLiteral = e.Parts[:0], nil
}

// parser reads the fields of a compressed message. An error moves it to the end.
type parser struct {
	data        []byte
	offset      int
	isMalformed bool
}

func (p *parser) readNumber() uint64 {
	number, byteCount := binary.Uvarint(p.data[p.offset:])
	if p.offset += byteCount; byteCount <= 0 {
		p.offset, p.isMalformed = len(p.data), true
	}
	return number
}

func (p *parser) readBytes() []byte {
	length := p.readNumber()
	start := p.offset
	if length > uint64(len(p.data)-start) {
		p.offset, p.isMalformed = len(p.data), true
		return nil
	}
	p.offset += int(length)
	return p.data[start:p.offset]
}
