package participant

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/escrow"
)

func findCounter(counters []*wire.Counter, name string) int {
	return slices.IndexFunc(counters, func(c *wire.Counter) bool { return c.Name == name })
}

// checkAdds reports whether r's adds may be voted for. Otherwise r waits or is refused.
func (p *preparer) checkAdds(r *request) bool {
	part := r.prepare.Part
	if len(part.Adds) == 0 {
		return true
	}
	ownWrites := make(map[string]*wire.Write, len(part.Writes))
	for _, write := range part.Writes {
		ownWrites[write.Key] = write
	}
	for o, adds := range allAddGroups(r.lockOwner, part) {
		write := ownWrites[o.Key]
		if write.GetDelete() || o.Data.body.isAbsent() && (write == nil || len(write.RefEdits) > 0) {
			p.requests.refuseAfterRead(r, wire.NewObjectFailure(wire.Code_CODE_NOT_FOUND, o.Key,
				"cannot add to counter %q of %q, which does not exist", adds[0].Counter, o.Key))
			return false
		}
		counters := o.Data.counters
		if write.GetClearCounters() {
			counters = write.Relocation.GetCounters()
		}
		if !p.checkNewCounters(r, o, counters, adds) {
			return false
		}
		for _, add := range adds {
			if !p.checkAdd(r, o, counters, add) {
				return false
			}
		}
	}
	return true
}

func (p *preparer) checkAdd(r *request, o *object, counters []*wire.Counter, add *wire.Add) bool {
	var value int64
	if index := findCounter(counters, add.Counter); index >= 0 {
		value = counters[index].Value
	}
	if o.Adds.AreBoundsSatisfied(value) {
		return true
	}
	undecided := make([]*wire.Add, 0, 64)
	found, isBehindQueue := r.newConflict(), false
	for i := range o.Locks {
		switch c := &o.Locks[i]; {
		case c.Add == nil || c.Counter != add.Counter:
		case c.Owner.HasVoted():
			undecided = append(undecided, c.Add)
			found.AddBlocker(c.Owner)
		case c.Owner.Data.isNearBound && c.Owner.Sequence < r.lockOwner.Sequence: // overtaking it could starve it
			isBehindQueue = true
			found.AddBlocker(c.Owner)
		}
	}
	switch verdict := escrow.Check(value, undecided, add); {
	case verdict == escrow.Violated:
		minimum, maximum := escrow.GetBounds(add)
		failure := wire.NewFailure(wire.Code_CODE_BOUND, "adding %d to counter %q of %q, which is %d, leaves the range [%d, %d]",
			add.Delta, add.Counter, add.Key, value, minimum, maximum)
		failure.Key, failure.Counter = strings.Clone(add.Key), strings.Clone(add.Counter)
		p.requests.refuseAfterRead(r, failure)
		return false
	case verdict == escrow.Uncertain || isBehindQueue:
		r.lockOwner.Data.isNearBound = r.lockOwner.Data.isNearBound || verdict == escrow.Uncertain
		p.waitOrDie(r, &found)
		return false
	default:
		return true
	}
}

// checkNewCounters reports whether the counters that r and the undecided votes create on o stay within
// the limits of o and of each commit entry. Otherwise r waits or is refused.
func (p *preparer) checkNewCounters(r *request, o *object, counters []*wire.Counter, adds []*wire.Add) bool {
	isNew := func(add *wire.Add) bool { return findCounter(counters, add.Counter) < 0 }
	createsCounter, isOwnPartWide := slices.ContainsFunc(adds, isNew), isWide(r.prepare.Part)
	if !createsCounter && !isOwnPartWide {
		return true
	}
	found, mustWait := r.newConflict(), false
	ownNewCount, newNames := 0, map[string]bool{}
	for i := range o.Locks {
		switch lock := &o.Locks[i]; {
		case lock.Add == nil:
		case lock.Owner == r.lockOwner && isNew(lock.Add):
			ownNewCount++
			newNames[lock.Counter] = true
		case !lock.Owner.HasVoted():
		case createsCounter && isWide(lock.Owner.Data.vote.Part):
			found.AddBlocker(lock.Owner)
			mustWait = true
		case isNew(lock.Add):
			found.AddBlocker(lock.Owner)
			mustWait = mustWait || isOwnPartWide
			newNames[lock.Counter] = true
		}
	}
	switch {
	case len(counters)+ownNewCount > keyspace.MaxCountersPerKey:
		p.requests.refuseAfterRead(r, wire.NewObjectFailure(wire.Code_CODE_TOO_LARGE, o.Key,
			"%q would exceed the limit of %d counters", o.Key, keyspace.MaxCountersPerKey))
	case mustWait || len(counters)+len(newNames) > keyspace.MaxCountersPerKey:
		p.waitOrDie(r, &found)
	default:
		return true
	}
	return false
}

// appendCounterSets applies part to the counters at the end of the log, and appends the results for the entry that commits it.
func appendCounterSets(sets [][]byte, h *lockOwner, part *wire.Part, version uint64) [][]byte {
	_, writes, _ := h.SplitEntries(part)
	for i, write := range part.Writes {
		if write.ClearCounters {
			writes[i].Data.loggedCounters = write.Relocation.GetCounters()
		}
	}
	for o, adds := range allAddGroups(h, part) {
		for _, add := range adds {
			o.Data.loggedCounters = applyAdd(o.Data.loggedCounters, add, version)
		}
		sets = append(sets, wire.Encode(&wire.CounterSet{Key: o.Key, Counters: o.Data.loggedCounters}))
	}
	return sets
}

// applyAdd returns counters, which it does not change, with add applied.
//
// A counter's version is a sum of hashes of its adds' votes' versions. The last add's version would not
// determine the value, because a failover can reorder decisions that a reader has already seen.
func applyAdd(counters []*wire.Counter, add *wire.Add, version uint64) []*wire.Counter {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], version)
	updated := &wire.Counter{Name: add.Counter, Value: add.Delta, Version: xxhash.Sum64(encoded[:])}
	index := findCounter(counters, add.Counter)
	if index < 0 {
		return append(slices.Clip(counters), updated)
	}
	updated.Value += counters[index].Value
	updated.Version += counters[index].Version
	counters = slices.Clone(counters)
	counters[index] = updated
	return counters
}
