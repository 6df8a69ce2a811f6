package mixedload

import (
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// executePatch replaces a JSON value by a JSON Patch. To the model that is a read, and a put with the references that were read.
func executePatch(r *run, key model.Key) error {
	c := r.load.codec
	if r.load.indexes == nil || r.hasDeferredCheck(key) {
		return executeUpdate(r, key)
	}
	object, err := r.tx.Get(c.names[key])
	if errors.Is(err, txn.ErrNotFound) {
		err = nil
	}
	if err := r.recordRead(model.Get{Keys: []model.Key{key}}, []txn.Object{object}, err); err != nil || !object.Exists {
		return err
	}
	body := model.Body{Value: c.addValue(0), Refs: c.decodeObject(object).Refs}
	r.setIndexedFields(key, &body)
	patch, err := jsonedit.ParsePatch(fmt.Appendf(nil, `[{"op":"test","path":"","value":%s},{"op":"replace","path":"","value":%s}]`,
		object.Value, c.encodeValue(body.Value)))
	if err != nil {
		return err
	}
	r.recordWrite(model.Put{Key: key, Body: body})
	return txn.ApplyPatch(r.tx, c.names[key], patch)
}
