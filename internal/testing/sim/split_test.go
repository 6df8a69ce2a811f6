package sim

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// The client reaches all servers. Each shard has a majority in one of the two parts.
func TestClientCommitsInBothPartsOfASplit(t *testing.T) {
	t.Parallel()
	scenario{configure: configureRing(9), counters: []string{"sim_detours"}, script: func(s *simulation) {
		s.isInjectingFaults = false
		c, part := s.addClient(0), s.servers[:4]
		s.cutLinksOf(part, func(from, to *server) bool { return slices.Contains(part, from) == slices.Contains(part, to) })
		s.runFor(3 * time.Second)
		keysByPart := map[bool][]string{}
		for _, shard := range s.listShards() {
			outside := slices.DeleteFunc(s.listReplicaServers(shard), func(v *server) bool { return slices.Contains(part, v) })
			isOutside := len(outside) > s.config.faultTolerance
			keysByPart[isOutside] = append(keysByPart[isOutside], s.findKey(shard))
		}
		var sessionServers []*connection
		probes := s.startTask(func(t *task) {
			for round := range 8 {
				keys := keysByPart[round%2 == 0]
				if err := s.runProbe(&caller{client: c, task: t}, keys, round >= 4); err != nil {
					s.failf("a transaction on %v returned: %w", keys, err)
				}
				sessionServers = append(sessionServers, c.findSessionServerConnection())
			}
		})
		for !probes.isFinished {
			s.runFor(pollInterval)
		}
		if len(slices.Compact(sessionServers)) != 1 {
			s.failf("the client changed its session server, and so lost its cache")
		}
	}}.run(t)
}

// The client has found the servers of one part unhealthy, and closed its connections to them.
func TestClientCommitsInASplitSoonAfterAnIsolation(t *testing.T) {
	t.Parallel()
	runSplit := func(delay time.Duration) error {
		return scenario{configure: configureRing(9), script: func(s *simulation) {
			s.isInjectingFaults = false
			const isolationTime = 3 * time.Second
			part := s.servers[:4]
			c := s.addClient(0)
			probeShards := func() (lastErr error) {
				probes := s.startTask(func(t *task) {
					for _, shard := range s.listShards() {
						lastErr = cmp.Or(s.runProbe(&caller{client: c, task: t}, []string{s.findKey(shard)}, false), lastErr)
					}
				})
				for !probes.isFinished {
					s.runFor(pollInterval)
				}
				return lastErr
			}
			for _, isolated := range part {
				for _, other := range s.listOtherServers(isolated) {
					s.blockLink(isolated.id, other.id, isolationTime, false)
					s.blockLink(other.id, isolated.id, isolationTime, false)
				}
			}
			endedAt := s.now + isolationTime
			s.runFor(time.Second)
			_ = probeShards() // some shards have no majority
			s.runFor(max(endedAt-s.now, 0) + delay)
			s.cutLinksOf(part, func(from, to *server) bool { return slices.Contains(part, from) == slices.Contains(part, to) })
			s.runFor(3 * time.Second)
			if err := probeShards(); err != nil {
				s.failf("a transaction on one shard returned: %w", err)
			}
		}}.runSeed(1, nil).Err
	}
	if err := runSplit(15 * time.Second); err != nil {
		t.Fatalf("long after the isolation: %v", err)
	}
	err := runSplit(time.Second)
	if err != nil && !errors.Is(err, txn.ErrUnavailable) {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, err)
}
