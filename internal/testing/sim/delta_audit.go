package sim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/delta"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant"
)

// deltaAudit has the bodies that result from a prefix of a shard's log. It checks S17 without a replica's cache.
type deltaAudit struct {
	bodies    map[string]participant.Body
	undecided map[uint64]*wire.Vote
}

// expandDeltaEntries replaces each delta entry of a whole log by the vote entry that it stands for.
func expandDeltaEntries(log []loggedEntry) error {
	if !slices.ContainsFunc(log, func(entry loggedEntry) bool { return entry.data[0] == deltaEntry }) {
		return nil
	}
	a := deltaAudit{map[string]participant.Body{}, map[uint64]*wire.Vote{}}
	for offset := range log {
		entry, index := &log[offset], uint64(offset+1)
		if entry.data[0] == deltaEntry {
			expanded, err := a.expandEntry(entry.data[1:])
			if err != nil {
				return fmt.Errorf("the delta entry at index %d: %w", index, err)
			}
			entry.data = expanded
		}
		a.applyEntry(index, entry.data)
	}
	return nil
}

func (a *deltaAudit) expandEntry(compressed []byte) ([]byte, error) {
	var expander delta.Expander
	if err := expander.Parse(compressed); err != nil {
		return nil, err
	}
	for i, base := range expander.Parts {
		body := a.bodies[string(base.Key)]
		if body.Version != base.Version {
			return nil, fmt.Errorf("the base of %q has version %d, expected that of the stored body, %d", base.Key, base.Version, body.Version)
		}
		expander.Parts[i].Content = body.Content
	}
	return expander.AppendMessage(nil)
}

func (a *deltaAudit) applyEntry(index uint64, data []byte) {
	vote, decision := &wire.Vote{}, &wire.Decision{}
	switch {
	case participant.DecodeVoteEntry(data, vote):
		if a.undecided[index] = vote; vote.Decided {
			a.commitVote(index)
		}
	case data[0] == commitEntry:
		wire.MustDecode(data[1:], decision)
		a.commitVote(decision.VoteIndex)
	}
}

func (a *deltaAudit) commitVote(index uint64) {
	vote := a.undecided[index]
	for _, write := range vote.GetPart().GetWrites() {
		if write.Delete {
			delete(a.bodies, write.Key)
			continue
		}
		a.bodies[write.Key] = participant.Body{Version: cmp.Or(write.Relocation.GetVersion(), committime.ToVersion(vote.Time, index)), Content: write.Content}
	}
	delete(a.undecided, index)
}

// checkBasesMatched follows sumCounters. A repair would otherwise hide that a replica has had a wrong base.
func (s *simulation) checkBasesMatched() {
	if count, expected := s.counters["delta_base_mismatches"], s.counters["sim_outdated_bases"]; count != expected {
		s.failf("%d bases had another version than their deltas, expected %d", count, expected)
	}
}
