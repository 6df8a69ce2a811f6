package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// Objects are deleted and created again, mostly under watched prefixes, while leaders and session servers fail (H11).
func TestWatchesOfToggledObjectsAcrossRepeatedFailovers(t *testing.T) {
	t.Parallel()
	scenario{
		faults: []string{"deposition", "pause", "partition", "slow_link", "link_reset", "crash", "clock"},
		configure: func(c *config) {
			configureSize(5, 1, 3)(c)
			c.watcherCount, c.transactionCount, c.limits.WatchBytes, c.maxFaultDuration = 8, 600, 1<<20, 300*time.Millisecond
			c.newWorkload = func(s *simulation) workload {
				return &mixedWorkload{simulation: s, Load: mixedload.New(mixedload.Config{
					Seed: s.random.Uint64(), ShardCount: s.config.shardCount, GetTime: s.getTime, Counters: s.counters,
					FocusesOnFeature: true, FocusesOnExistence: true, MovesObjects: s.random.drawBool(0.3),
				})}
			}
		},
		counters: []string{"sim_frames", "watch_reloads", "mixed_toggle"},
	}.run(t)
}

// Most session servers share no shard with a leader, so its pushes without changes take another path than those with (H5).
func TestRelayedTimesDoNotOvertakeChanges(t *testing.T) {
	t.Parallel()
	scenario{
		faults: []string{"slow_link", "pause", "link_reset"},
		configure: func(c *config) {
			configureSize(9, 1, 3)(c)
			c.watcherCount, c.transactionCount, c.limits.WatchBytes, c.maxFaultDuration = 8, 300, 1<<20, 300*time.Millisecond
			c.newWorkload = func(s *simulation) workload {
				return &mixedWorkload{simulation: s, Load: mixedload.New(mixedload.Config{
					Seed: s.random.Uint64(), ShardCount: s.config.shardCount, GetTime: s.getTime, Counters: s.counters, FocusesOnFeature: true,
				})}
			}
		},
		script: func(s *simulation) {
			for range 20 { // a retransmission delays one link for longer than a period
				s.noise.retransmission = 0.02
				s.runFor(s.config.faultPhase / 20)
			}
		},
		counters: []string{"sim_frames", "sim_relayed_watch_pushes"},
	}.run(t)
}

// measureSlowestCommitAfterKill kills the session server of boardCount boards, and commits on a shard that it does not lead.
func measureSlowestCommitAfterKill(t *testing.T, boardCount int) (slowest time.Duration) {
	const keysPerBoard = 113
	s := startBoardCluster(t, 5, 8)
	victim := s.listOtherServers(s.waitForLeader(0).server)[0]
	var boards []*board
	for index := range boardCount {
		keys := listNumberedKeys(fmt.Sprintf("depot/%d/truck/", index), keysPerBoard)
		boards = append(boards, s.startBoard(txn.WatchOptions{Keys: keys}, []*server{victim}))
	}
	s.runFor(time.Second)
	s.waitForBoards(boards, map[string]string{})
	survivors := s.listOtherServers(victim)
	for _, b := range boards {
		b.client.sessionServers = survivors
	}
	s.config.cpu.perKiB = 2 * time.Millisecond // so each board costs as much as about ten real ones
	s.killServer(victim, false, time.Hour)
	for end := s.now + 2*time.Second; s.now < end; {
		startedAt := s.now
		s.expectCommit(survivors, livenessTimeout, 0)
		slowest = max(slowest, s.now-startedAt)
	}
	s.waitForBoards(boards, map[string]string{})
	return slowest
}

func TestResubscriptionsOfManyWatchersDoNotDelayCommits(t *testing.T) {
	t.Parallel()
	const boardCount, maxAddedDelay = 200, 200 * time.Millisecond
	baseline, actual := measureSlowestCommitAfterKill(t, 1), measureSlowestCommitAfterKill(t, boardCount)
	if t.Logf("a commit took %v with %d boards, and %v with one", actual, boardCount, baseline); actual > baseline+maxAddedDelay {
		t.Errorf("expected at most %v more", maxAddedDelay)
	}
}

// The target is 2 s with 500,000 subscriptions. This has 8% of both, because opening them all takes 27 s of CPU.
// A watch of one key waits until its session server has sent the other watches' keys too.
func TestSmallWatchResumesInTimeBesideManySubscriptionsOfItsShard(t *testing.T) {
	t.Parallel()
	const shardCount, boardCount, maxDelay, key = 8, 4, 160 * time.Millisecond, "{depot}/watched"
	knownbug.ExpectFailure(t, checkAfterControl(t, func(hasManyKeys bool) error {
		s, keysPerBoard, expected := startBoardCluster(t, 5, shardCount), 100, map[string]string{}
		if hasManyKeys {
			keysPerBoard = 10_000
		}
		leader := s.waitForLeader(keyspace.FindShard(key, shardCount)).server
		survivors := s.listOtherServers(leader)
		var boards []*board
		for index := range boardCount {
			keys := listNumberedKeys(fmt.Sprintf("{depot}/%d/", index), keysPerBoard)
			boards = append(boards, s.startBoard(txn.WatchOptions{Keys: keys}, survivors[index:index+1]))
		}
		small := s.startBoard(txn.WatchOptions{Keys: []string{key}}, survivors[:1])
		s.runFor(time.Second)
		s.waitForBoards(append(boards, small), expected)
		s.killServer(leader, false, time.Hour)
		s.writeBoardValues(survivors, map[string]string{key: "edited"}, expected)
		committedAt := s.now
		s.waitForBoards([]*board{small}, expected)
		if delay := small.shownAt["edited"] - committedAt; delay > maxDelay {
			return fmt.Errorf("beside %d subscriptions, a change was visible after %v, expected at most %v", boardCount*keysPerBoard, delay, maxDelay)
		}
		return nil
	}))
}
