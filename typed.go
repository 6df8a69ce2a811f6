package qgraph

import (
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// DecodeJSON decodes the value of object. It returns ErrNotFound if the object is absent.
func DecodeJSON[T any](object Object) (T, error) {
	var value T
	err := decodeValue(object, "JSON", func(data []byte) error { return json.Unmarshal(data, &value) })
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
	data, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("%w: encode the value of %q as JSON: %w", ErrInvalid, key, err)
	}
	return tx.Put(key, data, refs...)
}

// ModifyJSON reads an object's value, lets modify change it, and writes it back with the same references.
func ModifyJSON[T any](tx *Tx, key string, modify func(*T) error) error {
	object, err := tx.Get(key)
	if err != nil {
		return err
	}
	value, err := DecodeJSON[T](object)
	if err != nil {
		return err
	}
	if err := modify(&value); err != nil {
		return err
	}
	return PutJSON(tx, key, &value, object.Refs...)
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
		return fmt.Errorf("%w: encode the value of %q as protobuf: %w", ErrInvalid, key, err)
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
