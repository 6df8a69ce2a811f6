package jsonedit

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// UnknownFields holds the stored members that the encoding of its struct would lose or change. Package qgraph documents it.
type UnknownFields struct {
	kept *keptMembers // nil if there are none
}

// keptValue relates a stored value to the Go value that it was decoded into.
type keptValue struct {
	stored   string
	baseline string // the encoding right after decoding; "" for an unknown or omitted member
	// isKept means that baseline does not reproduce stored, which is therefore written while the encoding equals baseline.
	isKept bool
	// partLoss is set if the Go value lacks a part of stored. An edit of the rest would lose that part.
	partLoss error
	// unreadValue is the result of findUnreadValue for a part of stored.
	unreadValue error
}

// purpose tells whether an encoding will be stored, or only be compared.
type purpose bool

const (
	forStorage    purpose = true
	forComparison purpose = false
)

// chooseText returns the text to store for a Go value that now has the encoding encoded, or "" for none.
func (k *keptValue) chooseText(encoded string, use purpose) (string, error) {
	if k.isKept && encoded == k.baseline {
		if use == forStorage && k.unreadValue != nil {
			return "", k.unreadValue
		}
		return k.stored, nil
	}
	if k.partLoss != nil && !isCleared(encoded) {
		return "", k.partLoss
	}
	return restoreSpelling(encoded, k.baseline, k.stored), nil
}

func isCleared(encoded string) bool {
	return slices.Contains([]string{"", "null", "{}", "[]"}, encoded)
}

// keptMember is a stored member of a holder's object.
type keptMember struct {
	keptValue
	quotedName, name string // as stored
	encodedName      string // differs from name if a field has matched that in another case
}

// keptMembers describes every member of a holder's stored object, in order. It is immutable, so copies of a struct share it.
type keptMembers struct {
	members []keptMember
	// customType is the holder's type, if that has its own encoding.
	customType reflect.Type
}

// isNeeded reports whether the holder's encoding alone would lose or change a member.
func (k *keptMembers) isNeeded() bool {
	return slices.ContainsFunc(k.members, func(member keptMember) bool { return member.isKept || member.name != member.encodedName })
}

// mergeInto returns encoded, which is the holder's encoding, with the kept members.
func (k *keptMembers) mergeInto(encoded string, use purpose) (string, error) {
	if !isObject(encoded) {
		return encoded, nil
	}
	current := newItemFinder(encoded)
	merged := make([]item, len(k.members), len(k.members)+len(current.items))
	for index := range k.members {
		member := &k.members[index]
		name := member.encodedName
		if k.customType != nil && member.baseline == "" {
			name = matchName(current, name) // the type may have omitted the member, and so not shown its name
		}
		text, err := member.chooseText(current.takeText(name), use)
		merged[index] = item{member.quotedName, member.name, text}
		if err != nil {
			return "", addPathStep(err, merged[index], index)
		}
	}
	result := joinItems(append(merged, current.items...), encoded)
	// A custom type may decode members that it does not encode, such as a field's former name.
	if k.customType != nil && k.isNeeded() && reencodeText(result, k.customType) != reencodeText(encoded, k.customType) {
		return "", fmt.Errorf("%v decodes stored members that it does not encode, and they would override the change", k.customType)
	}
	return result, nil
}

// matchName returns the name in members that a custom type is taken to decode name to, by the rule of encoding/json.
func matchName(members itemFinder, name string) string {
	if members.findIndex(name) < 0 {
		for _, member := range members.items {
			if strings.EqualFold(member.name, name) {
				return member.name
			}
		}
	}
	return name
}

// reencodeText returns the encoding of the goType that text decodes to, or the text of an error.
func reencodeText(text string, goType reflect.Type) string {
	value := reflect.New(goType).Interface()
	decodeError := json.Unmarshal([]byte(text), value)
	encoded, encodeError := json.Marshal(value)
	if err := errors.Join(decodeError, encodeError); err != nil {
		return err.Error()
	}
	return string(encoded)
}
