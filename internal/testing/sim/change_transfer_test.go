package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// commitKeys commits 1 KiB per key, at a rate that expiry can follow.
func (s *feedScript) commitKeys(sessionServer *server, count int) {
	for range count {
		s.commitKey(sessionServer)
		s.runFor(50 * time.Millisecond)
	}
}

func getGauge(v *server, name string) uint64 { return v.processes[0].getStatus().Gauges[name] }

// deleteChanges restarts v without the change log that its checkpoint covers, as an earlier release left a new replica.
func (s *feedScript) deleteChanges(v *server) {
	s.saveCheckpoint(v)
	s.killServer(v, false, time.Hour)
	if err := v.disk.store.Write(&storage.Batch{DeletedRanges: []storage.KeyRange{changeKeys}}); err != nil {
		s.failf("deleting the change log of server %d: %w", v.id, err)
	}
	s.startProcess(v, v.disk)
}

// The change log is at its size limit, so the rebuilt server's copies must expire in the order of their times.
func TestRebuiltServerExpiresNoRecentCursor(t *testing.T) {
	t.Parallel()
	const maxKibibytes = 64
	runFeedScript(t, newRetention(72*time.Hour, maxKibibytes<<10), func(s *feedScript) {
		leader, followers := s.findRoles()
		s.commitKeys(leader, maxKibibytes*5/4)
		cursor := s.getLatestCursor()
		s.committedKeys = nil
		s.commitKeys(leader, 1)
		s.rejoinOnDisk(followers[0], newDisk(s.layout))
		s.commitKeys(leader, maxKibibytes*3/4)
		s.moveLeadership(followers[0], []*server{leader, followers[1]})
		s.expectCommittedKeys(cursor)
		if logBytes := getGauge(followers[0], "change_log_bytes"); logBytes > maxKibibytes<<10*3/2 {
			s.failf("the rebuilt server's change log has %d bytes, with a limit of %d KiB", logBytes, maxKibibytes)
		}
	})
}

func TestServersAgreeOnTheExpiryTime(t *testing.T) {
	t.Parallel()
	runFeedScript(t, newRetention(time.Hour, 8<<10), func(s *feedScript) {
		leader, _ := s.findRoles()
		s.commitKeys(leader, 20)
		s.runFor(5 * time.Second)
		for p := range s.allProcesses {
			if expiryTime := p.node.GetChangeExpiryTime(); expiryTime == 0 || expiryTime != s.expiry.expiryTime {
				s.failf("%v has the expiry time %d, and another server %d", p, expiryTime, s.expiry.expiryTime)
			}
		}
	})
}

// The commit of the retention is a change that only a backup reads.
func TestExpiredSystemChangeExpiresNoCursorOfAnApplication(t *testing.T) {
	t.Parallel()
	retention := newRetention(time.Second, 1<<30)
	runFeedScript(t, retention, func(s *feedScript) {
		leader, followers := s.findRoles()
		s.commitKey(leader)
		cursor := s.getLatestCursor()
		s.committedKeys = nil
		s.setRetention(retention)
		s.runFor(3 * time.Second)
		s.saveCheckpoint(leader)
		s.rejoinOnDisk(followers[0], newDisk(s.layout))
		s.moveLeadership(followers[0], []*server{leader, followers[1]})
		if logBytes := getGauge(leader, "change_log_bytes"); logBytes > 0 {
			s.failf("the change log has %d bytes after its maximum age", logBytes)
		}
		s.expectCommittedKeys(cursor)
		s.startFeedTask(func(c changefeed.Client, t *task) {
			if _, err := c.ReadPage(t, &wire.ReadFeedRequest{After: cursor, IsComplete: true}); !errors.Is(err, txn.ErrCursorExpired) {
				s.failf("got the error %s for a complete read, expected an expired cursor", fmt.Sprint(err))
			}
		})
		s.waitForFeedTasks("a complete read")
	})
}

func TestIndexEntriesDoNotFillTheChangeLog(t *testing.T) {
	t.Parallel()
	runFeedScriptWithSize(t, 3, 4, newRetention(time.Hour, 1<<30), func(s *feedScript) {
		const objectCount = 2000
		err := s.runTransaction(nil, livenessTimeout, func(tx *txn.Tx) (err error) {
			for number := range objectCount {
				err = errors.Join(err, tx.Put(fmt.Sprint("shipment/", number), fmt.Appendf(nil, `{"weight":%d}`, number)))
			}
			return err
		})
		if err != nil {
			s.failf("committing the objects: %w", err)
		}
		s.runFor(time.Second)
		previousBytes := getGauge(s.servers[0], "change_log_bytes")
		definition := &wire.IndexDefinition{Name: "weight", Prefix: "shipment/", Fields: []string{"weight"}}
		(&indexAdministration{simulation: s.simulation, pageSize: 100}).runToCompletion("the build", &wire.IndexRequest{Create: definition})
		s.runFor(time.Second)
		if addedBytes := getGauge(s.servers[0], "change_log_bytes") - previousBytes; addedBytes > objectCount {
			s.failf("the build of %d entries added %d bytes to the change log", objectCount, addedBytes)
		}
	})
}

func TestReturningReplicaCopiesOnlyTheChangesThatItMissed(t *testing.T) {
	t.Parallel()
	runFeedScript(t, newRetention(time.Hour, 1<<30), func(s *feedScript) {
		cursor := s.getLatestCursor()
		leader, followers := s.findRoles()
		s.commitKeys(leader, 50)
		s.saveCheckpoint(followers[0])
		s.killServer(followers[0], false, time.Hour)
		s.commitKeys(leader, 10)
		s.runFor(time.Second)
		s.startProcess(followers[0], followers[0].disk)
		s.waitForCounter(followers[0], "checkpoints_installed")
		if copiedBytes := followers[0].processes[0].getStatus().Counters["copied_change_bytes"]; copiedBytes < 10<<10 || copiedBytes > 20<<10 {
			s.failf("the replica copied %d bytes of changes, after it missed 10 KiB of 60", copiedBytes)
		}
		s.moveLeadership(followers[0], []*server{leader, followers[1]})
		s.expectCommittedKeys(cursor)
	})
}

