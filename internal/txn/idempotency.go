package txn

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
)

// An idempotency record's value is the cluster time as 8 big-endian bytes. A further byte marks a
// key that was cancelled instead of committed.
const committedRecordBytes = 8

// claimIdempotencyKey reports whether the key was committed before. If not, it writes the key's record.
func (t *Tx) claimIdempotencyKey() (found bool, err error) {
	record, err := t.findOrWriteRecord(t.options.IdempotencyKey, false)
	if len(record.Value) > committedRecordBytes {
		return false, t.validateResult(fmt.Errorf("%w: idempotency key %.100q was cancelled by Resolve", ErrInvalid, t.options.IdempotencyKey))
	}
	return record.Exists, err
}

// findOrWriteRecord returns the record of an idempotency key as it was read. If that is absent, it writes one.
func (t *Tx) findOrWriteRecord(key string, cancels bool) (Object, error) {
	if key == "" {
		return Object{}, fmt.Errorf("%w: idempotency key is empty", ErrInvalid)
	}
	prefix := cmp.Or(t.home.IdempotencyPrefix, IdempotencyPrefix)
	if err := checkText("idempotency key", key, keyspace.MaxKeyBytes-len(prefix)); err != nil {
		return Object{}, err
	}
	// The cache is bypassed: with a stale absent copy, a repeat would run the function.
	index := t.findOrAddEntry(prefix + key)
	if err := t.fetchBodies([]int{index}); err != nil {
		return Object{}, err
	}
	if !t.entries[index].body.absent {
		return t.entries[index].buildObject()
	}
	value := binary.BigEndian.AppendUint64(nil, t.engine.runtime.GetClusterTime())
	if cancels {
		value = append(value, 0)
	}
	return Object{}, t.setChange(index, change{kind: changePut, content: encodeContent(value, nil)})
}

// ResolveIdempotencyKey reports whether a transaction with key has committed. If none has, it
// cancels the key, so that none that is still on its way can. After an error, call it again.
func (e *Engine) ResolveIdempotencyKey(ctx context.Context, key string) (committed bool, err error) {
	err = e.Run(ctx, Options{}, func(t *Tx) error {
		record, err := t.findOrWriteRecord(key, true)
		committed = len(record.Value) == committedRecordBytes
		return t.endRunOnError(err)
	})
	return committed && err == nil, err
}
