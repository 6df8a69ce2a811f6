package server

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/shard"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// The constants come from journal/single-client-latency.md.
const (
	maxSiblingWait = 300 * time.Microsecond
	// With more accepts than this in one sync the server is busy, and they are not decoded.
	maxTrackedAccepts  = 8
	recentAttemptCount = 16
)

// attemptTracker follows the votes that a lightly loaded server logs. It affects only timing.
//
// If the server has replicas of several shards of an attempt, their votes (siblings) arrive within a
// fraction of a sync, and the attempt needs them all. A sync therefore waits for the siblings of its
// first vote, which would otherwise wait for two syncs.
type attemptTracker struct {
	server           uint32
	recent           [recentAttemptCount]trackedAttempt
	nextIndex        int
	lastVoteSequence uint64 // of the last batch with a vote
	spinner          spinner

	// Since the last sync started:
	acceptCount int
	awaited     *trackedAttempt // that of the first vote, or nil
	deadline    time.Duration

	accept wire.Accept
	vote   wire.Vote
}

type trackedAttempt struct {
	nonce        uint64
	missingCount int // votes that this server is still to log
}

// recordBatch records a batch that has been appended while the log was durable up to syncedSequence.
func (t *attemptTracker) recordBatch(batch *wire.LogBatch, syncedSequence uint64, layout *wire.Layout, now time.Duration) {
	if t.acceptCount += len(batch.Accepts); t.acceptCount > maxTrackedAccepts {
		t.awaited, t.lastVoteSequence = nil, batch.Sequence
		return
	}
	for _, encoded := range batch.Accepts {
		if !t.decodeLastVote(encoded) {
			continue
		}
		attempt := t.findAttempt(t.vote.AttemptNonce)
		if attempt == nil {
			attempt = t.addAttempt(&t.vote, layout)
			t.spinner.recordAttempt(now, t.lastVoteSequence > syncedSequence)
		}
		attempt.missingCount--
		if t.lastVoteSequence = batch.Sequence; t.awaited == nil {
			t.awaited, t.deadline = attempt, now+maxSiblingWait
		}
	}
}

// decodeLastVote reports whether the last entry of an Accept is a vote, which is then in t.vote.
func (t *attemptTracker) decodeLastVote(encoded []byte) bool {
	t.accept = wire.Accept{Entries: t.accept.Entries[:0]}
	return t.accept.UnmarshalVTUnsafe(encoded) == nil && len(t.accept.Entries) > 0 &&
		shard.DecodeVoteEntry(t.accept.Entries[len(t.accept.Entries)-1], &t.vote)
}

func (t *attemptTracker) findAttempt(nonce uint64) *trackedAttempt {
	for index := range t.recent {
		if t.recent[index].nonce == nonce {
			return &t.recent[index]
		}
	}
	return nil
}

func (t *attemptTracker) addAttempt(vote *wire.Vote, layout *wire.Layout) *trackedAttempt {
	attempt := &t.recent[t.nextIndex]
	*attempt, t.nextIndex = trackedAttempt{nonce: vote.AttemptNonce}, (t.nextIndex+1)%len(t.recent)
	for _, participant := range vote.Participants {
		if int(participant) < len(layout.Shards) && slices.Contains(layout.Shards[participant].Servers, t.server) {
			attempt.missingCount++
		}
	}
	return attempt
}

// getSyncTime returns the earliest time for the next sync.
func (t *attemptTracker) getSyncTime() time.Duration {
	if t.awaited == nil || t.awaited.missingCount <= 0 {
		return 0
	}
	return t.deadline
}

func (t *attemptTracker) recordSyncStart() { t.acceptCount, t.awaited = 0, nil }
