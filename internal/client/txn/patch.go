package txn

import (
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
)

// ApplyPatch reads an object, and writes it with its value patched and the same references. An error of the patch
// prevents the commit, even if the function ignores it.
func ApplyPatch(tx *Tx, key string, patch jsonedit.Patch) error {
	object, err := tx.Get(key)
	if err != nil {
		return err
	}
	value, err := patch.Apply(object.Value)
	if err != nil {
		return tx.RefuseWrite(key, fmt.Errorf("%w (key %q)", err, key))
	}
	return tx.Put(key, value, object.Refs...)
}
