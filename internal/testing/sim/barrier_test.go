package sim

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// exportNumbers takes a snapshot that must not be interrupted, and returns the number that findKey holds on each shard.
func (s *simulation) exportNumbers(skipsBarrier bool) []int {
	c, numbers, result := s.addClient(0), make([]int, s.config.shardCount), errors.New("it has not finished")
	export := func(t *task) error {
		taken, err := snapshot.New(t, snapshot.Config{Runtime: c, Start: "script/", End: "script0", SkipsBarrier: skipsBarrier, ForEach: visitInOrder})
		if err != nil {
			return err
		}
		if err := taken.Capture(t); err != nil {
			return err
		}
		return visitInOrder(t, len(numbers), func(ctx context.Context, shard int) error {
			return taken.ReadShard(ctx, shard, func(stored *wire.SnapshotObject) error {
				object, err := txn.DecodeItem(&wire.Item{Key: stored.Key, Content: stored.Content})
				if err == nil {
					numbers[shard], err = strconv.Atoi(string(object.Value))
				}
				return err
			})
		})
	}
	c.startTask(func(t *task) { result = export(t) })
	s.waitUntil("a snapshot", livenessTimeout, func() error { return result })
	return numbers
}

// Each site has a client. They take turns to write 1, 2, 3... to their own shards, so only real time orders
// their commits. At the higher clock rate, the fast site's pause times out at first.
func TestSnapshotRespectsRealTimeBetweenClients(t *testing.T) {
	t.Parallel()
	scenario{configure: configureTwoSites, counters: []string{"barriers_voided"}, script: func(s *simulation) {
		sites := s.separateSites(s.random.IntN(2), drawElement[float64](s.random, 2, 8))
		clients := [2]*client{s.addClient(0), s.addClient(0)}
		clients[0].sessionServers, clients[1].sessionServers = sites[0], sites[1]
		s.startTask(func(t *task) {
			for number := 1; s.isInjectingFaults && t.sleep(time.Millisecond) == nil; number++ {
				site := number % 2
				if err := clients[site].engine.Run(t, txn.Options{}, s.putValue(strconv.Itoa(number), site)); err != nil {
					s.failf("writing %d: %w", number, err)
				}
			}
		})
		for range 3 {
			numbers := s.exportNumbers(false)
			if difference := numbers[0] - numbers[1]; difference != 1 && difference != -1 {
				s.failf("a snapshot has %v, expected consecutive numbers", numbers)
			}
		}
	}}.run(t)
}

// A round trip between the sites takes several times as long as the least timeout of a pause.
func TestBarrierCompletesOnASlowNetwork(t *testing.T) {
	t.Parallel()
	scenario{configure: configureTwoSites, counters: []string{"barriers"}, script: func(s *simulation) {
		s.setLatencyBetweenSites(s.separateSites(0, 1), 100*time.Millisecond)
		if err := s.runTransaction(nil, livenessTimeout, s.putValue("7", 0, 1)); err != nil {
			s.failf("a commit on both shards: %w", err)
		}
		if numbers := s.exportNumbers(false); numbers[0] != 7 || numbers[1] != 7 {
			s.failf("a snapshot has %v, expected 7 twice", numbers)
		}
	}}.run(t)
}

// One client writes 1, 2, 3... to the shards of both sites. The decisions reach the distant leader late, and the sites' clocks differ.
func TestSnapshotWithoutABarrierHasEveryAcknowledgedCommitWhole(t *testing.T) {
	t.Parallel()
	configure := func(c *config) {
		configureTwoSites(c)
		c.takesSnapshots, c.limits.MovesPerSecond = false, 0 // automatic placement would join the two objects
	}
	scenario{configure: configure, script: func(s *simulation) {
		s.separateSites(s.random.IntN(2), drawElement[float64](s.random, 2, 8))
		writer, acknowledged := s.addClient(0), 0
		s.startTask(func(t *task) {
			for s.isInjectingFaults && t.sleep(s.random.drawAround(10*time.Millisecond)) == nil {
				if err := writer.engine.Run(t, txn.Options{}, s.putValue(strconv.Itoa(acknowledged+1), 0, 1)); err != nil {
					s.failf("writing %d: %w", acknowledged+1, err)
				}
				acknowledged++
			}
		})
		for range 5 {
			s.runFor(s.random.drawAround(100 * time.Millisecond))
			expected := acknowledged
			if numbers := s.exportNumbers(true); numbers[0] != numbers[1] || numbers[0] < expected {
				s.failf("a snapshot has %v, expected equal numbers of at least %d", numbers, expected)
			}
		}
		for p := range s.allProcesses {
			if count := p.node.GetStatus().Counters["vote_pauses"]; count != 0 {
				s.failf("%v has paused its votes %d times", p, count)
			}
		}
	}}.run(t)
}
