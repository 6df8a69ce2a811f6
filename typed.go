package qgraph

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
)

// UnknownFields, embedded in a struct, holds the stored members that the struct lacks or would not write back unchanged.
// DecodeJSON, GetJSON and ModifyJSON fill it, and PutJSON and ModifyJSON write its members. They go wherever the struct is
// copied, and a new struct has none. encoding/json ignores it. Structs that hold members are equal only if one is a copy.
type UnknownFields jsonedit.UnknownFields

// DecodeJSON decodes the value of object. It returns ErrNotFound if the object is absent.
func DecodeJSON[T any](object Object) (T, error) {
	var value T
	err := decodeValue(object, "JSON", func(data []byte) error { return jsonedit.Unmarshal(data, &value) })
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
	data, err := jsonedit.Marshal(value)
	if err != nil {
		return refuseEncoding(tx, key, "JSON", err)
	}
	return tx.Put(key, data, refs...)
}

// ModifyJSON decodes an object's value, lets modify change it, and writes every field of T, as PutJSON does. It keeps the
// references, and the members of the root that T lacks or would not write back unchanged. A nested struct keeps such members
// in an embedded UnknownFields. If it has none, the error is ErrInvalid, names the member, and modify does not run.
// To drop members, use GetJSON and PutJSON. It is also ErrInvalid if modify copies, within the object, a value that its type
// reads only in part, or leaves one that its type does not know and decodes to zero. A copy in another object has only the read part.
//
// modify may call AddRef and RemoveRef on key. If it replaces or deletes the value through tx, the error is ErrInvalid.
// In an interface value, a number that float64 would change, or an integer of magnitude 2^53 or more, is a json.Number.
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
	if loss, isLoss := errors.AsType[*jsonedit.LossError](err); isLoss {
		return refuseWrite(tx, key, fmt.Errorf("%w: ModifyJSON would lose data of %q: %w; declare that member as it is stored, "+
			"or embed qgraph.UnknownFields in its struct", ErrInvalid, key, loss))
	} else if err != nil {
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

// ErrPatchFailed reports that a test of PatchJSON failed, that a path is absent, or that the value is not JSON.
var ErrPatchFailed = jsonedit.ErrPatchFailed

// PatchJSON applies a JSON Patch (RFC 6902) to an object's value. It keeps the references, the order of members, and the
// text of what the patch does not change. With ErrPatchFailed it writes nothing. A malformed patch is ErrInvalid.
func PatchJSON(tx *Tx, key string, patch []byte) error {
	operations, err := jsonedit.ParsePatch(patch)
	if err != nil {
		return refuseWrite(tx, key, fmt.Errorf("%w: %w", ErrInvalid, err))
	}
	object, err := tx.Get(key)
	if err != nil {
		return err
	}
	value, err := operations.Apply(object.Value)
	if err != nil {
		return fmt.Errorf("%w (key %q)", err, key)
	}
	return tx.Put(key, value, object.Refs...)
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
