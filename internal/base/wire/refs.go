package wire

import (
	"bytes"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	maxReferentLabels = 16
	// MaxReferentPositions is the number of bits in an element of ReadRequest.ReferentPositions.
	MaxReferentPositions = 32
)

// ApplyRefEdits returns refs, which it modifies, with edits applied in order. An addition appends its
// reference unless that is present, and a removal removes every copy.
func ApplyRefEdits(refs []*Ref, edits []*RefEdit) []*Ref {
	type refID struct{ label, key string }
	type refState struct {
		removalEnd int // the index after the reference's last removal in edits; 0 if it has none
		isListed   bool
	}
	states := make(map[refID]refState, len(edits))
	for index, edit := range edits {
		id := refID{edit.Ref.Label, edit.Ref.Key}
		state := states[id]
		if edit.Remove {
			state.removalEnd = index + 1
		}
		states[id] = state
	}
	refs = slices.DeleteFunc(refs, func(ref *Ref) bool {
		id := refID{ref.Label, ref.Key}
		state, isEdited := states[id]
		if isEdited && state.removalEnd == 0 {
			states[id] = refState{isListed: true}
		}
		return state.removalEnd > 0
	})
	for index, edit := range edits {
		id := refID{edit.Ref.Label, edit.Ref.Key}
		if state := states[id]; index >= state.removalEnd && !state.isListed {
			refs, states[id] = append(refs, edit.Ref), refState{isListed: true}
		}
	}
	return refs
}

// EditContent returns an encoded Content with edits applied.
func EditContent(encoded []byte, edits []*RefEdit) []byte {
	var content Content
	MustDecode(encoded, &content)
	content.Refs = ApplyRefEdits(content.Refs, edits)
	return Encode(&content)
}

// VisitFields calls visit with each length-delimited field, and reports whether message is well formed.
func VisitFields(message []byte, visit func(field protowire.Number, data []byte)) bool {
	for len(message) > 0 {
		// Most fields have one byte each for their tag and length.
		if len(message) >= 2 && message[0]&0x87 == byte(protowire.BytesType) && message[0] >= 1<<3 && message[1] < 0x80 {
			end := 2 + int(message[1])
			if end > len(message) {
				return false
			}
			visit(protowire.Number(message[0]>>3), message[2:end:end])
			message = message[end:]
			continue
		}
		field, fieldType, tagLength := protowire.ConsumeTag(message)
		if tagLength < 0 {
			return false
		}
		message = message[tagLength:]
		var length int
		if fieldType == protowire.BytesType {
			var data []byte
			if data, length = protowire.ConsumeBytes(message); length >= 0 {
				visit(field, data[:len(data):len(data)])
			}
		} else {
			length = protowire.ConsumeFieldValue(field, fieldType, message)
		}
		if length < 0 {
			return false
		}
		message = message[length:]
	}
	return true
}

// The tags of Content.Value, Content.Refs, Ref.Label and Ref.Key.
const (
	ContentValueTag = 1<<3 | byte(protowire.BytesType)
	ContentRefTag   = 2<<3 | byte(protowire.BytesType)
	RefLabelTag     = 1<<3 | byte(protowire.BytesType)
	RefKeyTag       = 2<<3 | byte(protowire.BytesType)
)

// CutRef returns the first reference in content, which is an encoded Content or the rest of one. found is false at the
// end, where rest is empty, and at malformed data. The strings share the memory of content.
func CutRef(content []byte) (label, key string, rest []byte, found bool) {
	// Most references have a label and a key, and one byte for each length.
	if len(content) > 6 && content[0] == ContentRefTag && content[1] < 0x80 && content[2] == RefLabelTag {
		end, keyTag := 2+int(content[1]), 4+int(content[3])
		if end <= len(content) && keyTag+2 <= end && content[keyTag] == RefKeyTag && keyTag+2+int(content[keyTag+1]) == end {
			return ViewString(content[4:keyTag]), ViewString(content[keyTag+2 : end]), content[end:], true
		}
	}
	if len(content) == 0 {
		return "", "", nil, false
	}
	return cutAnyRef(content)
}

func cutAnyRef(content []byte) (label, key string, rest []byte, found bool) {
	for len(content) > 0 {
		field, fieldType, length := protowire.ConsumeField(content)
		if length < 0 {
			break
		}
		if field == protowire.Number(ContentRefTag>>3) && fieldType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(content)
			encoded, _ := protowire.ConsumeBytes(content[tagLength:])
			var ref Ref
			if ref.UnmarshalVTUnsafe(encoded) != nil {
				break
			}
			return ref.Label, ref.Key, content[length:], true
		}
		content = content[length:]
	}
	return "", "", content, false
}

// AllRefs iterates over the labels and keys of the references in an encoded Content, without an allocation.
// It stops at malformed data. The strings share the memory of content.
func AllRefs(content []byte) iter.Seq2[string, string] {
	return func(yield func(label, key string) bool) {
		for rest := TrimValueField(content); ; {
			label, key, next, found := CutRef(rest)
			if !found || !yield(label, key) {
				return
			}
			rest = next
		}
	}
}

// AllSelectedRefs iterates over the keys of the references in an encoded Content that r.ReferentLabels and
// r.ReferentPositions select. r must have passed CheckRequest.
func (r *ReadRequest) AllSelectedRefs(content []byte) iter.Seq[string] {
	return func(yield func(key string) bool) {
		var counts [maxReferentLabels]int
		for label, key := range AllRefs(content) {
			index := slices.Index(r.ReferentLabels, label)
			if index < 0 {
				continue
			}
			isSelected := len(r.ReferentPositions) == 0 || r.ReferentPositions[index]>>counts[index]&1 != 0
			counts[index]++
			if isSelected && !yield(key) {
				return
			}
		}
	}
}

// HaveEqualRefs reports whether two encoded Contents differ at most in their values. It may return false for equal
// references that are encoded in another order of fields.
func HaveEqualRefs(first, second []byte) bool {
	return bytes.Equal(TrimValueField(first), TrimValueField(second))
}

// TrimValueField returns an encoded Content without its first field, if that is the value.
func TrimValueField(content []byte) []byte {
	if len(content) > 0 && content[0] == ContentValueTag {
		if _, rest, isValid := CutLengthPrefixed(content[1:]); isValid {
			return rest
		}
	}
	return content
}
