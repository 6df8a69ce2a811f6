package script

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// attemptTable tells which attempt a message is about. Attempt Tn has the secret n.
type attemptTable struct {
	numbersByID    map[uint64]uint64 // of runs and decision requests
	timesByNumber  map[uint64]uint64
	numbersByNonce map[uint64]uint64 // a redacted nonce has the number 0
}

func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(value.String(), prefix)), "_", "-")
}

// formatBallot names the owner by its server, with a prime for each restart.
func formatBallot(round, incarnation uint64) string {
	if incarnation == 0 {
		return fmt.Sprint(round)
	}
	return fmt.Sprintf("%d.%s", round, formatIncarnation(incarnation))
}

func formatIncarnation(incarnation uint64) string {
	return fmt.Sprint("s", incarnation/incarnationsPerServer, strings.Repeat("'", int(incarnation%incarnationsPerServer-1)))
}

func formatFlag(isSet bool, name string) string {
	if isSet {
		return " " + name
	}
	return ""
}

func formatFailure(failure *wire.Failure) string {
	return "refused " + formatEnum(failure.Code, "CODE_")
}

func formatResponse(response *wire.Response) string {
	switch {
	case response.Failure != nil:
		return formatFailure(response.Failure)
	case len(response.Items) > 0 && response.Items[0].Absent:
		return "absent"
	case len(response.Items) > 0:
		var content wire.Content
		wire.MustDecode(response.Items[0].Content, &content)
		return "written by " + string(content.Value)
	case response.Committed || response.Clock != nil:
		return "committed"
	}
	return "not committed"
}

// splitBatch returns the elections and the frequent messages of batch. Those without a text are never printed.
func (c *cluster) splitBatch(batch *wire.PeerBatch) (messages []*message) {
	for rest := batch.Messages; len(rest) > 0; {
		_, _, next, err := wire.CutMessage(rest)
		c.requireNoError(err)
		encoded := rest[:len(rest)-len(next)]
		decoded := new(wire.Messages)
		c.requireNoError(wire.Decode(encoded, decoded))
		m := c.describeMessage(decoded)
		m.part, rest = &wire.PeerBatch{Messages: encoded}, next
		messages = append(messages, m)
	}
	for _, election := range batch.Elections {
		m := describeElection(election)
		m.part = &wire.PeerBatch{Elections: []*wire.Election{election}}
		messages = append(messages, m)
	}
	return messages
}

func describeElection(e *wire.Election) *message {
	m := &message{kind: formatEnum(e.Kind, "ELECTION_KIND_"), shard: e.Shard, text: "ballot=" + formatBallot(e.Ballot.GetRound(), e.Ballot.GetIncarnation())}
	switch e.Kind {
	case wire.ElectionKind_ELECTION_KIND_PREPARE:
		m.kind = "phase-1a" // "prepare" is that of a commit
		fallthrough
	case wire.ElectionKind_ELECTION_KIND_PRE_VOTE:
		m.text += fmt.Sprintf(" last=%d/%s", e.LastIndex, formatBallot(e.LastBallot.GetRound(), e.LastBallot.GetIncarnation()))
	case wire.ElectionKind_ELECTION_KIND_PRE_VOTE_REPLY, wire.ElectionKind_ELECTION_KIND_PROMISE:
		m.text += cmp.Or(formatFlag(e.Granted, "granted"), " refused") + formatFlag(e.HasBetterLog, "has-better-log") + formatFlag(e.EmptyLog, "empty-log")
	default:
	}
	return m
}

func (c *cluster) describeMessage(decoded *wire.Messages) *message {
	switch {
	case len(decoded.Accepts) > 0:
		a := decoded.Accepts[0]
		m := &message{kind: "accept", shard: a.Shard, text: "ballot=" + formatBallot(a.Round, a.Incarnation)}
		for offset, data := range a.Entries {
			m.text += fmt.Sprintf(" %d:%s", a.PreviousIndex+1+uint64(offset), c.formatEntry(data))
		}
		if m.text += fmt.Sprint(" chosen=", a.ChosenIndex); len(a.Entries) == 0 {
			m.kind = "empty-accept"
		}
		return m
	case len(decoded.Accepteds) > 0:
		a := decoded.Accepteds[0]
		return &message{kind: "accepted", shard: a.Shard, text: fmt.Sprint("ballot=", formatBallot(a.Round, a.Incarnation), " index=", a.Index, formatFlag(a.Rejected, "rejected"))}
	case len(decoded.Prepares) > 0:
		p := decoded.Prepares[0]
		c.numbersByID[p.Run] = c.numbersByNonce[p.AttemptNonce]
		return &message{kind: "prepare", shard: p.Part.Shard, text: fmt.Sprintf("T%d participants=%v", c.numbersByNonce[p.AttemptNonce], p.Participants)}
	case len(decoded.VoteReplies) > 0:
		v := decoded.VoteReplies[0]
		result := fmt.Sprint("index=", v.Index, formatFlag(v.Committed, "committed"))
		if v.Failure != nil {
			result = formatFailure(v.Failure)
		}
		return &message{kind: "vote", shard: v.Shard, text: fmt.Sprintf("T%d %s", c.numbersByID[v.Run], result)}
	case len(decoded.DecisionRequests) > 0:
		q := decoded.DecisionRequests[0]
		c.numbersByID[q.Id] = c.numbersByNonce[q.AttemptNonce]
		return &message{kind: formatEnum(q.Kind, "DECISION_REQUEST_KIND_"), shard: q.Shard, text: fmt.Sprint("T", c.numbersByNonce[q.AttemptNonce])}
	case len(decoded.Answers) > 0:
		a := decoded.Answers[0]
		m := &message{kind: "answer", shard: a.Shard, text: fmt.Sprintf("T%d %s", c.numbersByID[a.Id], formatEnum(a.State, "ATTEMPT_STATE_"))}
		if a.State == wire.AttemptState_ATTEMPT_STATE_DECIDE_LOGGED {
			m.kind = "decide-answer"
		}
		return m
	}
	return &message{kind: "other"}
}
