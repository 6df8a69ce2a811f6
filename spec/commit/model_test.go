package main

import (
	"strings"
	"testing"
)

func TestRulesHold(t *testing.T) {
	configurations := map[string]struct {
		shards, runs        int
		retention           bool
		sessionServerShards uint
		isWide              bool
	}{
		"three shards":              {3, 1, false, 0, false},
		"wide attempt":              {3, 1, false, 0, true},
		"two runs":                  {2, 2, false, 0, false},
		"two shards with retention": {2, 1, true, 0, false},
		"first participant prepared at session server": {2, 1, true, 0b01, false},
		"other participant prepared at session server": {2, 1, true, 0b10, false},
	}
	for name, configuration := range configurations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(configuration.shards, configuration.runs, 0)
			m.Retention, m.SessionServerShards = configuration.retention, configuration.sessionServerShards
			m.IsWide = configuration.isWide
			result := checkModel(m, properties)
			if result.Violation != "" {
				t.Fatalf("%s\n%s", result.Violation, strings.Join(result.Trace, "\n"))
			}
			if !result.Exhaustive {
				t.Fatalf("the search stopped at maxSuffix = %d after %d states", maxSuffix, result.States)
			}
		})
	}
}

func TestEveryMutationIsCaught(t *testing.T) {
	for _, mutant := range mutants {
		t.Run(mutant.Name, func(t *testing.T) {
			t.Parallel()
			result := checkModel(newModel(2, mutant.Runs, mutant.Mutation), parseProperties(mutant.Property))
			if result.Violation == "" {
				t.Fatalf("property %s holds in all %d states although %s", mutant.Property, result.States, mutant.Summary)
			}
		})
	}
}
