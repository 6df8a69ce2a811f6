package sim

import (
	"io"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// runQuietScript runs script on three servers without random faults, once they have converged.
func runQuietScript(t *testing.T, shardCount int, configureLimits func(*node.Limits), script func(*simulation)) {
	runSeeds(t, 2, func(seed uint64, trace io.Writer) Result {
		s := newQuietSimulation(seed, trace, shardCount)
		configureLimits(&s.config.limits)
		return s.runScript(func() {
			s.waitForConvergence()
			script(s)
		})
	})
}

func newQuietSimulation(seed uint64, trace io.Writer, shardCount int) *simulation {
	s := newSimulation(seed, trace)
	c := &s.config
	configureSize(3, 1, shardCount)(c)
	c.faults, c.limits, c.transactionCount, c.latencySpread = nil, node.DefaultLimits(64<<20), 10, 1
	c.networkLatency, c.clientLatency, c.diskLatency = time.Millisecond, time.Millisecond, time.Millisecond
	return s
}

func TestOneFaultyClockDoesNotShortenRetention(t *testing.T) {
	t.Parallel()
	const duration, maxGain = 80 * time.Second, 75 * time.Second
	for name, injectFault := range map[string]func(*simulation, *process){
		"jump": func(_ *simulation, p *process) { p.adjustClock(25*time.Hour, 1) },
		"fast": func(_ *simulation, p *process) { p.adjustClock(0, 100) },
		"fast and cut off": func(s *simulation, p *process) {
			p.adjustClock(0, 100)
			for _, other := range s.listOtherServers(p.server) {
				s.getLink(other.id, p.server.id).blockedUntil = s.now + duration/2
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runQuietScript(t, 1, func(*node.Limits) {}, func(s *simulation) {
				healthy := s.servers[1].processes[0]
				startTime := healthy.node.GetClusterTime()
				injectFault(s, s.servers[0].processes[0])
				s.runFor(duration)
				if elapsed := time.Duration(healthy.node.GetClusterTime()-startTime) * time.Microsecond; elapsed > duration+maxGain || elapsed < duration-time.Second {
					s.failf("cluster time advanced by %v in %v, expected at most %v more", elapsed, duration, maxGain)
				}
			})
		})
	}
}
