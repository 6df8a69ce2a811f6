package txn

import (
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ProvisionalVersion is the version of a write by a member of a batch (M1). It stays that write's only version if a
// later member overwrites the body. Otherwise the commit replaces it, so no result may depend on it before.
type ProvisionalVersion struct {
	version atomic.Uint64
	isUsed  atomic.Bool // by the running member
}

func (p *ProvisionalVersion) use() uint64 {
	p.isUsed.Store(true)
	return p.version.Load()
}

// hasUsedReplaceableVersion reports whether the member whose turn ends has asked for the version of a body that it
// does not overwrite.
func (t *Tx) hasUsedReplaceableVersion(keepsWrites bool) (hasUsed bool) {
	for _, index := range t.touchedIndexes {
		e := &t.entries[index]
		if e.inherited != nil && e.inherited.version != nil && e.inherited.version.isUsed.Swap(false) {
			hasUsed = hasUsed || !keepsWrites || e.change.isInherited
		}
	}
	return hasUsed
}

// clearProvisionalVersions follows the last turn of a batch. The versions that its commit replaces are unknown until
// the response arrives, and stay 0 if that is lost.
func (t *Tx) clearProvisionalVersions() {
	for i := range t.entries {
		if e := &t.entries[i]; e.inherited != nil && e.inherited.version != nil {
			e.inherited.version.version.Store(0)
		}
	}
}

// replaceProvisionalVersions gives the objects that members still hold the versions of the batch's commit.
func (t *Tx) replaceProvisionalVersions(commit *wire.Commit, response *wire.Response) {
	for _, item := range response.Items { // the front end has changed the parts
		if index, found := t.findEntry(item.Key); found && t.entries[index].inherited != nil && t.entries[index].inherited.version != nil {
			t.entries[index].inherited.version.version.Store(item.Version)
		}
	}
	for i := range t.entries {
		if e := &t.entries[i]; e.inherited != nil && e.inherited.version != nil && len(response.Versions) == len(commit.Parts) {
			partIndex, _ := wire.FindPart(commit.Parts, e.getShard())
			e.inherited.version.version.Store(response.Versions[partIndex])
		}
	}
}
