package sim

import (
	"slices"
	"testing"
	"time"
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
