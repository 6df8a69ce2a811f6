package participant

import (
	"math"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/versions"
	"github.com/dalmoor-freight/qgraph/internal/protocol/waits"
)

// changePublisher shows commits to readers, caches, views, scans, waits and watches.
type changePublisher struct {
	term
	objects *objectTable

	trackers       readset.Table
	scannedRanges  *versions.Ranges // nil until the first scan
	waitedPrefixes waits.PrefixLengths
	startEpoch     uint64 // the executor has recorded the shard's changes since then (V4)
	// inheritedCommitTime is the highest time of the commits that earlier leaders have decided.
	inheritedCommitTime committime.Time
}

// makeCommitVisible shows v's writes to readers at once, before the decision is chosen: the outcome is
// a fact, and a new leader that lacks it still has the locks.
func (p *changePublisher) makeCommitVisible(v *vote, clock vclock.Clock) {
	_, writes, adds := v.lockOwner.SplitEntries(v.Part)
	version := v.lockOwner.Version
	p.trackers.RecordCommit(v.Part)
	for i, write := range v.Part.Writes {
		o, hash := writes[i], writes[i].KeyHash
		hadBody := !o.Data.body.isAbsent()
		o.Data.body, o.Data.isBodyKnown = p.buildBody(write, version, clock), true
		if write.Delete || write.ClearCounters {
			o.Data.counters, o.Data.areCountersKnown = write.Relocation.GetCounters(), true
			if p.objects.countsAsDeletion(write, hadBody) {
				p.objects.absence.RecordDeletion(hash, v.index)
			}
		}
		p.scannedRanges.RecordChange(write.Key, hadBody && !write.Delete)
		p.recordChangeEpoch(o)
		p.invalidatePrefixes(write.Key)
		if write.Relocation.GetVersion() != 0 && !write.Delete {
			p.executor.Process.Counters.ObjectsMoved++
		}
		if write.Relocation != nil {
			p.executor.interest.Invalidate(hash, math.MaxUint64) // the copies may be current, but lose their subscriptions
			continue
		}
		p.executor.interest.Invalidate(hash, version)
		if v.sessionServer != 0 && len(v.Part.Writes) <= keyspace.MaxSubscribedWrites {
			p.executor.interest.Subscribe(v.sessionServer, hash, version)
		}
	}
	for i, add := range v.Part.Adds {
		adds[i].Data.counters = applyAdd(adds[i].Data.counters, add, version)
		p.recordChangeEpoch(adds[i])
		p.invalidatePrefixes(add.Key)
	}
	for i, write := range v.Part.Writes {
		if write.Delete || write.ClearCounters { // v has the only lock, and a load may have overtaken its entry
			writes[i].Data.loggedCounters = writes[i].Data.counters
		}
	}
}
