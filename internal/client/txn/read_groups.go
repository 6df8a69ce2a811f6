package txn

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ReadGroups returns the hash of the group of each of the distinct keys, or 0 for an object that is absent or has none.
// The reads are not validated, so the result is only a hint.
func (e *Engine) ReadGroups(ctx context.Context, keys []string) ([]uint64, error) {
	names, indexes := make([]itemName, len(keys)), make(map[string]int, len(keys))
	for index, key := range keys {
		names[index], indexes[key] = itemName{key, wire.WholeObject}, index
	}
	groups := make([]uint64, len(keys))
	return groups, e.Run(ctx, Options{ReadOnly: true, IsBackground: true}, func(t *Tx) (decodeErr error) {
		if err := t.beginRead(); err != nil {
			return err
		}
		defer t.endCall()
		err := t.fetchItems(names, readOptions{}, func(item *wire.Item) {
			var stored wire.StoredObject
			if err := stored.UnmarshalVTUnsafe(item.Content); err != nil {
				decodeErr = fmt.Errorf("qgraph: object %q is malformed: %w", item.Key, err)
			}
			groups[indexes[item.Key]] = stored.Placement.GetGroup()
		})
		return t.endRunOnError(cmp.Or(err, decodeErr))
	})
}
