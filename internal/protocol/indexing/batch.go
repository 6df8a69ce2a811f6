package indexing

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Leaders check constraints only before and after a whole batch. A member could therefore take a unique value that a later
// one releases. Or a later one could overwrite its taken or unfit value. Such a batch is refused (M1), and its members
// run alone (M3). So is every batch with a builder's write of an entry: a later member may have replaced that entry,
// or changed its object.
var unsafeBatch = &wire.Failure{Code: wire.Code_CODE_INVALID, Message: "the batch may hide a member's violation of an index"}

// isTransfer reports whether write passes a unique entry from one object to another.
func isTransfer(write *wire.Write) bool {
	return !write.Delete && len(write.Indexing.GetReleasingKeys()) > 0
}

// batchCheck examines the overwritten bodies of one batch.
type batchCheck struct {
	catalog *index.Catalog
	// isDescribed is set if the client knew which writes need their overwritten bodies.
	isDescribed bool
	parsedBytes int
}

// mayHideViolation reports whether an earlier member may have given the object of write a unique entry, or an
// unfit value, that write removes again.
func (c *batchCheck) mayHideViolation(write *wire.Write, hint *wire.WriteIndexing) bool {
	isConstraint := func(x *index.Index) bool { return x.IsConstraint() && x.CoversKey(write.Key) }
	switch {
	case !slices.ContainsFunc(c.catalog.ListIndexes(), isConstraint), len(write.RefEdits) > 0 && !dependsOnEdits(c.catalog, write):
		return false
	case !c.isDescribed || hint.GetOmitsOverwritten():
		return true
	}
	last := wire.Body{Content: write.Content, Exists: !write.Delete}
	return slices.ContainsFunc(hint.GetOverwritten(), func(delta *wire.ContentDelta) bool {
		if c.parsedBytes += len(write.Content) + len(delta.Middle); c.parsedBytes > keyspace.MaxWrittenBytes {
			return true
		}
		changes, err := c.catalog.DeriveChanges(write.Key, last, delta.BuildBody(write.Content))
		return err != nil || slices.ContainsFunc(changes.Added, index.IsUniqueEntryKey)
	})
}
