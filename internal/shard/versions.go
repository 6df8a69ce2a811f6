package shard

import (
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	deletionBucketCount = 512
	maxTrackedChanges   = 1 << 15
	// A refusal carries current copies up to this size, and only the keys of the rest.
	maxRefusalBytes = 64 << 10
)

// changeTracker lets a leader validate what has no version of its own: an absent item and a
// scanned range (S7). It starts afresh with each leader, which invalidates all such reads.
type changeTracker struct {
	// deletions has the vote index of the last deletion among the keys that hash to each bucket.
	deletions *[deletionBucketCount]uint64
	// changes is a ring of the tagged keys written since the first scan.
	changes     []string
	changeCount uint64
	hasScanned  bool

	recentWrites
}

func getDeletionBucket(hash uint64) uint64 { return (hash >> 40) % deletionBucketCount }

func (l *leader) recordDeletion(hash, index uint64) {
	if l.deletions == nil {
		l.deletions = new([deletionBucketCount]uint64)
	}
	l.deletions[getDeletionBucket(hash)] = index
}

// getAbsentVersion returns a chosen index that no earlier absence of key had as its version.
func (l *leader) getAbsentVersion(key string) uint64 {
	if l.deletions != nil {
		if index := l.deletions[getDeletionBucket(keyspace.HashKey(key))]; index != 0 {
			return index
		}
	}
	return l.firstIndex
}

func (l *leader) recordChange(key string) {
	if !l.hasScanned {
		return
	}
	if _, isTagged := keyspace.FindTag(key); !isTagged {
		return
	}
	if key = strings.Clone(key); len(l.changes) < maxTrackedChanges {
		l.changes = append(l.changes, key)
	} else {
		l.changes[l.changeCount%maxTrackedChanges] = key
	}
	l.changeCount++
}

func (l *leader) isRangeCurrent(scanned *wire.RangeRead) bool {
	if scanned.LeaderIndex != l.firstIndex || scanned.ChangeCount > l.changeCount || l.changeCount-scanned.ChangeCount > maxTrackedChanges {
		return false
	}
	for number := scanned.ChangeCount; number < l.changeCount; number++ {
		if containsKey(scanned.Start, scanned.End, l.changes[number%maxTrackedChanges]) {
			return false
		}
	}
	return true
}

// getVersion returns the committed version of o's body or counter, which is loaded.
func (l *leader) getVersion(o *object, counter string) (version uint64, isAbsent bool) {
	if counter == "" && !o.body.isAbsent() {
		return o.body.Version, false
	}
	if counter != "" {
		if index := findCounter(o.counters, counter); index >= 0 {
			return o.counters[index].Version, false
		}
	}
	return l.getAbsentVersion(o.key), true
}

// buildItem returns the committed state of o's body or counter, and subscribes server to a body.
func (l *leader) buildItem(o *object, counter string, server uint32) *wire.Item {
	if counter == "" {
		return l.fillBodyItem(new(wire.Item), o.key, o.body, server)
	}
	item := &wire.Item{Key: o.key, Counter: counter, ReadIndex: l.replica.GetAppliedIndex()}
	if item.Version, item.Absent = l.getVersion(o, counter); !item.Absent {
		item.CounterValue = o.counters[findCounter(o.counters, counter)].Value
	}
	return item
}

func (l *leader) fillBodyItem(item *wire.Item, key string, body Body, server uint32) *wire.Item {
	*item = wire.Item{Key: key, ReadIndex: l.replica.GetAppliedIndex(), Hot: l.isHot(key)}
	if body.isAbsent() {
		item.Version, item.Absent = l.getAbsentVersion(key), true
		l.lane.interest.Subscribe(server, keyspace.HashKey(key), 0)
		return item
	}
	item.Version, item.Content, item.Clock = body.Version, body.Content, body.Clock
	l.lane.interest.Subscribe(server, keyspace.HashKey(key), body.Version)
	return item
}

// isReadCurrent is the version check of one read. A read of an undecided vote's write passes for
// now: the request then depends on that vote, or waits for it and is validated again.
func (l *leader) isReadCurrent(o *object, read *wire.Read) bool {
	if read.SpeculativeBallot != 0 && read.SpeculativeBallot != l.ballotTag {
		return false
	}
	if version, isAbsent := l.getVersion(o, read.Counter); version == read.Version && isAbsent == read.Absent {
		return true
	}
	return o.findWriterAt(read.Version) != nil && read.Counter == "" && !read.Absent
}

// validateReads returns a failure with the current copies if any read of part is stale.
func (l *leader) validateReads(r *request, part *wire.Part) *wire.Failure {
	var failure *wire.Failure
	budget, home := maxRefusalBytes, r.from
	if r.prepare != nil {
		budget, home = max(maxRefusalBytes/len(r.prepare.Participants), 4<<10), r.prepare.HomeServer
	}
	for i, read := range part.Reads {
		o := r.holder.objects[i]
		if l.isReadCurrent(o, read) {
			continue
		}
		if failure == nil {
			failure = &wire.Failure{Code: wire.Code_CODE_STALE, Message: "an object has changed since it was read"}
		}
		if read.Counter != "" {
			continue // counters are not cached
		}
		if r.prepare != nil && o.isWrittenBy(r.holder) {
			l.recordConflict(o.key)
		}
		// A copy that is about to be overwritten would only doom the rerun.
		if budget -= o.body.countBytes(); budget >= 0 && (o.findWriter() == nil || l.isHot(o.key)) {
			failure.Items = append(failure.Items, l.buildItem(o, "", home))
		} else {
			failure.StaleKeys = append(failure.StaleKeys, o.key)
		}
	}
	if failure == nil && slices.ContainsFunc(part.Ranges, func(scanned *wire.RangeRead) bool { return !l.isRangeCurrent(scanned) }) {
		failure = &wire.Failure{Code: wire.Code_CODE_STALE, Message: "a scanned range has changed"}
	}
	return failure
}
