package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The history checker finds a second outcome, a false "not committed" and a rerun of an attempt
// that committed.
func TestReplyLostOrClientOrSessionServerDiesAtEachStep(t *testing.T) {
	t.Parallel()
	faults := []func(*simulation, *connection){
		func(s *simulation, c *connection) { c.loseResponses(s.drawFaultDuration()) },
		func(s *simulation, c *connection) { s.killClient(c.client) },
		func(s *simulation, c *connection) {
			s.killProcess(c.process, s.random.drawBool(0.5), 200*time.Millisecond)
		},
	}
	for _, step := range commitSteps {
		t.Run(step.name, scenario{
			configure: configureSize(7, 1, 3),
			counters:  []string{"sim_step_" + step.name, "resolves"},
			script: func(s *simulation) {
				for _, fault := range faults {
					s.injectAtStep(step, func(_, _ *process) {
						for _, c := range s.listCommittingConnections() {
							fault(s, c)
						}
					})
					s.runFor(300 * time.Millisecond)
				}
			},
		}.run)
	}
}

func TestCoordinatorKilledOrPausedAtEachStep(t *testing.T) {
	t.Parallel()
	for _, step := range commitSteps {
		if step.name != "prepare" && step.name != "vote" && step.name != "decide" {
			continue // the coordinator is no party to the message
		}
		for _, fault := range processFaults {
			t.Run(step.name+"/"+fault.name, scenario{
				configure: configureSize(7, 1, 3),
				counters:  []string{"sim_step_" + step.name},
				script: func(s *simulation) {
					var coordinator *process
					s.injectAtStep(step, func(sender, receiver *process) {
						if coordinator = sender; step.name == "vote" {
							coordinator = receiver
						}
						fault.inject(s, coordinator, 2*time.Second)
					})
					s.expectNoPendingAttempt(coordinator, 1500*time.Millisecond)
				},
			}.run)
		}
	}
}

// expectNoPendingAttempt fails the run if a process other than excluded holds a vote for a second.
func (s *simulation) expectNoPendingAttempt(excluded *process, duration time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(pollInterval) {
		for p := range s.allProcesses {
			if status := p.node.GetStatus(); p != excluded && status.PendingAttemptCount > 0 {
				s.failf("%v has attempts that are undecided for over a second: %v", p, status.PendingAttempts)
			}
		}
	}
}

// The old leader is also cut off, so only its ballot confirmation can tell it that it was deposed.
func TestLeaderPausedThenResumed(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(5, 1, 2), script: func(s *simulation) {
		s.expectCommit(nil, time.Second, 0)
		s.runFor(100 * time.Millisecond)
		leader := s.waitForLeader(0)
		sessionServer := []*server{leader.server}
		leader.pause(time.Hour)
		s.partitionServers(sessionServer, false, 3*time.Second)
		if err := s.runTransaction(s.listOtherServers(sessionServer...), 1500*time.Millisecond, s.putValue("new", 0)); err != nil {
			s.failf("no new leader commits: %w", err)
		}
		leader.resume()
		for depth := range 2 { // at depth 0 the read itself confirms the ballot, and otherwise a later request
			viewer := s.addClient(0)
			viewer.sessionServers = sessionServer
			s.startTask(func(t *task) {
				err := (&caller{viewer, t, 100 * time.Millisecond}).Run(txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
					_, err := tx.Traverse(txn.Traversal{Roots: []string{s.findKey(0)}, Depth: depth})
					return err
				})
				if err == nil {
					s.failf("the deposed leader served a traversal of depth %d", depth)
				}
			})
		}
		var object txn.Object
		err := s.runTransaction(sessionServer, 100*time.Millisecond, func(tx *txn.Tx) (err error) {
			object, err = tx.Get(s.findKey(0))
			return err
		})
		if err == nil {
			s.failf("the deposed leader served the value %q", object.Value)
		}
		if s.runTransaction(sessionServer, 500*time.Millisecond, s.putValue("stale", 0)) == nil {
			s.failf("the deposed leader acknowledged a commit")
		}
	}}.run(t)
}

