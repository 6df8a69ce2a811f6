package sim

import (
	"io"
	"testing"
)

// These are the runs of TestSeeds, with statements that cause joins, and with watchers.
func TestJoinsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const minJoinsPerSeed = 3
	count := max(*seedCount/10, 1)
	joinCount := runSeeds(t, count, func(seed uint64, trace io.Writer) Result {
		s := newSimulation(seed, trace)
		s.config.shardCount, s.config.watcherCount = max(s.config.shardCount, 3), max(s.config.watcherCount, 2)
		s.config.enableGenerator(newConfigRandom(seed, 3))
		s.config.drawFeed(newConfigRandom(seed, 17))
		s.config.mixedLoad.LinksObjects, s.config.mixedLoad.MaxValueBytes = true, min(s.config.mixedLoad.MaxValueBytes, 70<<10)
		return s.runScript(func() { s.runFor(s.config.faultPhase) })
	})["placement_joins"]
	if t.Logf("%d joins in %d seeds", joinCount, count); *seedCount >= defaultSeedCount && joinCount < minJoinsPerSeed*count {
		t.Errorf("%d seeds have made %d joins, expected at least %d each on average", count, joinCount, minJoinsPerSeed)
	}
}
