package txn

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Object is a copy of an object's body. The caller owns Value and Refs.
type Object struct {
	Key    string
	Exists bool
	Value  []byte
	Refs   []Ref

	version     uint64
	clock       vclock.Clock
	provisional *ProvisionalVersion // nil unless an earlier member of a batch has written the body
}

// Ref is a labelled reference to another object.
type Ref struct{ Label, Key string }

// Clock is a vector clock: a log index for each of some shards, newest first.
type Clock []vclock.Entry

// Version returns a number that grows with each committed write of the key. It is 0 for an absent
// object, for one that the reading transaction has written, and if the reply to its batch was lost (M1).
func (o Object) Version() uint64 {
	if o.provisional != nil {
		return o.provisional.use()
	}
	return o.version
}

// Clock returns the vector clock of the transaction that wrote this version.
func (o Object) Clock() Clock { return decodeClock(o.clock) }

func decodeClock(encoded vclock.Clock) Clock {
	entries := make(Clock, 0, vclock.MaxStoredEntries) // on the stack
	for entry := range encoded.All() {
		entries = append(entries, entry)
	}
	return append(Clock(nil), entries...)
}

// This file encodes and decodes wire.Content directly, because the generated code allocates once per reference.

func getFieldSize(length int) int {
	switch {
	case length == 0:
		return 0
	case length < 0x80:
		return 2 + length
	}
	return 1 + protowire.SizeBytes(length)
}

func getRefSize(ref *Ref) int { return getFieldSize(len(ref.Label)) + getFieldSize(len(ref.Key)) }

func getContentSize(value []byte, refs []Ref) int {
	size := getFieldSize(len(value))
	for i := range refs {
		size += getFieldSize(getRefSize(&refs[i]))
	}
	return size
}

func appendField[T string | []byte](buffer []byte, tag byte, data T) []byte {
	if len(data) == 0 {
		return buffer
	}
	return append(binary.AppendUvarint(append(buffer, tag), uint64(len(data))), data...)
}

func encodeContent(value []byte, refs []Ref) []byte {
	return appendContent(make([]byte, 0, getContentSize(value, refs)), value, refs)
}

func appendContent(content, value []byte, refs []Ref) []byte {
	content = appendField(content, wire.ContentValueTag, value)
	for i := range refs {
		ref := &refs[i]
		content = binary.AppendUvarint(append(content, wire.ContentRefTag), uint64(getRefSize(ref)))
		content = appendField(appendField(content, wire.RefLabelTag, ref.Label), wire.RefKeyTag, ref.Key)
	}
	return content
}

// decodeObject copies content and clock into one new buffer. The strings of Refs point into parts
// of that buffer that Value does not cover, so nothing can modify them.
func decodeObject(key string, content, clock []byte, version uint64) (Object, error) {
	buffer := make([]byte, len(content)+len(clock))
	copy(buffer[copy(buffer, content):], clock)
	content = buffer[:len(content)]
	object := Object{Key: key, Exists: true, version: version, clock: buffer[len(content):]}
	refCount := 0
	isValid := wire.VisitFields(content, func(field protowire.Number, data []byte) {
		switch field {
		case protowire.Number(wire.ContentValueTag >> 3):
			object.Value = data
		case protowire.Number(wire.ContentRefTag >> 3):
			refCount++
		}
	})
	if refCount > 0 && isValid {
		object.Refs = make([]Ref, refCount) // with spare capacity, two appends to it would share an element
		rest := wire.TrimValueField(content)
		for i := 0; i < refCount && isValid; i++ {
			ref := &object.Refs[i]
			ref.Label, ref.Key, rest, isValid = wire.CutRef(rest)
		}
	}
	if !isValid {
		return Object{}, fmt.Errorf("qgraph: content of object %q is malformed", key)
	}
	return object, nil
}

// DecodeItem returns a copy of the body in item.
func DecodeItem(item *wire.Item) (Object, error) {
	if item.Absent {
		return Object{Key: strings.Clone(item.Key)}, nil
	}
	return decodeObject(strings.Clone(item.Key), item.Content, item.Clock, item.Version)
}

// decodeEdited returns the object that a leader makes of content and edits.
func decodeEdited(key string, content []byte, edits ...*wire.RefEdit) (Object, error) {
	var decoded wire.Content
	if err := wire.Decode(content, &decoded); err != nil {
		return Object{}, fmt.Errorf("qgraph: content of object %q is malformed: %w", key, err)
	}
	object := Object{Key: key, Exists: true, Value: slices.Clip(decoded.Value)}
	for _, ref := range wire.ApplyRefEdits(decoded.Refs, edits) {
		object.Refs = append(object.Refs, Ref{ref.Label, ref.Key})
	}
	object.Refs = slices.Clip(object.Refs)
	return object, nil
}

func checkText(name, text string, maxBytes int) error {
	if len(text) > maxBytes {
		return fmt.Errorf("%w: %s %.40q has %d bytes; the limit is %d", ErrTooLarge, name, text, len(text), maxBytes)
	}
	if !utf8.ValidString(text) {
		return fmt.Errorf("%w: %s %q is not valid UTF-8", ErrInvalid, name, text)
	}
	return nil
}

// CheckKey returns an error unless an application may name key.
func CheckKey(key string, allowSystemKeys bool) error {
	if key == "" {
		return fmt.Errorf("%w: key is empty", ErrInvalid)
	}
	if !allowSystemKeys && strings.HasPrefix(key, keyspace.SystemPrefix) {
		return fmt.Errorf("%w: key %.40q starts with the reserved prefix %q", ErrInvalid, key, keyspace.SystemPrefix)
	}
	return checkText("key", key, keyspace.GetMaxKeyBytes(key))
}
