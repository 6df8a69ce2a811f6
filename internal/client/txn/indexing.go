package txn

import (
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxWrongEntryAttempts bounds the attempts that a transaction makes without a backoff because the front end has
// derived index entries from an outdated catalog or body.
const maxWrongEntryAttempts = 3

// UniqueViolationError reports that a write would give two objects the same values in a unique index.
type UniqueViolationError struct{ Index, Key, ExistingKey string }

func newUniqueViolationError(violation *wire.UniqueViolation) error {
	return &UniqueViolationError{strings.Clone(violation.Index), strings.Clone(violation.Key), strings.Clone(violation.ExistingKey)}
}

func (e *UniqueViolationError) buildFailure() *wire.Failure {
	return wire.NewUniqueViolation(e.Index, e.Key, e.ExistingKey)
}

func (e *UniqueViolationError) Error() string {
	return fmt.Sprintf("%v: %s", ErrUniqueViolation, e.buildFailure().Message)
}

func (e *UniqueViolationError) Unwrap() error { return ErrUniqueViolation }

func (t *Tx) hideUnreadableKey(failure *wire.Failure) *wire.Failure {
	if t.options.Rights == nil {
		return failure
	}
	return failure.HideExistingKey(t.options.Rights.CanRead)
}

// GetIndexedPrefixes returns nil until a commit has met an index.
func (e *Engine) GetIndexedPrefixes() *wire.IndexedPrefixes { return e.indexedPrefixes.Load() }

// RecordIndexedPrefixes takes the response to a commit, or nil.
func (e *Engine) RecordIndexedPrefixes(response *wire.Response) {
	if received := response.GetIndexedPrefixes(); received != nil {
		copied := new(wire.IndexedPrefixes)
		wire.MustDecode(wire.Encode(received), copied)
		e.indexedPrefixes.Store(copied)
	}
}

// describeIndexedWrites adds the bodies that the writes of commit replace, so that the front end can derive the
// changes of index entries without a read (H10).
func (t *Tx) describeIndexedWrites(commit *wire.Commit) {
	builder := wire.IndexingBuilder{Prefixes: t.engine.GetIndexedPrefixes()}
	commit.CatalogVersion = builder.Prefixes.GetCatalogVersion()
	commit.IsBatch = t.committedBatch != nil && len(t.committedBatch.carried) > 1
	if len(builder.Prefixes.GetPrefixes()) == 0 {
		return
	}
	writes := append(make([]*wire.Write, 0, maxLinearEntries), make([]*wire.Write, len(t.entries))...) // by entry index
	for _, part := range commit.Parts {
		for _, write := range part.Writes {
			index, _ := t.findEntry(write.Key)
			if e := &t.entries[index]; e.hasBody() {
				builder.SetPrevious(write, wire.Body{Content: e.body.content, Exists: !e.body.absent})
			}
			writes[index] = write
		}
	}
	for _, record := range t.overwritten {
		if earlier := &record.previous; earlier.replacesBody() {
			builder.AddOverwritten(writes[record.index], wire.Body{Content: earlier.content, Exists: earlier.kind == changePut})
		} else {
			builder.OmitOverwritten(writes[record.index])
		}
	}
}
