package txn

import (
	"encoding/binary"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
)

// claimIdempotencyKey reports whether the key was committed before. If not, it writes the key's
// record, whose value is the cluster time as 8 big-endian bytes.
func (t *Tx) claimIdempotencyKey() (found bool, err error) {
	key := t.options.IdempotencyKey
	if key == "" {
		return false, fmt.Errorf("%w: idempotency key is empty", ErrInvalid)
	}
	if err := checkText("idempotency key", key, keyspace.MaxKeyBytes-len(IdempotencyPrefix)); err != nil {
		return false, err
	}
	// The cache is bypassed: with a stale absent copy, a repeat would run the function.
	index := t.findOrAddEntry(IdempotencyPrefix + key)
	if err := t.fetchBodies([]int{index}); err != nil {
		return false, err
	}
	if !t.entries[index].body.absent {
		return true, nil
	}
	now := binary.BigEndian.AppendUint64(nil, t.engine.runtime.GetClusterTime())
	return false, t.setChange(index, change{kind: changePut, content: encodeContent(now, nil)})
}
