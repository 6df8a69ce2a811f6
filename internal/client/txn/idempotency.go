package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// ErrIdempotencyKeyReused reports that an idempotency key was committed with another Options.RequestDigest.
var ErrIdempotencyKeyReused = errors.New("qgraph: idempotency key reused")

// claimIdempotencyKey reports whether the key was committed before. If not, it writes the key's record.
func (t *Tx) claimIdempotencyKey() (found bool, err error) {
	record, err := t.findOrWriteRecord(t.options.IdempotencyKey, false)
	if err != nil && t.member != nil {
		return false, t.cancelBatch(err)
	}
	if len(record.Value) > committedRecordBytes {
		return false, t.validateResult(fmt.Errorf("%w: idempotency key %.100q was cancelled by Resolve", ErrInvalid, t.options.IdempotencyKey))
	}
	committedDigest, digest := getRequestDigest(record), t.options.RequestDigest
	if committedDigest != "" && digest != "" && committedDigest != digest {
		return false, t.validateResult(fmt.Errorf("%w: a request with other conditions, operations or arguments has committed with %.100q",
			ErrIdempotencyKeyReused, t.options.IdempotencyKey))
	}
	if record.Exists && t.options.Result != nil {
		*t.options.Result = decodeStoredResult(record)
	}
	return record.Exists, err
}

func (t *Tx) getIdempotencyPrefix() string {
	return cmp.Or(t.options.IdempotencyPrefix, t.sessionServer.IdempotencyPrefix, IdempotencyPrefix)
}

// storeResult adds Options.Result to the record that claimIdempotencyKey has written.
func (t *Tx) storeResult() error {
	if t.options.Result == nil || !t.options.HasIdempotencyKey || t.runError != nil {
		return nil
	}
	key := t.getIdempotencyPrefix() + t.options.IdempotencyKey
	index := t.findOrAddEntry(key)
	next := t.entries[index].change
	err := t.setChange(index, next.withEncodedContent(appendStoredResult(next.content, key, *t.options.Result)))
	if err != nil && t.member != nil { // the earlier members' writes may be the cause
		return t.leaveBatch(true)
	}
	return err
}

// findOrWriteRecord returns the record of an idempotency key as it was read. If that is absent, it writes one.
func (t *Tx) findOrWriteRecord(key string, cancels bool) (Object, error) {
	if key == "" {
		return Object{}, fmt.Errorf("%w: idempotency key is empty", ErrInvalid)
	}
	prefix := t.getIdempotencyPrefix()
	if err := checkText("idempotency key", key, keyspace.MaxKeyBytes-len(prefix)); err != nil {
		return Object{}, err
	}
	// The cache is bypassed: with a stale absent copy, a repeat would run the function. A run under an advisory
	// lock or in a sequence has the copy of the previous run.
	index := t.findOrAddEntry(prefix + key)
	if e := &t.entries[index]; t.getSequence() != nil {
		e.body, e.source = t.findSequencedBody(e.key, e.hash, body{}, sourceNone)
	}
	if e := &t.entries[index]; !e.hasBody() && (t.lock == nil || !t.loadLocalBody(e)) {
		if err := t.fetchBodies([]int{index}); err != nil {
			return Object{}, err
		}
	}
	if record, err := t.readObject(&t.entries[index]); record.Exists || err != nil {
		return record, err
	}
	content := encodeIdempotencyRecord(prefix+key, t.options.RequestDigest, cancels)
	return Object{}, t.setChange(index, change{kind: changePut, content: content})
}

// ResolveIdempotencyKey reports whether a transaction with key has committed. If none has, it
// cancels the key, so that none that is still on its way can. After an error, call it again.
// result is what a committed call has stored with the key.
func (e *Engine) ResolveIdempotencyKey(ctx context.Context, key string) (result []byte, committed bool, err error) {
	for retryCount := 0; ; retryCount++ {
		err = e.Run(ctx, Options{}, func(t *Tx) error {
			record, err := t.findOrWriteRecord(key, true)
			result, committed = decodeStoredResult(record), len(record.Value) == committedRecordBytes
			return t.endRunOnError(err)
		})
		// A call right does not allow resolving the attempt of the cancellation, which is safe to repeat.
		if pending, isPending := errors.AsType[*PendingError](err); !isPending || !errors.Is(pending.Cause, ErrPermissionDenied) {
			return result, committed && err == nil, err
		}
		if err := e.backOff(ctx, throttledBackoff, retryCount); err != nil {
			return nil, false, err
		}
	}
}
