package participant

import (
	"bytes"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/indexing"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// indexChecker checks requests against the catalog of indexes (H9, H10).
type indexChecker struct {
	term
	objects       *objectTable
	requests      *requestQueue
	loader        *objectLoader
	loggedCatalog *index.Catalog // chosen or not
}

// needsEntryCheck reports whether checkEntries needs the body that a write of key replaces.
func (ic *indexChecker) needsEntryCheck(key string) bool {
	return ic.loggedCatalog.CoversKey(key) || index.IsUniqueEntryKey(key) && ic.loggedCatalog.FindByEntryKey(key) != nil
}

// loadReplacedBody loads what checkEntries needs of o, now or before r runs again. A commit may replace 10,000 bodies of
// 1 MiB. So past maxUnneededBytes, it checks write against the stored body at once, and keeps only the result and the
// header. The result holds while the body is not known, because a decision that changes the body makes it known.
func (ic *indexChecker) loadReplacedBody(r *request, write *wire.Write, o *object) {
	if _, isChecked := r.entryChecks[write]; isChecked || o.Data.isBodyKnown {
		return
	}
	if len(write.RefEdits) > 0 || index.IsEntryKey(o.Key) {
		ic.loader.load(r, o, storage.Bodies)
	} else if value, isCached := ic.partition.Get(storage.Bodies, o.Key); isCached {
		ic.takeReplacedBody(r, write, o, value)
	} else {
		ic.loader.readStorage(r, storage.Bodies, o.Key, func(value []byte) { ic.takeReplacedBody(r, write, o, value) })
	}
}

func (ic *indexChecker) takeReplacedBody(r *request, write *wire.Write, o *object, value []byte) {
	if o.Data.setLoadedHeader(r, value); o.Data.isBodyKnown {
		return
	}
	if r.entryChecks == nil {
		r.entryChecks = map[*wire.Write]bool{}
	}
	stored := mustDecodeBody(value)
	r.entryChecks[write] = ic.matchesDigest(write, wire.Body{Content: stored.Content, Exists: !stored.isAbsent()})
}

// getReplacedBody returns the body of o before the write of a Prepare that has its locks. An undecided write is
// one that the Prepare depends on.
func getReplacedBody(o *object) wire.Body {
	if last, _ := o.FindLastWrite(); last != nil {
		return wire.Body{Content: last.Write.Content, Exists: true}
	}
	return wire.Body{Content: o.Data.body.Content, Exists: !o.Data.body.isAbsent()}
}

// checkEntries refuses the Prepare r, which has its locks, unless its attempt makes exactly the changes of index
// entries that its writes cause (H10). It compares values, not versions, so a blind write stays blind.
func (ic *indexChecker) checkEntries(r *request) bool {
	if ic.loggedCatalog == nil {
		return true
	}
	var mismatched []*object
	_, objects, _ := r.lockOwner.SplitEntries(r.prepare.Part)
	for i, write := range r.prepare.Part.Writes {
		if index.IsEntryKey(write.Key) {
			if failure := ic.resolveEntryWrite(write, objects[i]); failure != nil {
				ic.requests.refuseAfterRead(r, failure)
				return false
			}
		} else if write.Relocation == nil && !ic.hasExpectedChanges(r, write, objects[i]) {
			mismatched = append(mismatched, objects[i])
		}
		write.Indexing = nil
	}
	if len(mismatched) > 0 {
		ic.requests.refuse(r, ic.buildWrongEntriesFailure(r, mismatched))
	}
	return len(mismatched) == 0
}

func (ic *indexChecker) hasExpectedChanges(r *request, write *wire.Write, o *object) bool {
	if !ic.loggedCatalog.CoversKey(write.Key) {
		return true
	}
	if last, _ := o.FindLastWrite(); last == nil && !o.Data.isBodyKnown {
		return r.entryChecks[write]
	}
	return ic.matchesDigest(write, getReplacedBody(o))
}

func (ic *indexChecker) matchesDigest(write *wire.Write, replaced wire.Body) bool {
	changes, err := ic.loggedCatalog.DeriveChanges(write.Key, replaced, wire.Body{Content: write.Content, Exists: !write.Delete})
	return err == nil && bytes.Equal(changes.ComputeDigest(), write.Indexing.GetChangesDigest())
}

// buildWrongEntriesFailure includes the current bodies if the front end can use them, for a second run of the attempt.
func (ic *indexChecker) buildWrongEntriesFailure(r *request, mismatched []*object) *wire.Failure {
	ic.executor.Process.Counters.IndexEntryRefusals++
	failure := wire.NewFailure(wire.Code_CODE_RETRY, "the indexed values of %q have changed", mismatched[0].Key)
	failure.HasWrongEntries = true
	budget := maxRefusalBytes
	for _, o := range mismatched {
		if budget -= len(o.Key) + o.Data.body.countBytes(); budget >= 0 && o.Data.isBodyKnown && len(r.prepare.Participants) == 1 {
			failure.Items = append(failure.Items, ic.objects.buildItem(o, "", 0))
		}
	}
	return failure
}

// resolveEntryWrite enforces uniqueness. An attempt replaces or deletes only an entry that names one of its
// releasing keys (H10): until the index is built, an object may have the values of another's entry.
func (ic *indexChecker) resolveEntryWrite(write *wire.Write, o *object) *wire.Failure {
	x := ic.loggedCatalog.FindByEntryKey(write.Key)
	if x == nil && !write.Delete { // from a builder that is late
		return wire.NewFailure(wire.Code_CODE_INVALID, "the index of entry %q has been dropped", write.Key)
	}
	if x == nil || !index.IsUniqueEntryKey(write.Key) {
		return nil
	}
	stored := getReplacedBody(o)
	existingKey, key := index.DecodeEntryContent(stored.Content), index.DecodeEntryContent(write.Content)
	switch {
	case !stored.Exists || indexing.MayReplaceEntry(write, existingKey):
	case write.Delete:
		write.Delete, write.Content = false, bytes.Clone(stored.Content)
	default:
		ic.executor.Process.Counters.UniqueViolations++
		return wire.NewUniqueViolation(x.Definition.Name, key, strings.Clone(existingKey))
	}
	return nil
}
