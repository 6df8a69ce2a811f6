package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// electBlockedFollower returns a leader that waits for a base from its store, which stalls for stallDuration. It is
// elected because the only other live replica lacks the delta.
func electBlockedFollower(t *testing.T, stallDuration time.Duration) (s *simulation, blocked *process) {
	s, follower := startWithUncachedObject(t, "object")
	leader := s.waitForLeader(0).server
	lagging, blocked := s.listOtherServers(leader, follower)[0], follower.processes[0]
	s.blockLink(leader.id, lagging.id, time.Hour, false)
	blocked.storeStalledUntil = s.now + stallDuration
	if err := s.runTransaction([]*server{leader}, livenessTimeout, appendToValues("1", "object")); err != nil {
		t.Fatal(err)
	}
	s.expectCounter(t, "delta_votes", 1)
	s.killServer(leader, false, time.Hour)
	electionCount := blocked.getStatus().Counters["elections"]
	s.waitUntil("the election of the blocked replica", livenessTimeout, func() error {
		if count := blocked.getStatus().Counters["elections"]; count == electionCount {
			return fmt.Errorf("%v has still won %d elections", blocked, count)
		}
		return nil
	})
	if replica := blocked.getStatus().Replicas[0]; s.now >= blocked.storeStalledUntil || replica.AppliedIndex+1 >= replica.LastIndex {
		t.Fatalf("the leader has applied %d of %d entries, expected it to be blocked", replica.AppliedIndex, replica.LastIndex)
	}
	return s, blocked
}

func (s *simulation) expectServiceWithTheDelta(t *testing.T) {
	t.Helper()
	s.mustCommit(t, func(tx *txn.Tx) error {
		if object, err := tx.Get("object"); err != nil || string(object.Value) != initialText+"1" {
			return errors.Join(err, fmt.Errorf("the object has the value %q, expected that of the delta", object.Value))
		}
		return tx.Put("object", []byte("2"))
	})
}

func TestBlockedLeaderWithAStalledStoreHandsOver(t *testing.T) {
	t.Parallel()
	s, blocked := electBlockedFollower(t, time.Hour)
	blocked.handleInput(0, func() { blocked.node.SetReadDelay(time.Minute) })
	s.expectServiceWithTheDelta(t)
}

func TestBlockedLeaderServesOnceItsBaseArrives(t *testing.T) {
	t.Parallel()
	s, blocked := electBlockedFollower(t, 8*time.Second)
	if s.waitForLeader(0); s.now < blocked.storeStalledUntil {
		t.Fatalf("the shard serves at %v, before its leader's base has arrived", s.now)
	}
	s.expectServiceWithTheDelta(t)
}

// The new leader's first entry needs the follower, which takes no entry before its repair.
func TestLeaderThatDoesNotServeYetRepairsABlockedFollower(t *testing.T) {
	t.Parallel()
	s, follower := startWithUncachedObject(t, "object")
	leader := s.waitForLeader(0)
	s.editPeerBatch = func(_ *server, batch *wire.PeerBatch) { batch.DamageReport = nil }
	follower.damageBody("object")
	s.mustCommit(t, appendToValues("1", "object"))
	getLastIndex := func(p *process) uint64 { return p.getStatus().Replicas[0].LastIndex }
	for writeCount := 0; getLastIndex(follower.processes[0])+1 >= getLastIndex(leader); writeCount++ {
		if err := s.runTransaction(nil, livenessTimeout, s.putValue(strings.Repeat(fmt.Sprint(writeCount%10), 900<<10), 0)); err != nil || writeCount > 200 {
			t.Fatalf("the follower still accepts entries after %d writes: %v", writeCount, err)
		}
		s.runFor(300 * time.Millisecond)
	}
	s.killServer(leader.server, false, time.Hour)
	s.editPeerBatch = nil
	s.expectServiceWithTheDelta(t)
}
