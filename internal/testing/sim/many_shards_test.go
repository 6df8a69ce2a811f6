package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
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

// Slow processors make 1,024 shards as costly as 16,384 are on real servers. The control has a quarter of them.
func TestStartOfManyShardsNeedsAboutOneElectionEach(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkAfterControl(t, func(hasManyShards bool) error {
		shardCount := 256
		if hasManyShards {
			shardCount = 1024
		}
		c := newSizedCluster(5, shardCount)
		defer c.stopTasks()
		c.config.cpu = cpuModel{perMessage: 100 * time.Microsecond, perKiB: 2 * time.Millisecond}
		c.startCluster()
		if count := int(c.sumCounter("elections")); count > shardCount*11/10 {
			return fmt.Errorf("%d shards took %v and %d elections to start, expected at most a tenth more than one each", shardCount, c.now, count)
		}
		return nil
	}))
}