func TestAnyTwoServersFailAgainAndAgain(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(7, 2, 4), script: func(s *simulation) {
		const downtime = 1500 * time.Millisecond
		for range 4 {
			first := s.drawServer()
			failed := []*server{first, drawElement(s.random, s.listOtherServers(first)...)}
			for _, v := range failed {
				drawElement(s.random, processFaults...).inject(s, v.processes[0], downtime)
			}
			end := s.now + downtime
			s.expectCommit(s.listOtherServers(failed...), downtime, s.listShards()...)
			s.runFor(max(end-s.now, 0) + time.Millisecond)
			s.waitForConvergence()
		}
	}}.run(t)
}

func TestThreeOfAReplicaSetDown(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(9, 2, 8), counters: []string{"revokes"}, script: func(s *simulation) {
		failed := s.listReplicaServers(0)[:3]
		sessionServers := s.listOtherServers(s.listReplicaServers(0)...)
		healthyShards := slices.DeleteFunc(s.listShards(), func(shard int) bool {
			return !slices.ContainsFunc(failed, func(v *server) bool { return !slices.Contains(s.layout.Shards[shard].Servers, v.id) })
		})
		for _, v := range failed {
			s.killServer(v, true, time.Minute)
		}
		for range 3 {
			// Both transactions write the same objects on the healthy shards.
			getResult := s.startTransaction(sessionServers, 0, s.putValue("blocked", append([]int{0}, healthyShards...)...))
			s.runFor(20 * time.Millisecond)
			s.expectCommit(sessionServers, 1500*time.Millisecond, healthyShards...)
			s.waitUntil("the refusal", 6*time.Second, func() error {
				if _, err := getResult(); !errors.Is(err, txn.ErrUnavailable) {
					return fmt.Errorf("a transaction on the shard without a majority has the result %w", err)
				}
				return nil
			})
		}
	}}.run(t)
}

func TestPowerCutOfEveryServerAlsoDuringRecovery(t *testing.T) {
	t.Parallel()
	scenario{
		faults:    []string{"power_cut"},
		configure: func(c *config) { c.recoveryCrashProbability, c.meanFaultGap = 0.5, 300*time.Millisecond },
		counters:  []string{"cold_restarts", "sim_interrupted_recoveries"},
	}.run(t)
}

func TestOldEmptyOrClonedDataDirectory(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"old_disk", "empty_disk", "cloned_disk"} {
		t.Run(kind, scenario{faults: []string{kind, "partition"}, counters: []string{"sim_fault_" + kind, "configuration_changes"}}.run)
	}
}

func TestCommitsGoOnWhileAServerRunsTwice(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(5, 1, 2), counters: []string{"configuration_changes"}, script: func(s *simulation) {
		cloned := drawElement(s.random, s.listReplicaServers(0)...)
		s.startProcess(cloned, cloned.disk.clone(s.random))
		s.rerouteClones(cloned)
		for range 8 {
			s.expectCommit(s.listOtherServers(cloned), 3*time.Second, 0, 1)
			s.runFor(250 * time.Millisecond)
		}
	}}.run(t)
}

func TestAttemptSentTwiceStaysAtomic(t *testing.T) {
	t.Parallel()
	scenario{
		faults:    []string{"duplicate_commit", "slow_link"},
		configure: func(c *config) { c.shardCount, c.meanFaultGap = 3, 40*time.Millisecond },
		counters:  []string{"sim_fault_duplicate_commit"},
	}.run(t)
}

func TestSyncErrorTornTailOrFlippedBit(t *testing.T) {
	t.Parallel()
	scenario{
		faults:    []string{"disk_error", "flipped_bit", "crash"},
		configure: func(c *config) { c.meanFaultGap = 100 * time.Millisecond },
		counters:  []string{"sim_disk_error_stops", "sim_corruptions_detected"},
	}.run(t)
}

