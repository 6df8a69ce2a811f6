package sim

import (
	"io"
	"testing"
)

// The model checks that no invalid value commits while every shard has the schema, also in a batch or a call (H12).
func TestSchemasUnderRandomFaults(t *testing.T) {
	t.Parallel()
	counters := runSeeds(t, max(*seedCount/15, 1), func(seed uint64, trace io.Writer) Result {
		s := newSimulation(seed, trace)
		s.config.enableGenerator(s.random)
		s.config.mixedLoad.UsesIndexes, s.config.mixedLoad.UsesSchemas = true, true
		return s.runScript(func() { s.runFor(s.config.faultPhase) })
	})
	if counters["mixed_schema_violated"] == 0 && *seedCount >= defaultSeedCount && !t.Failed() {
		t.Error("no write was refused because of a schema")
	}
}
