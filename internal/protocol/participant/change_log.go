package participant

import (
	"bytes"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var originMissing = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "the attempt began before its server knew which changes are retained"}

// logChange adds a commit that is being applied to the change log (H7). Its vote tells whether it is retained, so all
// replicas agree whatever retention they know of.
func (s *Shard) logChange(v *wire.Vote, commitTime committime.Time, version uint64) {
	part := v.Part
	switch {
	case len(part.Origin) == 0:
		s.changes.SkipCommit(commitTime)
	case wire.PeekExcludingRetention(part.Origin) != 0:
		s.changes.ExcludeCommit(commitTime, part.Origin)
	case bytes.Equal(part.Origin, wire.IndexOnlyOrigin), len(part.Writes) == 1 && part.Writes[0].Key == keyspace.ConsumerTableKey:
	case len(part.Writes)+len(part.Adds) > 0:
		s.changes.Append(&wire.LoggedChange{
			CommitTime: commitTime, Index: s.replica.GetAppliedIndex(), AttemptTime: v.AttemptTime, AttemptNonce: v.AttemptNonce,
			Version: version, Writes: selectLoggedWrites(part.Writes), Adds: part.Adds, Origin: part.Origin,
		})
	}
}

// addPreviousValues takes a Prepare that has its locks and its rewritten items.
func addPreviousValues(r *request) {
	for i, write := range r.prepare.Part.Writes {
		if write.Previous != nil && write.Relocation == nil {
			_, objects, _ := r.lockOwner.SplitEntries(r.prepare.Part)
			replaced := getReplacedBody(objects[i])
			write.Previous = &wire.PreviousBody{Exists: replaced.Exists, Key: write.Key, Content: bytes.Clone(replaced.Content)}
		}
	}
}

// selectLoggedWrites omits what no reader of the feed gets, so that it does not count towards the size limit: index entries,
// forwarding records, and the content of an object that only moves.
func selectLoggedWrites(writes []*wire.Write) []*wire.Write {
	if !slices.ContainsFunc(writes, func(write *wire.Write) bool { return write.Relocation != nil || index.IsEntryKey(write.Key) }) {
		return writes
	}
	selected := make([]*wire.Write, 0, len(writes))
	for _, write := range writes {
		switch {
		case index.IsEntryKey(write.Key), write.Relocation != nil && write.Delete:
		case write.Relocation.GetVersion() != 0:
			selected = append(selected, &wire.Write{Key: write.Key, Placement: write.Placement, Relocation: &wire.Relocation{Version: write.Relocation.Version}})
		default:
			selected = append(selected, write)
		}
	}
	return selected
}

// ResolveChanges implements feed.Leaders.
func (h *Host) ResolveChanges(shard uint32, proposed committime.Time, done func(resolved committime.Time, failure *wire.Failure)) {
	l := h.findLeader(shard)
	if l == nil {
		done(0, notLeader)
		return
	}
	h.CloseTime(shard, proposed, false, func(closed committime.Time) {
		if closed == 0 || h.findLeader(shard) != l {
			done(0, notLeader)
		} else {
			done(l.log.resolveChanges(closed))
		}
	})
}

// resolveChanges fails while a vote from before the retention is undecided. Its commit would expire every new cursor.
func (vl *voteLog) resolveChanges(closed committime.Time) (committime.Time, *wire.Failure) {
	vl.logRetention()
	if !vl.hasChosenRetention() {
		return 0, wire.NewFailure(wire.Code_CODE_RETRY, "shard %d does not retain changes yet", vl.number)
	}
	for v := range vl.allOpenVotes {
		if len(v.Part.Origin) == 0 {
			return 0, originMissing
		}
	}
	resolved := vl.findResolvedTime(closed)
	if resolved < vl.closedTime {
		vl.replica.Expedite() // a decision may have been waiting for the next entry since the last call
	}
	vl.closedTime = closed
	return resolved, nil
}
