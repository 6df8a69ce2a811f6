// Package jsonedit changes a JSON text through a Go value, and loses no stored value silently.
//
// The result is the encoding of the Go value. A stored member that this encoding would lose or change is kept by a
// holder: the root, or a struct that embeds UnknownFields. Without a holder, Decode fails. No value is ever matched
// with another by its position or content, so the caller may move, replace and remove holders freely.
package jsonedit

import (
	"reflect"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/client/fastjson"
)

// Document is a JSON text and its decoded value.
type Document[T any] struct {
	// Value is for the caller to modify.
	Value T

	stored string // without surrounding white space

	// One of these describes the root: members if it is an object.
	members *keptMembers
	whole   keptValue

	partialValues []partialValue

	// If flatText is set, it and flatBaseline replace those. fastjson.PatchFlat then gives the same result several times faster.
	flatText     []byte
	flatBaseline T
}

// Decode decodes text, which must not change while the Document is in use. It differs from Unmarshal in two ways. In an interface
// value, a number that float64 would change is a json.Number. And the error is a *LossError if Encode would lose a stored value.
func Decode[T any](text []byte) (*Document[T], error) {
	document := new(Document[T])
	if !describeType(reflect.TypeFor[T]()).containsHolder && fastjson.DecodeFlat(text, &document.Value) {
		document.flatText, document.flatBaseline = text, document.Value
		return document, nil
	}
	return document, document.decodeGenerally(text)
}

func (d *Document[T]) decodeGenerally(text []byte) error {
	err := decodeExactly(text, &d.Value)
	if err != nil {
		return err
	}
	root := reflect.ValueOf(&d.Value).Elem()
	d.stored = strings.TrimSpace(string(text))
	filler := holderFiller{reportsLoss: true, partialValues: &d.partialValues}
	d.members, err = filler.fillHolders(root, d.stored, true)
	if err != nil || d.members != nil {
		return err
	}
	baseline, err := encodeValue(root, nil, forComparison)
	if err == nil {
		d.whole, err = filler.newKeptValue(d.stored, baseline, root.Type(), true)
	}
	return err
}

// Encode returns the encoding of Value, with the kept members.
func (d *Document[T]) Encode() ([]byte, error) {
	if d.flatText != nil {
		if patched := fastjson.PatchFlat(d.flatText, &d.flatBaseline, &d.Value); patched != nil {
			return patched, nil
		}
		return fastjson.Marshal(&d.Value) // for its error
	}
	encoded, err := d.encodeGenerally(forStorage)
	if err != nil || !strings.Contains(encoded, zeroTimeText) && len(d.partialValues) == 0 {
		return []byte(encoded), err
	}
	var unmodified Document[T]
	if err := unmodified.decodeGenerally([]byte(d.stored)); err != nil {
		return nil, err
	}
	baseline, err := unmodified.encodeGenerally(forComparison)
	if err == nil {
		err = checkPartialValues(d.partialValues, reflect.ValueOf(&unmodified.Value), reflect.ValueOf(&d.Value), baseline, encoded)
	}
	return []byte(omitUnsetTimes(encoded, baseline, d.stored)), err
}

func (d *Document[T]) encodeGenerally(use purpose) (string, error) {
	encoded, err := encodeValue(reflect.ValueOf(&d.Value).Elem(), d.members, use)
	if err != nil {
		return "", err
	}
	if d.members != nil {
		return d.members.mergeInto(encoded, use)
	}
	return d.whole.chooseText(encoded, use)
}

// Unmarshal is json.Unmarshal for a target that is the zero T, and also fills each UnknownFields in it.
func Unmarshal[T any](text []byte, target *T) error {
	err := fastjson.Unmarshal(text, target)
	if err == nil && describeType(reflect.TypeFor[T]()).containsHolder {
		_, err = holderFiller{}.fillHolders(reflect.ValueOf(target).Elem(), strings.TrimSpace(string(text)), false)
	}
	return err
}

// Marshal is json.Marshal, and also writes the members of each UnknownFields in value.
func Marshal(value any) ([]byte, error) {
	encoded, err := fastjson.Marshal(value)
	if err != nil || value == nil || !describeType(reflect.TypeOf(value)).mayContainHolder() {
		return encoded, err
	}
	merged, err := addKeptMembers(reflect.ValueOf(value), string(encoded), nil, forStorage)
	return []byte(merged), err
}

// encodeValue is Marshal for an addressable value. It leaves out the members of excluded, if value itself holds them.
func encodeValue(value reflect.Value, excluded *keptMembers, use purpose) (string, error) {
	encoded, err := fastjson.Marshal(value.Addr().Interface())
	if err != nil {
		return "", err
	}
	return addKeptMembers(value, string(encoded), excluded, use)
}
