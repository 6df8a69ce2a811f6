package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// The objects exceed the cache. For each that a validation names, the leader's store is busy for readTime, as it is for a large one.
func TestValidationThatLoadsForOverTwoSecondsSucceeds(t *testing.T) {
	t.Parallel()
	const prefix, readTime = "validated/", 4 * time.Millisecond
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isLarge bool) error {
		s, keys := startClusterWithCache(t, 64<<10), listNumberedKeys(prefix, 1500)
		for chunk := range slices.Chunk(keys, 250) {
			s.mustCommit(t, applyToKeys(chunk, func(tx *txn.Tx, key string) error { return tx.Put(key, make([]byte, 1000)) }))
		}
		if !isLarge {
			keys = keys[:250]
		}
		leader, isValidating := s.waitForLeader(0), false
		sessionServers := s.listOtherServers(leader.server)[:1]
		s.editPeerBatch = func(sender *server, batch *wire.PeerBatch) {
			if count := bytes.Count(batch.Messages, []byte(prefix)); isValidating && sender == sessionServers[0] && count > 0 {
				leader.storeStalledUntil = s.now + time.Duration(count)*readTime
			}
		}
		return s.runTransaction(sessionServers, 30*time.Second, func(tx *txn.Tx) (err error) {
			isValidating = false
			for chunk := range slices.Chunk(keys, 125) {
				if _, err := tx.GetMany(chunk...); err != nil {
					return err
				}
			}
			isValidating = true
			return nil
		})
	}))
}
