package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// observeBatches calls observe with each batch between servers.
func (s *simulation) observeBatches(observe func(*wire.PeerBatch)) {
	s.triggers = []*trigger{{step: protocolStep{matches: func(batch *wire.PeerBatch) bool {
		observe(batch)
		return false
	}}}}
}

// Neither the session server nor the group's leader is slow, but the leader of some of the directories is.
func TestWatchOfAGroupOpensBesideASlowDirectory(t *testing.T) {
	t.Parallel()
	const group, shardCount, maxOpeningTime = "depot", 32, 250 * time.Millisecond
	s := startBoardCluster(t, 9, shardCount)
	keys, expected := listNumberedKeys("truck/", 113), map[string]string{}
	groupShard := keyspace.FindShard(group, shardCount)
	leader := s.waitForLeader(groupShard).server
	err := s.runTransaction([]*server{leader}, livenessTimeout, applyToKeys(keys, func(tx *txn.Tx, key string) error {
		expected[key] = "first"
		return errors.Join(tx.Put(key, []byte("first")), tx.SetGroup(key, group))
	}))
	if err != nil {
		t.Fatal(err)
	}
	others := s.listOtherServers(leader)
	for _, slow := range others[1:3] {
		s.blockLink(others[0].id, slow.id, time.Second, true)
	}
	s.observeBatches(func(batch *wire.PeerBatch) {
		for _, subscription := range batch.WatchSubscriptions {
			if subscription.AsksLocations && subscription.Shard != groupShard {
				s.failf("a subscription went to shard %d, expected only %d", subscription.Shard, groupShard)
			}
		}
	})
	startedAt := s.now
	b := s.startBoard(txn.WatchOptions{Keys: keys}, others[:1])
	if s.waitForBoards([]*board{b}, expected); b.shownAt["first"]-startedAt > maxOpeningTime {
		t.Errorf("the first frame took %v, expected at most %v", b.shownAt["first"]-startedAt, maxOpeningTime)
	}
}

// One key changes while the session server hears of nothing. The new leader has applied that as a follower, or has only
// a checkpoint with it.
func TestNewLeaderAnswersForTheKeysThatMayHaveChanged(t *testing.T) {
	t.Parallel()
	const shardCount = 8
	for name, c := range map[string]struct {
		keyCount, answerCount int
		restartsReplicas      bool
	}{"small": {300, 1, false}, "large": {3000, 1, false}, "checkpoint": {300, 300, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startBoardCluster(t, 9, shardCount)
			keys, expected := listNumberedKeys("{depot}/", c.keyCount), map[string]string{}
			shard := keyspace.FindShard(keys[0], shardCount)
			leader, replicas := s.waitForLeader(shard).server, s.listReplicaServers(int(shard))
			sessionServer := s.listOtherServers(replicas...)[0]
			s.writeBoardValues(nil, map[string]string{keys[0]: "first", keys[1]: "first"}, expected)
			boards := []*board{s.startBoard(txn.WatchOptions{Keys: keys}, []*server{sessionServer})}
			s.waitForBoards(boards, expected)
			s.runFor(200 * time.Millisecond)
			for _, other := range s.listOtherServers(sessionServer) {
				s.blockLink(other.id, sessionServer.id, 1600*time.Millisecond, false)
			}
			s.writeBoardValues([]*server{leader}, map[string]string{keys[0]: "edited"}, expected)
			s.runFor(500 * time.Millisecond) // until every follower has applied it
			answeredKeys, resumedCount := map[string]bool{}, 0
			s.observeBatches(func(batch *wire.PeerBatch) {
				for _, subscription := range batch.WatchSubscriptions {
					resumedCount += len(subscription.ResumedKeys)
				}
				for _, push := range batch.WatchPushes {
					for _, answer := range push.Changes {
						answeredKeys[strings.Clone(answer.Item.Key)] = true
					}
				}
			})
			for _, follower := range replicas {
				if c.restartsReplicas && follower != leader {
					s.saveCheckpoint(follower)
					s.killServer(follower, false, time.Millisecond)
					s.runFor(50 * time.Millisecond)
				}
			}
			s.killServer(leader, false, time.Hour)
			if s.waitForBoards(boards, expected); len(answeredKeys) != c.answerCount || resumedCount < c.keyCount {
				t.Errorf("new leaders have answered for %d of %d resumed keys, expected %d of %d", len(answeredKeys), resumedCount, c.answerCount, c.keyCount)
			}
		})
	}
}

// An opening needs a sample, a subscription, a load and then a resolved time. Only the last has to wait for a timer.
func TestSubscriptionIsAnsweredWithoutWaitingForATick(t *testing.T) {
	t.Parallel()
	const boardCount, maxMeanDelay = 20, 15 * time.Millisecond
	s := startBoardCluster(t, 5, 8)
	var totalDelay time.Duration
	for index := range boardCount {
		var answeredAt time.Duration
		s.observeBatches(func(batch *wire.PeerBatch) {
			for _, push := range batch.WatchPushes {
				if len(push.Changes) > 0 {
					answeredAt = s.now
				}
			}
		})
		startedAt := s.now
		b := s.startBoard(txn.WatchOptions{Keys: listNumberedKeys(fmt.Sprint("truck/", index, "/"), 20)}, s.servers[index%len(s.servers):][:1])
		s.runFor(203 * time.Millisecond)
		s.waitForBoards([]*board{b}, map[string]string{})
		totalDelay += answeredAt - startedAt
	}
	if totalDelay/boardCount > maxMeanDelay {
		t.Errorf("the last answer left after a mean of %v, expected at most %v", totalDelay/boardCount, maxMeanDelay)
	}
}
