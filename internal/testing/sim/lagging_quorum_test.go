package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// A follower outside the primary quorum gets its entries late, and the other follower has dropped them by then.
func TestFailoverNeedsNoCheckpointForADeferredFollower(t *testing.T) {
	t.Parallel()
	if err := commitAfterDeferralAndFailover(t, 256); err != nil {
		t.Error(err)
	}
}

// It also shows that the short log, and not the blocked link, fails the test above.
func TestFailoverCatchesUpADeferredFollowerFromTheLog(t *testing.T) {
	t.Parallel()
	if err := commitAfterDeferralAndFailover(t, node.DefaultLimits(64<<20).LogBytes); err != nil {
		t.Error(err)
	}
}

// commitAfterDeferralAndFailover returns the first error of that commit in 10 seeds.
func commitAfterDeferralAndFailover(t *testing.T, logBytes int) (violation error) {
	for seed := uint64(1); seed <= 10 && violation == nil; seed++ {
		s := newQuietSimulation(seed, nil, 2)
		s.config.limits.LogBytes, s.config.limits.TransferChunkBytes, s.config.limits.TransferBufferBytes = logBytes, 128, 1024
		result := s.runScript(func() {
			for index := range 60 {
				putObjects := func(tx *txn.Tx) (err error) {
					for keyIndex := range 60 {
						err = errors.Join(err, tx.Put(fmt.Sprint("truck/", index, "/", keyIndex), make([]byte, 128)))
					}
					return err
				}
				if err := s.runTransaction(s.servers, time.Second, putObjects); err != nil {
					s.failf("writing before the failover: %w", err)
				}
			}
			// The blocked link stands for the longest deferral, whose timing would otherwise depend on the seed.
			leader := s.waitForLeader(1)
			s.blockLink(leader.server.id, s.layout.Shards[1].Servers[2], 10*time.Second, false)
			for end := s.now + 140*time.Millisecond; s.now < end; {
				s.expectCommit([]*server{leader.server}, time.Second, 1)
			}
			s.killProcess(leader, false, 10*time.Second)
			violation = s.runTransaction(s.listOtherServers(leader.server), 5*time.Second, s.putValue("value", 1))
		})
		if result.Err != nil {
			t.Fatalf("seed %d: %v", seed, result.Err)
		}
	}
	return violation
}
