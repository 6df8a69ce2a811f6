package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
)

// scenario is one closed-loop measurement.
type scenario struct {
	Idiom       string `json:"idiom"`
	Concurrency int    `json:"concurrency"`
	SingleDepot bool   `json:"single_depot"`
	// ClientRoundTrip is added between a client and its server. Only qgraph supports it.
	ClientRoundTrip time.Duration `json:"client_round_trip_ns,omitempty"`
}

func (s scenario) String() string {
	text := fmt.Sprint(s.Idiom, " x", s.Concurrency)
	if s.SingleDepot {
		text += ", 1 depot"
	}
	if s.ClientRoundTrip > 0 {
		text += ", +" + s.ClientRoundTrip.String()
	}
	return text
}

type contender struct {
	name  string
	start func(ctx context.Context, settings *settings, directory string) (system, error)
	// warmUp runs before the first measurement.
	warmUp    scenario
	scenarios []scenario
}

// listScenarios returns the levels of concurrency, and then one depot with depotConcurrency.
func listScenarios(idiom string, depotConcurrency int, levels ...int) (scenarios []scenario) {
	for _, level := range levels {
		scenarios = append(scenarios, scenario{Idiom: idiom, Concurrency: level})
	}
	return append(scenarios, scenario{Idiom: idiom, Concurrency: depotConcurrency, SingleDepot: true})
}

// The levels lie around each system's highest throughput, and for qgraph also around PostgreSQL's p99.
var contendersByWorkload = map[string][]contender{
	bench.Reassign: {
		{"qgraph", startQgraph, scenario{Idiom: idiomPlain, Concurrency: 1024}, slices.Concat(
			listScenarios(idiomPlain, 64, 1, 512, 1024, 2048),
			listScenarios(idiomCounters, 64, 1, 2048))},
		{"postgresql", startPostgres, scenario{Idiom: idiomRowLocks, Concurrency: 128}, slices.Concat(
			listScenarios(idiomRowLocks, 64, 1, 64, 128, 256),
			listScenarios(idiomSerializable, 64, 1, 96),
			listScenarios(idiomProcedure, 64, 1, 128))},
		{"etcd", startEtcd, scenario{Idiom: idiomCompareAndSwap, Concurrency: 768},
			listScenarios(idiomCompareAndSwap, 64, 1, 256, 768)},
	},
	bench.Regional: {
		{"qgraph", startQgraph, scenario{Idiom: idiomPlain, Concurrency: 256}, slices.Concat(
			listScenarios(idiomPlain, 400, 1, 256, 1024),
			listScenarios(idiomJSON, 400, 1, 256),
			listScenarios(idiomCall, 1024, 1, 256, 1024),
			listScenarios(idiomJSONCall, 1024, 1, 256))},
		{"postgresql", startPostgres, scenario{Idiom: idiomRowLocks, Concurrency: 128}, slices.Concat(
			listScenarios(idiomRowLocks, regionalDepotClientCount, 1, 64, 128),
			listScenarios(idiomProcedure, regionalDepotClientCount, 1, 64, 128),
			listScenarios(idiomJSONProcedure, regionalDepotClientCount, 1, 96))},
		// PostgreSQL cannot inject a delay, so its figures without one are upper bounds for this setting.
		{"qgraph-1ms", startDelayedQgraph, scenario{Idiom: idiomPlain, Concurrency: 400, SingleDepot: true}, []scenario{
			{Idiom: idiomPlain, Concurrency: 400, SingleDepot: true},
			{Idiom: idiomCall, Concurrency: 1024, SingleDepot: true},
			{Idiom: idiomCall, Concurrency: 1024, SingleDepot: true, ClientRoundTrip: 30 * time.Millisecond},
			{Idiom: idiomJSONCall, Concurrency: 1024, SingleDepot: true},
		}},
	},
}