func TestStalledDiskMovesLeadership(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(5, 1, 2), counters: []string{"handovers"}, script: func(s *simulation) {
		leader := s.waitForLeader(0)
		leader.server.diskStalledUntil = s.now + 3*time.Second
		s.expectCommit(nil, time.Second, 0, 1)
		s.waitUntil("the leadership transfer", 2*time.Second, func() error {
			if count := leader.node.CountLedShards(); count > 0 {
				return fmt.Errorf("%v leads %d shards with a stalled disk", leader, count)
			}
			return nil
		})
		s.expectCommit(nil, 500*time.Millisecond, 0, 1)
	}}.run(t)
}

func TestConnectedMajorityCommitsWithoutEndlessElections(t *testing.T) {
	t.Parallel()
	const duration, maxElectionsPerShard = 5 * time.Second, 6
	partitions := []struct {
		name string
		cut  func(s *simulation, faultTarget *server, others []*server)
	}{
		{"one_way", func(s *simulation, faultTarget *server, others []*server) {
			s.partitionServers([]*server{faultTarget}, true, duration)
		}},
		{"partial", func(s *simulation, faultTarget *server, others []*server) {
			for _, other := range others[s.random.IntN(4):] {
				s.blockLink(faultTarget.id, other.id, duration, false)
				s.blockLink(other.id, faultTarget.id, duration, false)
			}
		}},
		{"flapping", func(s *simulation, faultTarget *server, others []*server) {
			period := s.random.drawDuration(100*time.Millisecond, time.Second)
			for start := time.Duration(0); start < duration-period; start += period {
				s.runAfter(start, func() { s.partitionServers([]*server{faultTarget}, false, period/2) })
			}
		}},
	}
	for _, partition := range partitions {
		t.Run(partition.name, scenario{configure: configureSize(5, 2, 2), script: func(s *simulation) {
			faultTarget, electionsBefore := s.waitForLeader(0).server, s.sumCounter("elections")
			sessionServers := s.listOtherServers(faultTarget)
			partition.cut(s, faultTarget, sessionServers)
			for end := s.now + duration; s.now < end-time.Second; s.runFor(200 * time.Millisecond) {
				s.expectCommit(sessionServers, 3*time.Second, 0, 1)
			}
			if count := s.sumCounter("elections") - electionsBefore; count > maxElectionsPerShard*uint64(s.config.shardCount) {
				s.failf("%d elections in %v", count, duration)
			}
		}}.run)
	}
}

func (s *simulation) sumCounter(name string) (sum uint64) {
	for p := range s.allProcesses {
		sum += p.node.GetStatus().Counters[name]
	}
	return sum
}

func TestCommitsGoOnWhenClocksJump(t *testing.T) {
	t.Parallel()
	scenario{script: func(s *simulation) {
		for range 6 {
			s.startBurst(1)
			s.runFor(s.config.networkLatency)
			s.injectClockFault()
			s.expectCommit(nil, 2*time.Second, s.listShards()...)
			s.runFor(200 * time.Millisecond)
		}
	}}.run(t)
}

// The move starts just after a coordinator has died, and its participants cannot reach each other's
// leaders at once, so the shard holds undecided votes and seals. No outcome is acknowledged.
func TestSourceTargetOrLeaderDiesDuringAMove(t *testing.T) {
	t.Parallel()
	for _, step := range moveSteps {
		for index, role := range []string{"source", "target", "leader"} {
			t.Run(step.name+"/"+role, scenario{
				configure: func(c *config) {
					configureSize(7, 1, 3)(c)
					c.acknowledgementLoss, c.limits.LowWatermarkLag, c.limits.OutcomeRetention = 1, 100*time.Millisecond, 24*time.Hour
				},
				counters: []string{"sim_step_" + step.name, "checkpoints_installed", "replicas_retired", "records_retained", "recoveries"},
				script: func(s *simulation) {
					s.runFor(500 * time.Millisecond)
					s.injectAtStep(commitSteps[slices.IndexFunc(commitSteps, func(step protocolStep) bool { return step.name == "vote" })],
						func(_, coordinator *process) { coordinator.pause(time.Second) })
					leader, source := s.waitForLeader(0).server, drawElement(s.random, s.listReplicaServers(0)...)
					faultTarget := []*server{source, s.replaceReplica(0, source), leader}[index]
					s.injectAtStep(step, func(_, _ *process) { s.killServer(faultTarget, s.random.drawBool(0.5), s.drawFaultDuration()) })
					s.runFor(500 * time.Millisecond)
				},
			}.run)
		}
	}
}

