package index

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxNameChanges bounds wire.IndexRegistry.NameChanges.
const maxNameChanges = 1024

// ApplyRequest applies a request to change an index, and returns the ID of that index. Unless isOutdated is set, the
// request counts even if it changes nothing or fails. That fences its own copies, and earlier requests about its name.
func (r Registry) ApplyRequest(request *wire.IndexRequest, clusterVersion wire.ClusterVersion) (id uint64, isOutdated bool, failure *wire.Failure) {
	name, _ := request.GetChangedName()
	nameHash := keyspace.HashKey(name)
	last := r.findNameChange(nameHash)
	if expected := request.ExpectedChangeCount; expected != nil && (*expected < max(last.GetChangeCount(), r.getUnlistedChangeCount()) || *expected > r.ChangeCount) {
		return 0, true, nil
	}
	switch wasDropped := last.GetWasDropped() || last == nil && r.HasUnlistedDrop; {
	case request.Drop != nil:
		id, failure = r.DropIndex(name)
	case request.RequiresUndroppedName && wasDropped && request.Create != nil && r.FindEqualIndex(request.Create) == 0:
		// Like an outdated request, it does not count.
		return 0, false, wire.NewFailure(wire.Code_CODE_INVALID,
			"index %q may have been dropped after this request was sent, so it needs an expectedVersion: the version in the list of indexes", name)
	case request.Create != nil && !request.Replaces:
		id, failure = r.CreateIndex(request.Create, clusterVersion)
	case clusterVersion < wire.Version3:
		failure = wire.NewFailure(wire.Code_CODE_INVALID, "no index can be replaced, and no expiry paused, until every server has been upgraded")
	case request.Create != nil:
		id, failure = r.ReplaceIndex(request.Create, clusterVersion)
	default:
		id, failure = r.SetExpiryPaused(name, request.PauseExpiry != nil)
	}
	r.recordNameChange(nameHash, request.Drop != nil)
	return id, false, failure
}

// InvalidateRequests makes every request in flight outdated.
func (r Registry) InvalidateRequests() { r.ChangeCount++ }

// findNameChange returns nil if nameHash is not listed.
func (r Registry) findNameChange(nameHash uint64) *wire.IndexNameChange {
	return findElement(r.NameChanges, func(change *wire.IndexNameChange) bool { return change.NameHash == nameHash })
}

// getUnlistedChangeCount returns the count of the last request whose name is not known. InvalidateRequests and the servers
// of cluster version 2 raise ChangeCount without a name.
func (r Registry) getUnlistedChangeCount() uint64 {
	if len(r.NameChanges) == 0 || r.NameChanges[len(r.NameChanges)-1].ChangeCount != r.ChangeCount {
		return r.ChangeCount
	}
	return r.UnlistedChangeCount
}

func (r Registry) recordNameChange(nameHash uint64, isDrop bool) {
	last := r.findNameChange(nameHash)
	r.UnlistedChangeCount = r.getUnlistedChangeCount()
	r.ChangeCount++
	r.NameChanges = append(slices.DeleteFunc(r.NameChanges, func(change *wire.IndexNameChange) bool { return change == last }), &wire.IndexNameChange{
		NameHash: nameHash, ChangeCount: r.ChangeCount, WasDropped: isDrop || last.GetWasDropped() || last == nil && r.HasUnlistedDrop,
	})
	if len(r.NameChanges) > maxNameChanges {
		oldest := r.NameChanges[0]
		r.NameChanges = r.NameChanges[1:]
		r.UnlistedChangeCount, r.HasUnlistedDrop = max(r.UnlistedChangeCount, oldest.ChangeCount), r.HasUnlistedDrop || oldest.WasDropped
	}
}
