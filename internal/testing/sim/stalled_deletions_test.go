package sim

import (
	"io"
	"testing"
)

// The runs are those of TestSeeds, with a mix that it draws only now and then. No step is scripted.
func TestGeneratedLoadAroundStalledDeletions(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(*seedCount/15, 1), func(seed uint64, trace io.Writer) Result {
		s := newSimulation(seed, trace)
		c := &s.config
		c.shardCount = 2 + int(seed%2) // a deletion needs a decision only if its attempt has several shards
		c.enableGenerator(newConfigRandom(seed, 3))
		c.focusOnStalledDeletions()
		return s.runScript(func() { s.runFor(c.faultPhase) })
	})
}