func TestDeletedObjectStaysDeletedOnALaggingOrMovedReplica(t *testing.T) {
	t.Parallel()
	for _, isMoved := range []bool{false, true} {
		t.Run(fmt.Sprint("moved=", isMoved), scenario{configure: configureSize(4, 1, 2), script: func(s *simulation) {
			s.expectCommit(nil, time.Second, 0)
			s.runFor(s.config.limits.CheckpointInterval)
			lagging, key := s.listReplicaServers(0)[0], s.findKey(0)
			original := s.layout.Shards[0]
			s.killServer(lagging, true, 2*time.Second)
			if isMoved {
				s.replaceReplica(0, lagging)
			}
			if err := s.runTransaction(nil, 2*time.Second, func(tx *txn.Tx) error { return tx.Delete(key) }); err != nil {
				s.failf("deleting %s: %w", key, err)
			}
			s.runFor(1500 * time.Millisecond)
			s.changeLayout(func(layout *wire.Layout) { layout.Shards[0] = original })
			s.waitUntil("the replica's return to leadership", livenessTimeout, func() error {
				if leader := s.findLeader(0); leader == nil || leader.server != lagging {
					return fmt.Errorf("the leader is %v", leader)
				}
				return nil
			})
			err := s.runTransaction(nil, time.Second, func(tx *txn.Tx) error {
				_, err := tx.Get(key)
				return err
			})
			if !errors.Is(err, txn.ErrNotFound) {
				s.failf("reading the deleted object has the result %w, expected %w", err, txn.ErrNotFound)
			}
		}}.run)
	}
}

// A new leader may apply the decisions of undecided adds in another order than a reader has seen.
func TestCounterReadsAcrossFailovers(t *testing.T) {
	t.Parallel()
	scenario{
		faults: []string{"deposition", "slow_link"},
		configure: func(c *config) {
			configureSize(5, 1, 8)(c)
			c.workloads, c.clientCount, c.transactionCount = []string{"counters"}, 8, 3000
			c.meanFaultGap, c.maxFaultDuration = 40*time.Millisecond, 150*time.Millisecond
		},
	}.run(t)
}

// Some watchers are slow, and all lose their connections and their leaders.
func TestSlowOrReconnectingWatcher(t *testing.T) {
	t.Parallel()
	scenario{
		faults:    []string{"crash", "lost_reply", "link_reset", "slow_link", "move"},
		configure: func(c *config) { c.watcherCount, c.limits.WatchBytes = 4, 8<<10 },
		counters:  []string{"sim_frames", "watch_reloads"},
	}.run(t)
}

// The shard moves away from all its servers. One of them returns with its old replica and, for a
// while, reaches only the other former members.
func TestRemovedServerReturnsWithAnOldDisk(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(6, 1, 2), counters: []string{"replicas_retired"}, script: func(s *simulation) {
		former := s.listReplicaServers(0)
		oldDisk := former[0].disk.clone(s.random)
		s.changeLayout(func(layout *wire.Layout) {
			for i, v := range s.listOtherServers(former...) {
				layout.Shards[0].Servers[i] = v.id
			}
		})
		s.waitForConvergence()
		s.expectCommit(nil, time.Second, 0)
		s.partitionServers(former, false, 2*time.Second)
		s.replaceDisk(former[0], func() *disk { return oldDisk })
		if s.runTransaction(former, 1800*time.Millisecond, s.putValue("stale", 0)) == nil {
			s.failf("the former replica set acknowledged a commit")
		}
	}}.run(t)
}
