package participant

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// DecodeVoteEntry reports whether a log entry is a vote, and then decodes it into vote, whose list of
// participants it reuses.
func DecodeVoteEntry(entry []byte, vote *wire.Vote) bool {
	if entry[0] != voteEntry && entry[0] != decidedVoteEntry {
		return false
	}
	*vote = wire.Vote{Participants: vote.Participants[:0]}
	return vote.UnmarshalVTUnsafe(entry[1:]) == nil
}
