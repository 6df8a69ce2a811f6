package participant

import (
	"bytes"
	"cmp"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/watch"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// IsServing implements watch.Leaders.
func (h *Host) IsServing(shard uint32) bool { return h.findLeader(shard) != nil }

// VisitLockedKeys implements watch.Leaders. Of several votes that write a key, the first has the lowest time.
func (h *Host) VisitLockedKeys(shard uint32, visit func(key string, time uint64, isAdd bool)) {
	l := h.findLeader(shard)
	for v := range l.log.allOpenVotes {
		if v.areLocksReleased {
			continue
		}
		earliestTime := committime.ToMicroseconds(v.Time)
		for _, write := range v.Part.Writes {
			if l.objects.locks.Find(write.Key).FindFirstWriter() == v.lockOwner {
				visit(write.Key, earliestTime, false)
			}
		}
		for _, add := range v.Part.Adds {
			visit(add.Key, earliestTime, true)
		}
	}
}

// publishCommit tells watchers of v's writes and adds.
func (p *changePublisher) publishCommit(v *vote, clock []byte, commitTime committime.Time) {
	p.recordChangeTimes(v, commitTime)
	if !p.host.Watches.IsWatched(p.number) {
		return
	}
	changeTime := committime.ToMicroseconds(commitTime)
	changes := make([]*wire.WatchChange, len(v.Part.Writes))
	for i, write := range v.Part.Writes { // v may be reused before they are published
		change := p.objects.buildWatchChange(write.Key, p.buildBody(write, v.lockOwner.Version, clock))
		change.Time = changeTime
		if change.NextShard != nil {
			change.Item.Version = write.Relocation.GetVersion()
		} else if write.Delete {
			change.Item.Version = v.lockOwner.Version
		}
		if change.ReplacesCounters = write.Delete || write.ClearCounters; write.Relocation != nil { // it may stay on this shard
			change.Counters = write.Relocation.CloneVT().Counters
		}
		change.Item.ReadIndex, changes[i] = v.index, change
	}
	if p.host.Watches.AreCountersWatched(p.number) {
		for _, add := range v.Part.Adds {
			item := &wire.Item{Key: add.Key, Counter: add.Counter, CounterValue: add.Delta}
			changes = append(changes, &wire.WatchChange{Item: item, Time: changeTime})
		}
	}
	p.executor.RunExclusively(func() {
		for _, change := range changes {
			p.host.Watches.PublishChange(p.number, change)
		}
	})
}

// buildWatchChange describes the stored body of key as a read would (P2), so a move is never a deletion (P5).
func (t *objectTable) buildWatchChange(key string, body Body) *wire.WatchChange {
	if shard, isElsewhere := t.findOtherShard(key, body); isElsewhere {
		return &wire.WatchChange{Item: &wire.Item{Key: key}, NextShard: new(shard)}
	}
	return &wire.WatchChange{Item: &wire.Item{
		Key: key, Version: body.Version, Absent: body.isAbsent(), Content: body.Content, Clock: body.Clock,
		Location: t.getLocation(body),
	}}
}

func (p *changePublisher) recordChangeTimes(v *vote, commitTime committime.Time) {
	if p.executor.changeTimes == nil {
		return
	}
	_, writes, adds := v.lockOwner.SplitEntries(v.Part)
	for _, objects := range [...][]*object{writes, adds} {
		for _, o := range objects {
			p.executor.changeTimes.RecordChange(o.KeyHash, committime.ToMicroseconds(commitTime))
		}
	}
}

// findChangeTime returns an upper bound, in microseconds, of the commit times of the visible changes of key.
func (p *changePublisher) findChangeTime(key string) uint64 {
	if p.executor.changeTimes == nil {
		p.executor.changeTimes = watch.NewChangeTimes(committime.ToMicroseconds(p.host.process.CommitClock.GetHighestTime()))
	}
	return max(committime.ToMicroseconds(p.inheritedCommitTime), p.executor.changeTimes.FindTime(keyspace.HashKey(key)))
}

// GetInheritedTime implements watch.Leaders.
func (h *Host) GetInheritedTime(shard uint32) uint64 {
	return committime.ToMicroseconds(h.findLeader(shard).publisher.inheritedCommitTime)
}

// MayHaveChanged implements watch.Leaders. A vote keeps its objects in the lock table until its decision is applied.
func (h *Host) MayHaveChanged(shard uint32, key string, since uint64) bool {
	l := h.findLeader(shard)
	changeTime := max(committime.ToMicroseconds(l.restoredCommitTime), l.executor.appliedChangeTimes.FindTime(keyspace.HashKey(key)))
	return changeTime >= since || l.objects.locks.Find(key) != nil
}

// ReadWatchedKey implements watch.Leaders.
func (h *Host) ReadWatchedKey(shard uint32, key string, detail watch.Detail, loaded func(error)) (*wire.WatchChange, bool) {
	l := h.findLeader(shard)
	mayBeElsewhere := keyspace.IsMovable(key) && (l.objects.hasPlacedObjects || !l.isDirectory(key))
	if o := l.objects.locks.Find(key); (detail != watch.VersionOnly || mayBeElsewhere) && o != nil && hasUndecidedDeparture(o) {
		return nil, false
	}
	reader := l.objects.locks.NewOwner(0, 0)
	l.objects.locks.Open(reader, key)
	if l.objects.loadWatchedObject(reader, detail, loaded) {
		return nil, true
	}
	defer l.objects.locks.Close(reader)
	return l.publisher.buildWatchAnswer(key, reader.Entries[0], detail), false
}

// loadWatchedObject reports whether it has started storage reads for reader's only object. It then calls loaded,
// and closes reader afterwards, so that the cache cannot evict the body while the counters are read.
func (t *objectTable) loadWatchedObject(reader *lockOwner, detail watch.Detail, loaded func(error)) (isLoading bool) {
	o, pendingCount := reader.Entries[0], 0
	var firstErr error
	load := func(family storage.ColumnFamily) {
		if value, isCached := t.partition.Get(family, o.Key); isCached || family == storage.Counters && !t.mayHaveCounters {
			o.Data.setLoaded(family, value)
			return
		}
		pendingCount++
		t.partition.Load(family, o.Key, func(value []byte, err error) {
			if firstErr = cmp.Or(firstErr, err); err == nil && t.isCurrent() {
				o.Data.setLoaded(family, value)
			}
			if pendingCount--; pendingCount == 0 && t.isCurrent() {
				loaded(firstErr)
				t.locks.Close(reader)
			}
		})
	}
	if !o.Data.isBodyKnown {
		load(storage.Bodies)
	}
	if detail == watch.PageWithCounters && !o.Data.areCountersKnown {
		load(storage.Counters)
	}
	return pendingCount > 0
}

func (p *changePublisher) buildWatchAnswer(key string, o *object, detail watch.Detail) *wire.WatchChange {
	answer := p.objects.buildWatchChange(key, o.Data.body)
	if detail == watch.VersionOnly {
		answer.Item = &wire.Item{Key: key, Version: answer.Item.Version, Absent: answer.Item.Absent}
		return answer
	}
	item := answer.Item
	item.Content, item.Clock = bytes.Clone(item.Content), bytes.Clone(item.Clock) // storage overwrites its items in place
	item.ReadIndex = p.replica.GetAppliedIndex()
	if detail == watch.MovedBody {
		answer.LatestTime = committime.ToMicroseconds(p.host.process.CommitClock.GetHighestTime())
		return answer
	}
	answer.Page, answer.LatestTime = &wire.WatchPage{}, p.findChangeTime(key)
	if detail == watch.PageWithCounters {
		answer.Page.HasCounters, answer.ReplacesCounters, answer.Counters = true, true, o.Data.counters
	}
	return answer
}

// hasUndecidedDeparture reports whether a vote may change the shard that answers for o.
func hasUndecidedDeparture(o *object) bool {
	for i := range o.Locks {
		if lock := &o.Locks[i]; lock.Owner.HasVoted() && (lock.Write.GetDelete() || lock.Write.GetRelocation() != nil) {
			return true
		}
	}
	return false
}
