package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// feedScript commits keys without other load, by default on four servers with one shard. They have F=1, keep almost no
// applied entries, and write only the checkpoints that are requested.
type feedScript struct {
	*simulation
	committedKeys []string
}

func newRetention(maxAge time.Duration, maxBytes uint64) *wire.ChangeRetention {
	return &wire.ChangeRetention{MaxAgeMs: uint64(maxAge.Milliseconds()), MaxBytes: maxBytes}
}

func runFeedScript(t *testing.T, retention *wire.ChangeRetention, script func(*feedScript)) {
	runFeedScriptWithSize(t, 4, 1, retention, script)
}

func runFeedScriptWithSize(t *testing.T, serverCount, shardCount int, retention *wire.ChangeRetention, script func(*feedScript)) {
	runSeeds(t, max(*seedCount/50, 1), func(seed uint64, trace io.Writer) (result Result) {
		s := newSimulation(seed, trace)
		configureSize(serverCount, 1, shardCount)(&s.config)
		s.config.limits, s.config.feed.retention = node.DefaultLimits(64<<20), nil
		s.config.limits.LogBytes, s.config.limits.CheckpointInterval = 256, time.Hour
		s.config.networkLatency, s.config.clientLatency, s.config.diskLatency = time.Millisecond, time.Millisecond, time.Millisecond
		s.config.latencySpread = 1
		defer func() {
			if s.err != nil {
				_ = recover() // errRunFailed
			}
			s.stopTasks()
			result.Err = s.err
		}()
		s.startCluster()
		s.setRetention(retention)
		s.runFor(time.Second)
		script(&feedScript{simulation: s})
		return result
	})
}

// commitKey commits a log entry that exceeds Limits.LogBytes.
func (s *feedScript) commitKey(sessionServer *server) {
	s.commitNamedKey(sessionServer, fmt.Sprint("key/", len(s.committedKeys)))
}

func (s *feedScript) commitNamedKey(sessionServer *server, key string) {
	if err := s.runTransaction([]*server{sessionServer}, livenessTimeout, func(tx *txn.Tx) error { return tx.Put(key, make([]byte, 1<<10)) }); err != nil {
		s.failf("committing %s: %w", key, err)
	}
	s.committedKeys = append(s.committedKeys, key)
}

// expectCommittedKeys fails the run unless the feed after cursor has exactly committedKeys.
func (s *feedScript) expectCommittedKeys(cursor string) {
	if err := s.checkCommittedKeys(cursor); err != nil {
		s.failf("%w", err)
	}
}

func (s *feedScript) checkCommittedKeys(cursor string) error {
	page, err := s.readFeedPage(cursor)
	var keys []string
	for _, transaction := range page.GetTransactions() {
		keys = append(keys, transaction.Changes[0].Key)
	}
	if err != nil || !slices.Equal(keys, s.committedKeys) {
		return fmt.Errorf("the feed has the keys %v and the error %s, expected %v", keys, fmt.Sprint(err), s.committedKeys)
	}
	return nil
}

func (s *feedScript) getLatestCursor() string {
	page, err := s.readFeedPage(feedcursor.Latest)
	if err != nil {
		s.failf("reading the latest cursor: %w", err)
	}
	return page.GetCursor()
}

func (s *feedScript) waitForCounter(v *server, name string) {
	s.waitUntil("an increment of "+name, livenessTimeout, func() error {
		if v.processes[0].getStatus().Counters[name] == 0 {
			return fmt.Errorf("the counter is 0 on server %d", v.id)
		}
		return nil
	})
}

func (s *feedScript) findRoles() (leader *server, followers []*server) {
	leader = s.waitForLeader(0).server
	return leader, slices.DeleteFunc(s.listReplicaServers(0), func(v *server) bool { return v == leader })
}

// dropRepairRequests lets a server copy changes only for a transfer, and not once its replica lacks them.
func dropRepairRequests(sender *server, batch *wire.PeerBatch) {
	batch.FeedRequests = slices.DeleteFunc(batch.FeedRequests, func(request *wire.PeerFeedRequest) bool {
		return request.Copy != nil &&
			(len(sender.processes) == 0 || slices.ContainsFunc(sender.processes[0].getStatus().Replicas, (*wire.ReplicaStatus).GetLacksChanges))
	})
}

// Only the leader and one follower accept a commit. That follower then discards its log and crashes, and the leader's
// disk is lost before any replica has repaired its change log.
func TestChangeSurvivesOneLostDiskAfterItsAcceptorDiscardsItsLog(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]logDiscardCase{
		"install/applied":                {isApplied: true},
		"install/unapplied":              {},
		"install/unapplied_older_ballot": {leaderChangeCount: 1},
		"retirement/older_ballot":        {leaderChangeCount: 1, isRetired: true},
	} {
		t.Run(name, func(t *testing.T) {
			runFeedScript(t, newRetention(time.Hour, 1<<30), func(s *feedScript) {
				s.expectCommittedKeys(s.loseDiskAfterLogDiscard(c))
			})
		})
	}
}

func TestChangeSurvivesOneLostDiskAfterItsAcceptorMissesManyLeaders(t *testing.T) {
	t.Parallel()
	runFeedScript(t, newRetention(time.Hour, 1<<30), func(s *feedScript) {
		s.expectCommittedKeys(s.loseDiskAfterLogDiscard(logDiscardCase{leaderChangeCount: 33}))
	})
}

type logDiscardCase struct {
	isApplied, isRetired bool
	leaderChangeCount    int // while the acceptor is absent
}

// loseDiskAfterLogDiscard returns a cursor that precedes its commits.
func (s *feedScript) loseDiskAfterLogDiscard(c logDiscardCase) string {
	cursor := s.getLatestCursor()
	leader, followers := s.findRoles()
	acceptor, absent := followers[0], followers[1]
	s.editPeerBatch = dropRepairRequests
	s.separateServers([]*server{absent}, s.listOtherServers(absent))
	s.commitKey(leader)
	s.runFor(time.Second)
	if s.commitKey(leader); c.isApplied {
		s.runFor(time.Second) // replay would leave the last entry unapplied, so the acceptor keeps running
	} else {
		s.killServer(acceptor, false, time.Hour)
	}
	s.separateServers([]*server{acceptor}, s.listOtherServers(acceptor))
	s.connectServers(s.listOtherServers(acceptor)...)
	s.waitForCounter(absent, "checkpoints_installed")
	var degraded *process
	for range c.leaderChangeCount {
		if p := degraded; p != nil {
			p.handleInput(localSource, func() { p.node.SetDegraded(false) })
		}
		p := s.waitForLeader(0)
		p.handleInput(localSource, func() { p.node.SetDegraded(true) })
		s.runFor(3 * time.Second)
		if degraded = p; s.waitForLeader(0) == p {
			s.failf("the degraded server %d still leads", p.server.id)
		}
	}
	s.commitKey(leader)
	if c.isRetired {
		s.replaceReplica(0, acceptor)
	}
	s.runFor(3 * time.Second)

	if s.connectServers(s.servers...); !c.isApplied {
		s.startProcess(acceptor, acceptor.disk)
	}
	if c.isRetired {
		s.waitForCounter(acceptor, "replicas_retired")
		s.saveCheckpoint(acceptor)
	} else {
		s.waitForCounter(acceptor, "checkpoints_installed")
	}
	s.waitForConvergence()
	s.restartOnDisk(acceptor, acceptor.disk)
	s.waitForConvergence()
	s.restartOnDisk(leader, newDisk(s.layout))
	s.editPeerBatch = nil
	return cursor
}
