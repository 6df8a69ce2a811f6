package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// A follower outside the primary quorum gets its entries late, and the other follower has dropped them by then.
func TestFailoverNeedsNoCheckpointForADeferredFollower(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := uint64(1); seed <= 20 && violation == nil; seed++ {
		s := newQuietSimulation(seed, nil, 2)
		s.config.limits.LogBytes, s.config.limits.TransferChunkBytes, s.config.limits.TransferBufferBytes = 256, 128, 1024
		result := s.runScript(func() {
			for index := range 300 {
				putObjects := func(tx *txn.Tx) (err error) {
					for keyIndex := range max(150-index, 1) { // the last commits are small, so they are deferred
						err = errors.Join(err, tx.Put(fmt.Sprint("truck/", index, "/", keyIndex), make([]byte, 128)))
					}
					return err
				}
				if err := s.runTransaction(s.servers, time.Second, putObjects); err != nil {
					s.failf("writing before the failover: %w", err)
				}
			}
			leader := s.waitForLeader(1)
			s.killProcess(leader, false, 10*time.Second)
			violation = s.runTransaction(s.listOtherServers(leader.server), 5*time.Second, s.putValue("value", 1))
		})
		if result.Err != nil {
			t.Fatalf("seed %d: %v", seed, result.Err)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
