package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// mayHaveMoved reports whether o's body could be on another shard. Otherwise a blind write needs no storage read.
func (t *objectTable) mayHaveMoved(o *object) bool {
	return t.hasPlacedObjects && keyspace.IsMovable(o.Key) || !t.isDirectory(o.Key)
}

func (s *Shard) getDirectory(key string) uint32 {
	return keyspace.FindShard(key, uint32(len(s.host.shards)))
}

func (s *Shard) isDirectory(key string) bool { return s.getDirectory(key) == s.number }

// loadItem is load for an item that is about to be read, which also needs its object's location.
func (ol *objectLoader) loadItem(r *request, o *object, counter string) {
	if counter != "" && counter != wire.LocationOnly {
		ol.load(r, o, storage.Counters)
	}
	if counter == "" || counter == wire.WholeObject {
		ol.load(r, o, storage.Bodies)
	} else if ol.objects.mayHaveMoved(o) {
		ol.loadHeader(r, o)
	}
}

// findOtherShard returns the shard to ask for key, whose stored body is given, unless this one may answer:
// it has the body, or is the directory and has no forwarding record (P2).
func (t *objectTable) findOtherShard(key string, body Body) (shard uint32, found bool) {
	if !body.isAbsent() {
		return 0, false
	}
	shard = wire.DecodeLocation(body.ForwardedTo, t.getDirectory(key))
	return shard, shard != t.number
}

// appendRedirect appends a redirect of read, whose object is o, unless this shard may answer it.
func (t *objectTable) appendRedirect(redirects []*wire.Redirect, o *object, read *wire.Read) []*wire.Redirect {
	shard, found := t.findOtherShard(o.Key, o.Data.body)
	if !found {
		return redirects
	}
	t.executor.Process.Counters.Redirects++
	if read == nil {
		read = &wire.Read{Key: o.Key}
	}
	return append(redirects, &wire.Redirect{Read: read, Shard: shard})
}

func (t *objectTable) isElsewhere(o *object) bool {
	_, found := t.findOtherShard(o.Key, o.Data.body)
	return found
}

// checkLocations refuses the Prepare r, which has its locks, if one of its objects is on another shard (P3).
// A relocation is exempt: its attempt is checked on the shard that has the body.
func (p *preparer) checkLocations(r *request) bool {
	part := r.prepare.Part
	var redirects []*wire.Redirect
	for i, o := range r.lockOwner.Entries {
		if i < len(part.Reads) || !o.IsRelocatedBy(r.lockOwner) {
			redirects = p.objects.appendRedirect(redirects, o, nil)
		}
	}
	if len(redirects) > 0 {
		p.requests.refuse(r, &wire.Failure{Code: wire.Code_CODE_STALE, Message: "an object has moved to another shard", Redirects: redirects})
	}
	return len(redirects) == 0
}

// keepPlacements copies each overwritten body's placement into its write, so that followers apply it without a read.
func (t *objectTable) keepPlacements(h *lockOwner, part *wire.Part) {
	_, objects, _ := h.SplitEntries(part)
	for i, write := range part.Writes {
		if write.Relocation == nil && !write.Delete {
			write.Placement = t.executor.keptBytes.Clone(objects[i].Data.body.Placement)
		}
	}
}

func hasRelocation(part *wire.Part) bool {
	return slices.ContainsFunc(part.Writes, func(write *wire.Write) bool { return write.Relocation != nil })
}

// encodeWholeObject returns the content of o's wire.WholeObject.
func encodeWholeObject(o *object) []byte {
	body := o.Data.body
	stored := &wire.StoredObject{Version: body.Version, Content: body.Content, Counters: o.Data.counters, Placement: new(wire.Placement)}
	wire.MustDecode(body.Placement, stored.Placement)
	return wire.Encode(stored)
}

// countsAsDeletion reports whether write, which deletes or clears counters, changes the version of absent items (S7).
// A relocation does if a body leaves, which its vote has read, or if the directory answers for the key again (P2).
// Otherwise the creations in groups would invalidate each other's reads of absent keys.
func (t *objectTable) countsAsDeletion(write *wire.Write, hadBody bool) bool {
	return write.Relocation == nil || hadBody || t.isDirectory(write.Key) && write.Relocation.Target == nil
}
