package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Every server is a replica of every commit here, so it holds those of all coordinators.
func TestLargeCommitsInProgressAreBoundedInBytes(t *testing.T) {
	t.Parallel()
	const clientCount, roundCount, objectBytes = 10, 2, 500_000
	// Each server has a share of 4 MiB. Larger commits have 14 MiB in all, and two servers may start one at the same time.
	for _, test := range []struct{ objectCount, maxBytes int }{{5, 5 * 4 << 20}, {12, 14<<20 + 12*objectBytes}} {
		t.Run(fmt.Sprint(test.objectCount), func(t *testing.T) {
			s := newSimulation(1, nil)
			s.config = config{
				serverCount: 5, faultTolerance: 2, shardCount: 16, limits: node.DefaultLimits(336 << 20), segmentBytes: 1 << 20, latencySpread: 1,
				networkLatency: dataCenterHop, clientLatency: dataCenterHop, diskLatency: 20 * time.Millisecond, flushDelay: dataCenterHop / 20,
			}
			t.Cleanup(s.stopTasks)
			s.startCluster()
			s.runFor(time.Second)
			commitCounts := make([]int, clientCount)
			for number := range clientCount {
				c, keys := s.addClient(0), listNumberedKeys(fmt.Sprint(number, "/"), test.objectCount)
				c.sessionServers = s.servers[number%len(s.servers):][:1]
				c.startTask(func(running *task) {
					for commitCounts[number] < roundCount && !running.isStopped {
						value := bytes.Repeat([]byte{byte(commitCounts[number])}, objectBytes)
						err := c.engine.Run(running, txn.Options{}, applyToKeys(keys, func(tx *txn.Tx, key string) error { return tx.Put(key, value) }))
						if err == nil {
							commitCounts[number]++
						} else if !errors.Is(err, txn.ErrOverloaded) {
							t.Errorf("client %d: %v", number, err)
							return
						}
					}
				})
				s.runFor(2 * time.Millisecond) // servers that start within one hop do not know of each other
			}
			peakBytes := 0
			for deadline := s.now + 20*time.Second; slices.Min(commitCounts) < roundCount && s.now < deadline; s.runFor(time.Millisecond) {
				totalBytes := 0
				for _, v := range s.servers {
					totalBytes += int(getGauge(v, "large_commit_bytes"))
				}
				peakBytes = max(peakBytes, totalBytes)
			}
			if t.Logf("%d bytes at most, until %v", peakBytes, s.now); peakBytes == 0 || peakBytes > test.maxBytes || slices.Min(commitCounts) < roundCount {
				t.Errorf("the clients have %v commits, with %d bytes in progress; expected %d each, and 1 to %d bytes", commitCounts, peakBytes, roundCount, test.maxBytes)
			}
		})
	}
}

// An oversized commit starts only while its server runs no other large one, and here several are always in progress.
func TestOccasionalCommitsDoNotStarveAnOversizedOne(t *testing.T) {
	t.Parallel()
	const clientCount, oversizedCount, maxLatency = 30, 3, 2 * time.Second
	s := newSimulation(1, nil)
	s.config = config{
		serverCount: 5, faultTolerance: 2, shardCount: 16, limits: node.DefaultLimits(336 << 20), segmentBytes: 1 << 20, latencySpread: 1,
		networkLatency: 30 * time.Millisecond, clientLatency: dataCenterHop, diskLatency: time.Millisecond, flushDelay: dataCenterHop / 20,
	}
	t.Cleanup(s.stopTasks)
	s.startCluster()
	s.runFor(3 * time.Second)
	var latencies []time.Duration // of the oversized commits
	startWriter := func(keys []string, objectBytes int, interval time.Duration, recordLatency func(time.Duration)) {
		c, value := s.addClient(0), make([]byte, objectBytes)
		c.sessionServers = s.servers[:1]
		c.startTask(func(running *task) {
			for len(latencies) < oversizedCount && c.Sleep(running, interval, nil) == nil {
				startedAt := s.now
				err := c.engine.Run(running, txn.Options{}, applyToKeys(keys, func(tx *txn.Tx, key string) error { return tx.Put(key, value) }))
				if err != nil && !running.isStopped {
					t.Errorf("the update of %s: %v", keys[0], err)
				}
				recordLatency(s.now - startedAt)
			}
		})
	}
	for number := range clientCount {
		startWriter([]string{fmt.Sprint("occasional/", number)}, 260_000, 250*time.Millisecond, func(time.Duration) {})
		s.runFor(13 * time.Millisecond)
	}
	startWriter(listNumberedKeys("oversized/", 10), 500_000, time.Second, func(latency time.Duration) { latencies = append(latencies, latency) })
	for deadline := s.now + oversizedCount*(time.Second+maxLatency); len(latencies) < oversizedCount && s.now < deadline; {
		s.runFor(100 * time.Millisecond)
	}
	if t.Log(latencies); len(latencies) < oversizedCount || slices.Max(latencies) > maxLatency {
		t.Errorf("the oversized commits took %v, expected %d within %v each", latencies, oversizedCount, maxLatency)
	}
}

func TestOversizedCommitsThatArriveTogetherTakeTurns(t *testing.T) {
	t.Parallel()
	const objectCount, objectBytes, maxBytes = 12, 500_000, 14<<20 + 12*500_000
	s := newSimulation(1, nil)
	s.config = config{
		serverCount: 5, faultTolerance: 2, shardCount: 16, limits: node.DefaultLimits(336 << 20), segmentBytes: 1 << 20, latencySpread: 1,
		networkLatency: 5 * time.Millisecond, clientLatency: dataCenterHop, diskLatency: 20 * time.Millisecond, flushDelay: dataCenterHop / 20,
	}
	t.Cleanup(s.stopTasks)
	s.startCluster()
	s.runFor(time.Second)
	value, finishedCount, peakBytes := make([]byte, objectBytes), 0, 0
	for number := range s.servers {
		c, keys := s.addClient(0), listNumberedKeys(fmt.Sprint(number, "/"), objectCount)
		c.sessionServers = s.servers[number:][:1]
		c.startTask(func(running *task) {
			if err := c.engine.Run(running, txn.Options{}, applyToKeys(keys, func(tx *txn.Tx, key string) error { return tx.Put(key, value) })); err != nil {
				t.Errorf("client %d: %v", number, err)
			}
			finishedCount++
		})
	}
	for deadline := s.now + 20*time.Second; finishedCount < len(s.servers) && s.now < deadline; s.runFor(time.Millisecond) {
		totalBytes := 0
		for _, v := range s.servers {
			totalBytes += int(getGauge(v, "large_commit_bytes"))
		}
		peakBytes = max(peakBytes, totalBytes)
	}
	var violation error
	if peakBytes > maxBytes {
		violation = fmt.Errorf("commits of %d bytes were in progress, expected at most %d", peakBytes, maxBytes)
	}
	knownbug.ExpectFailure(t, violation)
}
