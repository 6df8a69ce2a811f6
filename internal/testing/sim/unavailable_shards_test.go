package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// A power cut also empties one disk. A full change log takes 80 s to copy, so no request for a copy is answered before
// the commit's deadline. The control retains no changes.
func TestShardCommitsBeforeAnEmptiedServerHasCopiedItsChanges(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkAfterControl(t, func(retainsChanges bool) error {
		s := startClusterWithCache(t, 1<<20)
		if retainsChanges {
			s.changeLayout(func(layout *wire.Layout) { layout.ChangeRetention = newLongRetention() })
		}
		s.runFor(2 * time.Second)
		s.commitBacklog(t, slices.Repeat([]int{0}, 20), 400)
		s.runFor(time.Second)
		s.editPeerBatch = func(_ *server, batch *wire.PeerBatch) {
			batch.FeedRequests = slices.DeleteFunc(batch.FeedRequests, func(request *wire.PeerFeedRequest) bool { return request.Copy != nil })
		}
		for _, v := range s.servers {
			s.killServer(v, true, time.Second)
		}
		s.restartOnDisk(s.servers[0], newDisk(s.layout))
		s.runFor(20 * time.Second)
		violation := s.runTransaction(nil, hotTimeout, s.putValue("during the copy", 0))
		s.editPeerBatch = nil
		s.runFor(10 * time.Second)
		s.mustCommit(t, s.putValue("after the copy", 0))
		return violation
	}))
}

// Shard 0 has a commit of a new client, which depends on nothing. The control stops only one server of shard 1.
func TestFeedDeliversACommitWhileAnUnrelatedShardIsDown(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkAfterControl(t, func(losesMajority bool) (violation error) {
		s := startClusterWithSeparateShards(t).simulation
		s.setRetention(newLongRetention())
		s.runFor(time.Second)
		cursor, healthy := (&feedScript{simulation: s}).getLatestCursor(), s.listReplicaServers(0)
		if s.killServer(s.servers[3], false, time.Hour); losesMajority {
			s.killServer(s.servers[4], false, time.Hour)
		}
		s.runFor(5 * time.Second)
		s.expectCommit(healthy, time.Second, 0)
		s.runTask(func(c *client, running *task) {
			c.sessionServers, running.deadline = healthy, s.now+hotTimeout
			page, err := changefeed.Client{Runtime: c}.ReadPage(running, &wire.ReadFeedRequest{After: cursor})
			if count := len(page.GetTransactions()); count != 1 {
				violation = fmt.Errorf("the feed has %d transactions and the error %s, expected 1", count, fmt.Sprint(err))
			}
		})
		return violation
	}))
}

// That is beyond the fault bound. In the control, the last write shares nothing with the damaged value, so it is no delta.
func TestShardServesIntactObjectsIfEveryReplicaHasLostTheBaseOfADelta(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isDelta bool) error {
		s := startClusterWithCache(t, 1<<20)
		s.mustCommit(t, appendToValues("", "damaged", "intact"))
		s.runFor(time.Second)
		value, deltaCount := strings.Repeat("x", len(initialText)), uint64(0)
		if isDelta {
			value, deltaCount = initialText+"x", 1
		}
		for _, v := range s.servers {
			v.processes[0].storeStalledUntil = s.now + time.Hour // no checkpoint has the write
		}
		s.mustCommit(t, func(tx *txn.Tx) error {
			_, err := tx.Get("damaged")
			return errors.Join(err, tx.Put("damaged", []byte(value)))
		})
		s.expectCounter(t, "delta_votes", deltaCount)
		for _, v := range s.servers {
			s.killServer(v, false, time.Second)
			v.damageBody("damaged")
		}
		s.runFor(20 * time.Second)
		return s.runTransaction(nil, hotTimeout, func(tx *txn.Tx) error { _, err := tx.Get("intact"); return err })
	}))
}

// Four healthy servers hold no replica of shard 0. In the control, F of its replicas are slow.
func TestShardWithMoreThanFSlowReplicasRegainsItsLatency(t *testing.T) {
	t.Parallel()
	const serverCount, commitCount, extraLatency, maxLatency = 9, 20, 50 * time.Millisecond, 20 * time.Millisecond
	knownbug.ExpectFailure(t, checkAfterControl(t, func(exceedsF bool) error {
		c := startControlledCluster(serverCount, serverCount, 10*time.Second)
		defer c.stopTasks()
		c.runLong(2 * time.Second)
		slowServers := c.listReplicaServers(0)[:c.config.faultTolerance+1]
		if !exceedsF {
			slowServers = slowServers[1:]
		}
		for _, slow := range slowServers {
			for _, other := range c.listOtherServers(slow) {
				c.getLink(slow.id, other.id).extraLatency = extraLatency
			}
		}
		c.runLong(time.Minute)
		startTime := c.now
		for range commitCount {
			c.expectCommit(c.listOtherServers(slowServers...), time.Second, 0)
		}
		if latency := (c.now - startTime) / commitCount; latency > maxLatency {
			return fmt.Errorf("with %d slow replicas a commit takes %v, expected at most %v", len(slowServers), latency, maxLatency)
		}
		return nil
	}))
}
