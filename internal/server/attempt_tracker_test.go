package server

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/paxos"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// newVoteBatch returns a batch with one vote of an attempt on shards 0 to 2.
func newVoteBatch(sequence, nonce uint64) *wire.LogBatch {
	vote := paxos.EncodeEntry(paxos.FirstCommandKind, &wire.Vote{AttemptNonce: nonce, Participants: []uint32{0, 1, 2}})
	return &wire.LogBatch{Sequence: sequence, Accepts: [][]byte{wire.Encode(&wire.Accept{Entries: [][]byte{vote}})}}
}

func TestSyncWaitsOnlyForSiblingsThatTheServerReplicates(t *testing.T) {
	layout := &wire.Layout{Shards: []*wire.ReplicaSet{{Servers: []uint32{1, 2}}, {Servers: []uint32{1}}, {Servers: []uint32{3}}}}
	const now, deadline = time.Second, time.Second + maxSiblingWait
	for name, test := range map[string]struct {
		server   uint32
		nonces   []uint64
		expected time.Duration
	}{
		"no sibling":             {2, []uint64{7}, 0},
		"sibling missing":        {1, []uint64{7}, deadline},
		"other attempt":          {1, []uint64{7, 8, 8}, deadline},
		"sibling arrived":        {1, []uint64{7, 8, 7}, 0},
		"too many other accepts": {1, []uint64{7, 8, 9, 10, 11, 12, 13, 14, 15}, 0},
	} {
		tracker := attemptTracker{server: test.server}
		for index, nonce := range test.nonces {
			tracker.recordBatch(newVoteBatch(uint64(index+1), nonce), 0, layout, now+time.Duration(index))
		}
		if syncTime := tracker.getSyncTime(); syncTime != test.expected {
			t.Errorf("%s: the sync time is %v, expected %v", name, syncTime, test.expected)
		}
	}
}

// measureSpinFraction returns the fraction of attempts after which the loop would spin.
func measureSpinFraction(drawGap func() time.Duration) float64 {
	const attemptCount, syncLatency = 10000, 300 * time.Microsecond
	var s spinner
	spinCount, now := 0, time.Second
	for range attemptCount {
		gap := drawGap()
		now += gap
		if s.recordAttempt(now, gap < syncLatency); s.getSpinEnd() > now {
			spinCount++
		}
	}
	return float64(spinCount) / attemptCount
}

func TestLoopSpinsForSequentialAttemptsOnly(t *testing.T) {
	if fraction := measureSpinFraction(func() time.Duration { return time.Millisecond }); fraction < 0.99 {
		t.Errorf("spun for %.2f of sequential attempts, expected all", fraction)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for rate := 10.0; rate < 1e5; rate *= 1.5 {
		fraction := measureSpinFraction(func() time.Duration { return time.Duration(random.ExpFloat64() / rate * float64(time.Second)) })
		if fraction > 0.02 {
			t.Errorf("spun for %.2f of independent attempts at %.0f per second, expected almost none", fraction, rate)
		}
	}
}
