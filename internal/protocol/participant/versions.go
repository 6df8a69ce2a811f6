package participant

import (
	"cmp"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A refusal carries current copies up to maxRefusalBytes, and only the keys of the rest.
const maxRefusalBytes = 64 << 10

// getVersion returns the committed version of o's body or counter, which is loaded.
func (t *objectTable) getVersion(o *object, counter string) (version uint64, isAbsent bool) {
	switch index := findCounter(o.Data.counters, counter); {
	case counter == "" && !o.Data.body.isAbsent():
		return o.Data.body.Version, false
	case counter == "":
		return t.absence.GetVersion(o.KeyHash), true
	case counter == wire.WholeObject && !o.Data.body.isAbsent():
		return xxhash.Sum64(encodeWholeObject(o)), false
	case index >= 0:
		return o.Data.counters[index].Version, false
	}
	// An absent counter may be read on one shard and validated on another, whose log indexes are unrelated.
	const indexBits = 44
	return t.absence.GetVersion(o.KeyHash) ^ uint64(t.number)<<indexBits, true
}

// getLocation returns the wire.Item.Location of an object on this shard.
func (t *objectTable) getLocation(body Body) uint32 {
	if len(body.Placement) == 0 {
		return 0
	}
	return wire.EncodeLocation(t.number)
}

// buildItem returns the committed state of o's body or counter, and subscribes server to a body.
func (t *objectTable) buildItem(o *object, counter string, server uint32) *wire.Item {
	return t.fillItem(new(wire.Item), o, counter, server)
}

// fillItem is buildItem in the caller's memory.
func (t *objectTable) fillItem(item *wire.Item, o *object, counter string, server uint32) *wire.Item {
	if counter == "" {
		return t.fillBodyItem(item, o.Key, o.KeyHash, &o.Data.body, server)
	}
	*item = wire.Item{Key: o.Key, Counter: counter, ReadIndex: t.replica.GetAppliedIndex(), Location: t.getLocation(o.Data.body)}
	item.Version, item.Absent = t.getVersion(o, counter)
	switch {
	case item.Absent:
	case counter == wire.WholeObject:
		item.Content = encodeWholeObject(o)
	default:
		item.CounterValue = o.Data.counters[findCounter(o.Data.counters, counter)].Value
	}
	return item
}

func (t *objectTable) fillBodyItem(item *wire.Item, key string, keyHash uint64, body *Body, server uint32) *wire.Item {
	*item = wire.Item{Key: key, ReadIndex: t.replica.GetAppliedIndex(), Hot: t.isHot(key), Location: t.getLocation(*body)}
	if body.isAbsent() {
		item.Version, item.Absent = t.absence.GetVersion(keyHash), true
		t.executor.interest.Subscribe(server, keyHash, 0)
		return item
	}
	item.Version, item.Content, item.Clock = body.Version, body.Content, body.Clock
	t.executor.interest.Subscribe(server, keyHash, body.Version)
	return item
}

// isReadCurrent is the version check of one read. A read of an undecided vote's write passes for
// now: the request then depends on that vote, or waits for it and is validated again.
func (t *objectTable) isReadCurrent(o *object, read *wire.Read) bool {
	if read.SpeculativeBallot != 0 && read.SpeculativeBallot != t.ballotTag {
		return false
	}
	if version, isAbsent := t.getVersion(o, read.Counter); version == read.Version && isAbsent == read.Absent {
		return true
	}
	return o.FindWriterOf(read.Version) != nil && read.Counter == "" && !read.Absent
}

// validateReads returns a failure with the current copies if any read of part is stale.
func (ir *itemReader) validateReads(r *request, part *wire.Part) *wire.Failure {
	var failure *wire.Failure
	budget, sessionServer := maxRefusalBytes, r.from
	if r.prepare != nil {
		budget, sessionServer = max(maxRefusalBytes/countParticipants(r.prepare), 4<<10), r.prepare.SessionServer
	}
	for i, read := range part.Reads {
		o := r.lockOwner.Entries[i]
		if ir.objects.isElsewhere(o) || ir.objects.isReadCurrent(o, read) { // the caller redirects the former
			continue
		}
		if failure == nil {
			failure = &wire.Failure{Code: wire.Code_CODE_STALE, Message: "an object has changed since it was read"}
		}
		if read.Counter != "" {
			failure.Key, failure.Counter = strings.Clone(read.Key), strings.Clone(read.Counter)
			continue // counters are not cached
		}
		if r.prepare != nil && o.IsWrittenBy(r.lockOwner) {
			ir.objects.recordConflict(o.Key)
		}
		// A copy that is about to be overwritten would only doom the rerun.
		isAboutToChange := o.FindFirstWriter() != nil || r.prepare != nil && ir.requests.hasIntent(o.KeyHash)
		if budget -= o.Data.body.countBytes(); budget >= 0 && o.Data.isBodyKnown && (!isAboutToChange || ir.objects.isHot(o.Key)) {
			failure.Items = append(failure.Items, ir.objects.buildItem(o, "", sessionServer))
			if r.prepare != nil { // the copy replaces the rerun's read
				ir.executor.intents.RecordRead(o.KeyHash, ir.executor.Process.Now)
			}
		} else {
			failure.StaleKeys = append(failure.StaleKeys, o.Key)
		}
	}
	if failure == nil && !ir.publisher.scannedRanges.AreCurrent(part.Ranges) {
		failure = &wire.Failure{Code: wire.Code_CODE_STALE, Message: "a scanned range has changed"}
	}
	return cmp.Or(ir.indexes.checkEntryRanges(part.Ranges), failure)
}