func TestGapsOfAllReplicasAreFilledFromAFormerReplica(t *testing.T) {
	t.Parallel()
	runFeedScript(t, newRetention(time.Hour, 1<<30), func(s *feedScript) {
		cursor := s.getLatestCursor()
		leader, followers := s.findRoles()
		s.commitKeys(leader, 10)
		s.runFor(time.Second)
		former := followers[0]
		s.replaceReplica(0, former)
		s.waitForConvergence()
		s.separateServers([]*server{former}, s.listOtherServers(former))
		s.editPeerBatch = dropRepairRequests
		for _, v := range s.listReplicaServers(0) {
			s.deleteChanges(v)
			s.runFor(3 * time.Second)
		}
		s.editPeerBatch = nil
		if page, err := s.readFeedPage(cursor); !errors.Is(err, txn.ErrUnavailable) {
			s.failf("got the page %v and the error %s while the only copy is unreachable, expected ErrUnavailable", page, fmt.Sprint(err))
		}
		s.connectServers(s.servers...)
		s.waitForConvergence()
		s.expectCommittedKeys(cursor)
	})
}

// That is outside the fault bound, or follows an upgrade. The server that is down is no replica, so it must not stop the shard.
func TestChangesThatNoReplicaHasBlockNoRestart(t *testing.T) {
	t.Parallel()
	runFeedScript(t, newRetention(time.Hour, 1<<30), func(s *feedScript) {
		cursor := s.getLatestCursor()
		leader, followers := s.findRoles()
		s.commitKeys(leader, 10)
		s.runFor(time.Second)
		former := followers[0]
		s.replaceReplica(0, former)
		s.waitForConvergence()
		s.saveCheckpoint(former)
		s.killServer(former, false, time.Hour)
		s.editPeerBatch = dropRepairRequests
		replicas := s.listReplicaServers(0)
		for _, v := range replicas {
			s.deleteChanges(v)
			s.runFor(3 * time.Second)
		}
		s.editPeerBatch = nil
		s.killServer(replicas[0], true, time.Hour)
		s.commitKeys(replicas[1], 10)
		for _, v := range replicas[1:] {
			s.saveCheckpoint(v)
			s.killServer(v, true, time.Hour)
		}
		for _, v := range replicas {
			s.startProcess(v, v.disk)
		}
		s.commitKey(replicas[1])
		s.startProcess(former, former.disk)
		s.waitForConvergence()
		s.expectCommittedKeys(cursor)
	})
}

// That is outside the fault bound. The cursor must fail, and the two new replicas must not wait for each other.
func TestChangesThatNoServerHasBlockNoTransfer(t *testing.T) {
	t.Parallel()
	runFeedScriptWithSize(t, 5, 1, newRetention(time.Hour, 1<<30), func(s *feedScript) {
		s.expiry.isStopped = true
		cursor := s.getLatestCursor()
		leader, _ := s.findRoles()
		s.commitKeys(leader, 10)
		s.runFor(time.Second)
		s.editPeerBatch = dropRepairRequests
		replicas := s.listReplicaServers(0)
		for _, v := range replicas {
			s.deleteChanges(v)
			s.runFor(3 * time.Second)
		}
		s.changeLayout(func(layout *wire.Layout) {
			layout.Shards[0].Servers = []uint32{leader.id}
			for _, v := range s.servers {
				if !slices.Contains(replicas, v) {
					layout.Shards[0].Servers = append(layout.Shards[0].Servers, v.id)
				}
			}
		})
		s.waitForConvergence()
		if _, err := s.readFeedPage(cursor); !errors.Is(err, txn.ErrCursorExpired) {
			s.failf("got the error %s for a cursor before the lost changes, expected an expired cursor", fmt.Sprint(err))
		}
	})
}

// The controller replaces a server whose transfers make no progress, and no item is sent before the changes have arrived.
func TestCopiedChangesCountAsProgressOfATransfer(t *testing.T) {
	t.Parallel()
	runFeedScript(t, newRetention(time.Hour, 1<<30), func(s *feedScript) {
		leader, followers := s.findRoles()
		s.commitKeys(leader, 20)
		s.editPeerBatch = func(_ *server, batch *wire.PeerBatch) { // the first change never arrives
			batch.FeedRequests = slices.DeleteFunc(batch.FeedRequests, func(request *wire.PeerFeedRequest) bool { return request.Copy.GetEnd().GetCount() == 1 })
			for _, request := range batch.FeedRequests {
				if request.Copy != nil && request.Copy.Start.GetCount() == 0 {
					request.Copy.Start = &wire.ChangePosition{Count: 1}
				}
			}
		}
		s.restartOnDisk(followers[0], newDisk(s.layout))
		s.waitUntil("the progress of the transfer", livenessTimeout, func() error {
			if transferredBytes := leader.processes[0].getStatus().Replicas[0].TransferredBytes; transferredBytes < 15<<10 {
				return fmt.Errorf("the leader reports %d transferred bytes, expected most of the 20 KiB of changes", transferredBytes)
			}
			return nil
		})
		if count := followers[0].processes[0].getStatus().Counters["checkpoints_installed"]; count != 0 {
			s.failf("the replica has installed %d checkpoints, expected it to wait for the first change", count)
		}
	})
}
