package wire

import (
	"encoding/binary"
	"unicode/utf8"
)

// The first bytes of the fields of an encoded Content, and of an encoded Ref.
const (
	contentValueTag = 1<<3 | lengthDelimitedType
	contentRefTag   = 2<<3 | lengthDelimitedType
	refLabelTag     = 1<<3 | lengthDelimitedType
	refKeyTag       = 2<<3 | lengthDelimitedType
)

const malformedContentMessage = "write has malformed content: expected at most one value, and references of one key and at most one label"

// checkContent checks the encoded Content of the object with key, without an allocation. Decoders differ on unknown
// fields, repeated fields and padded tags, so it accepts none of them.
func (c *checker) checkContent(key string, encoded []byte) {
	for hasValue := false; len(encoded) > 0 && c.failure == nil; {
		tag := encoded[0]
		field, rest, ok := CutLengthPrefixed(encoded[1:])
		c.require(ok && (tag == contentRefTag || tag == contentValueTag && !hasValue), malformedContentMessage)
		if tag == contentRefTag && !isPlainRef(field) {
			c.checkEncodedRef(key, field)
		}
		encoded, hasValue = rest, hasValue || tag == contentValueTag
	}
}

// isPlainRef reports whether encoded is a short ASCII label followed by a short ASCII key outside the system's key space.
// Such a Ref is within every limit. An object often has dozens, and checkEncodedRef costs four times as much.
func isPlainRef(encoded []byte) bool {
	const wordBytes, highBits = 8, 0x8080808080808080
	if len(encoded) < wordBytes || len(encoded) >= utf8.RuneSelf || encoded[0] != refLabelTag {
		return false
	}
	keyStart := 4 + int(encoded[1])
	if keyStart >= len(encoded) || encoded[keyStart-2] != refKeyTag || int(encoded[keyStart-1]) != len(encoded)-keyStart || encoded[keyStart] == 0 {
		return false
	}
	bits := binary.LittleEndian.Uint64(encoded[len(encoded)-wordBytes:])
	for ; len(encoded) > wordBytes; encoded = encoded[wordBytes:] {
		bits |= binary.LittleEndian.Uint64(encoded)
	}
	return bits&highBits == 0
}

func (c *checker) checkEncodedRef(key string, encoded []byte) {
	var label, referent []byte // nil until its field is found
	for len(encoded) > 0 && c.failure == nil {
		field, rest, ok := CutLengthPrefixed(encoded[1:])
		switch tag := encoded[0]; {
		case ok && tag == refLabelTag && label == nil:
			label = field
		case ok && tag == refKeyTag && referent == nil:
			referent = field
		default:
			c.require(false, malformedContentMessage)
		}
		encoded = rest
	}
	c.checkStoredRef(key, &Ref{Label: ViewString(label), Key: ViewString(referent)})
}
