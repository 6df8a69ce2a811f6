package sim

import (
	"testing"
	"time"
)

// The short audit has 64 shards. This run has the default number, and the same kinds of fault.
func TestDefaultShardCountUnderCrashesAndPauses(t *testing.T) {
	t.Parallel()
	s := newQuietSimulation(*firstSeed, nil, 1024)
	configureSize(7, 2, 1024)(&s.config)
	s.config.usesRealPlacement, s.config.transactionCount, s.config.faultPhase = true, 300, 4*time.Second
	result := s.runScript(func() {
		for _, injectFault := range []func(*server){
			func(v *server) { s.killServer(v, false, 500*time.Millisecond) },
			func(v *server) { v.processes[0].pause(500 * time.Millisecond) },
		} {
			s.waitForConvergence()
			s.startBurst(1)
			s.runFor(s.config.getCommitLatency() / 2)
			for _, index := range s.random.Perm(len(s.servers))[:2] {
				injectFault(s.servers[index])
			}
			s.runFor(time.Second)
		}
		s.injectPowerCut()
		s.runFor(time.Second)
	})
	if result.Err != nil {
		t.Errorf("seed %d: %v", *firstSeed, result.Err)
	}
}
