package script

import (
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// entryKinds is indexed by the first byte of a log entry, which is part of the disk format.
var entryKinds = []string{"empty", "configuration", "vote", "commit", "abort", "seal", "floor", "digest", "decided-vote", "catalog"}

type logPosition struct {
	shard uint32
	index uint64
}

type loggedEntry struct{ text, ballot string }

// formatEntry gives a vote's attempt, and a decision's vote index or, if it has no vote, its attempt.
func (t *attemptTable) formatEntry(data []byte) string {
	switch kind := entryKinds[data[0]]; kind {
	case "configuration":
		var configuration wire.Configuration
		wire.MustDecode(data[1:], &configuration)
		if len(configuration.Outgoing) > 0 {
			return fmt.Sprintf("joint(%s | %s)", formatVoters(configuration.Outgoing), formatVoters(configuration.Voters))
		}
		return fmt.Sprintf("voters(%s)", formatVoters(configuration.Voters))
	case "vote", "decided-vote":
		var vote wire.Vote
		wire.MustDecode(data[1:], &vote)
		return fmt.Sprintf("%s(T%d)", kind, t.numbersByNonce[vote.AttemptNonce])
	case "commit", "abort", "seal":
		var decision wire.Decision
		if wire.MustDecode(data[1:], &decision); decision.VoteIndex == 0 {
			return fmt.Sprintf("abort(T%d)", t.numbersByNonce[decision.AttemptNonce])
		}
		return fmt.Sprintf("%s(%d)", kind, decision.VoteIndex)
	default:
		return kind
	}
}

func formatVoters(voters []*wire.Voter) string {
	names := make([]string, len(voters))
	for index, voter := range voters {
		if names[index] = fmt.Sprintf("s%d?", voter.Server); voter.Incarnation != 0 {
			names[index] = formatIncarnation(voter.Incarnation)
		}
	}
	return strings.Join(names, " ")
}

// recordEntries repeats what an acceptor does with the entries of batch (S1).
func (s *server) recordEntries(batch *wire.LogBatch) {
	for _, encoded := range batch.Accepts {
		var accept wire.Accept
		wire.MustDecode(encoded, &accept)
		ballot := formatBallot(accept.Round, accept.Incarnation)
		if accept.EntryBallot != nil {
			ballot = formatBallot(accept.EntryBallot.Round, accept.EntryBallot.Incarnation)
		}
		for offset, data := range accept.Entries {
			position := logPosition{accept.Shard, accept.PreviousIndex + 1 + uint64(offset)}
			if s.log[position].ballot == ballot {
				continue
			}
			for dropped := position; s.log[dropped].text != ""; dropped.index++ {
				delete(s.log, dropped)
			}
			s.log[position] = loggedEntry{s.cluster.formatEntry(data), ballot}
		}
	}
}

func (s *server) listReplicas() []*wire.ReplicaStatus {
	if s.node == nil {
		return nil
	}
	return s.node.GetStatus().Replicas
}

// printLogs prints each replica's role, and its entries from firstIndex on.
func (c *cluster) printLogs(shard uint32, firstIndex uint64) {
	for _, s := range c.servers {
		for _, replica := range s.listReplicas() {
			if replica.Shard != shard {
				continue
			}
			text := formatFlag(replica.IsLeader, "leader") + formatFlag(!replica.IsVoter, "non-voter") + ":"
			for index := firstIndex; index <= replica.LastIndex; index++ {
				if entry, found := s.log[logPosition{shard, index}]; found { // otherwise it came in a checkpoint
					text += fmt.Sprintf(" %d:%s", index, entry.text)
				}
			}
			c.printf("s%d%s", s.id, text)
		}
	}
}

// checkInvariants requires that all replicas apply the same entries (S1), and that those give each attempt
// at most one vote per shard, and one outcome (S2).
func (c *cluster) checkInvariants() {
	for _, s := range c.servers {
		for _, replica := range s.listReplicas() {
			for index := uint64(1); index <= replica.AppliedIndex; index++ {
				position := logPosition{replica.Shard, index}
				if entry, found := s.log[position]; found && c.chosenEntries[position] == "" {
					c.chosenEntries[position] = entry.text
				} else if found && entry.text != c.chosenEntries[position] {
					c.requireNoError(fmt.Errorf("s%d has applied %s at %+v, where %s is chosen", s.id, entry.text, position, c.chosenEntries[position]))
				}
			}
		}
	}
	outcomes := map[string]string{} // by attempt
	for shard := range uint32(len(c.layout.Shards)) {
		attempts, hasEntry := map[string]string{}, map[string]bool{} // by vote index, and by attempt
		for index := uint64(1); c.chosenEntries[logPosition{shard, index}] != ""; index++ {
			kind, subject, _ := strings.Cut(strings.TrimSuffix(c.chosenEntries[logPosition{shard, index}], ")"), "(")
			if !strings.HasPrefix(subject, "T") {
				subject = attempts[subject]
			} else if attempts[fmt.Sprint(index)] = subject; hasEntry[subject] {
				c.requireNoError(fmt.Errorf("entry %d of shard %d is a second vote or abort of %s", index, shard, subject))
			}
			if hasEntry[subject] = true; kind != "commit" && kind != "abort" {
				continue
			}
			if outcomes[subject] != "" && outcomes[subject] != kind {
				c.requireNoError(fmt.Errorf("%s has both a commit and an abort", subject))
			}
			outcomes[subject] = kind
		}
	}
}
