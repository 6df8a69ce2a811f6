// Package jsonedit changes a JSON text through a Go value, and keeps all that the change does not touch:
// members that the Go type lacks, the digits of numbers, and the order of members.
//
// It is a three-way merge. The baseline is the encoding of the value before the change. The differences
// between the baseline and the encoding of the modified value are applied to the original text.
package jsonedit

import (
	"bytes"
	"fmt"
	"reflect"

	"github.com/dalmoor-freight/qgraph/internal/client/fastjson"
)

// Document is a JSON text and its decoded value.
type Document[T any] struct {
	// Value is for the caller to modify.
	Value T

	original, baseline []byte
	// If isPatchable is set, baselineValue replaces baseline, and fastjson.Patch merges without encoding all of Value.
	isPatchable   bool
	baselineValue T
}

// Decode decodes text, which must not change while the Document is in use. It differs from json.Unmarshal
// in one way: in an interface value, an integer whose magnitude is 2^53 or more is a json.Number.
func Decode[T any](text []byte) (*Document[T], error) {
	document := &Document[T]{original: text}
	if document.isPatchable = fastjson.DecodeForPatch(text, &document.Value, &document.baselineValue); document.isPatchable {
		return document, nil
	}
	return document, document.decodeForMerge()
}

func (d *Document[T]) decodeForMerge() error {
	err := decodeExactly(d.original, &d.Value)
	if err == nil {
		d.baseline, err = fastjson.Marshal(&d.Value)
	}
	return err
}

// Encode returns the original text with the changes to Value applied.
func (d *Document[T]) Encode() ([]byte, error) {
	if d.isPatchable {
		var m merger
		patched := fastjson.Patch(d.original, &d.baselineValue, &d.Value, m.mergeField)
		if patched != nil && !mayContainObjects(patched, m.removedObjects) {
			return patched, nil
		}
		var err error
		if d.baseline, err = fastjson.Marshal(&d.baselineValue); err != nil {
			return nil, err
		}
	}
	modified, err := fastjson.Marshal(&d.Value)
	switch {
	case err != nil:
		return nil, err
	case bytes.Equal(modified, d.baseline):
		return d.original, nil
	case bytes.Equal(d.original, d.baseline):
		return modified, nil
	}
	merged, err := mergeDocument(bytes.TrimSpace(d.original), d.baseline, modified, reflect.TypeFor[T]())
	if err != nil {
		return nil, err
	}
	// A kept member can override the change, for example if T.UnmarshalJSON accepts two names for a field.
	if !bytes.Equal(normalizeText[T](merged), normalizeText[T](modified)) {
		return nil, fmt.Errorf("%T decodes members that it does not encode, and they would override the change", d.Value)
	}
	return merged, nil
}

// normalizeText returns the encoding of the T that text decodes to, or nil if there is none.
func normalizeText[T any](text []byte) []byte {
	document := Document[T]{original: text}
	_ = document.decodeForMerge() // an error leaves baseline nil
	return document.baseline
}
