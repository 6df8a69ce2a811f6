package qgraph

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/client/fastjson"
	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
)

// DecodeJSON decodes the value of object. It returns ErrNotFound if the object is absent.
func DecodeJSON[T any](object Object) (T, error) {
	var value T
	err := decodeValue(object, "JSON", func(data []byte) error { return fastjson.Unmarshal(data, &value) })
	return value, err
}

// GetJSON is Tx.Get followed by DecodeJSON.
func GetJSON[T any](tx *Tx, key string) (value T, err error) {
	object, err := tx.Get(key)
	if err != nil {
		return value, err
	}
	return DecodeJSON[T](object)
}

// PutJSON is Tx.Put with the JSON encoding of value.
func PutJSON(tx *Tx, key string, value any, refs ...Ref) error {
	data, err := fastjson.Marshal(value)
	if err != nil {
		return refuseEncoding(tx, key, "JSON", err)
	}
	return tx.Put(key, data, refs...)
}

// ModifyJSON decodes an object's value, lets modify change it, and writes the changes back. It keeps all
// that modify did not change: the references, members that T lacks at any depth, and the digits of numbers.
// modify may call AddRef and RemoveRef on key. If it replaces or deletes the value through tx, the error is ErrInvalid.
// In an interface value, an integer whose magnitude is 2^53 or more is a json.Number, not a float64.
//
// If modify moves or removes array elements, their unknown members follow them by the field "id", or else
// by a string or ID field with distinct values, or else by equality. If that is ambiguous, the error is
// ErrInvalid. To drop unknown members, use GetJSON and PutJSON.
func ModifyJSON[T any](tx *Tx, key string, modify func(*T) error) error {
	object, err := tx.Get(key)
	if err != nil {
		return err
	}
	var document *jsonedit.Document[T]
	err = decodeValue(object, "JSON", func(data []byte) (err error) {
		document, err = jsonedit.Decode[T](data)
		return err
	})
	if err != nil {
		return err
	}
	if err := modify(&document.Value); err != nil {
		return err
	}
	data, err := document.Encode()
	if err != nil {
		return refuseEncoding(tx, key, "JSON", err)
	}
	current, err := tx.Get(key) // modify may have called AddRef or RemoveRef
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if !current.Exists || !bytes.Equal(current.Value, object.Value) {
		return refuseWrite(tx, key, fmt.Errorf("%w: the function of ModifyJSON has written or deleted the value of its own key %q", ErrInvalid, key))
	}
	return tx.Put(key, data, current.Refs...)
}

// DecodeProto decodes the value of object into message. It returns ErrNotFound if the object is absent.
func DecodeProto(object Object, message proto.Message) error {
	return decodeValue(object, "protobuf", func(data []byte) error { return proto.Unmarshal(data, message) })
}

// GetProto is Tx.Get followed by DecodeProto.
func GetProto(tx *Tx, key string, message proto.Message) error {
	object, err := tx.Get(key)
	if err != nil {
		return err
	}
	return DecodeProto(object, message)
}

// PutProto is Tx.Put with the protobuf encoding of message.
func PutProto(tx *Tx, key string, message proto.Message, refs ...Ref) error {
	data, err := proto.Marshal(message)
	if err != nil {
		return refuseEncoding(tx, key, "protobuf", err)
	}
	return tx.Put(key, data, refs...)
}

func decodeValue(object Object, format string, decode func([]byte) error) error {
	if !object.Exists {
		return fmt.Errorf("%w: key %q", ErrNotFound, object.Key)
	}
	if err := decode(object.Value); err != nil {
		return fmt.Errorf("qgraph: decode the value of %q as %s: %w", object.Key, format, err)
	}
	return nil
}

// refuseEncoding makes cause a refused write, which prevents the commit even if the function ignores it.
func refuseEncoding(tx *Tx, key, format string, cause error) error {
	return refuseWrite(tx, key, fmt.Errorf("%w: encode the value of %q as %s: %w", ErrInvalid, key, format, cause))
}
