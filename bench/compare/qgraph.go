package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

const (
	idiomPlain    = "plain"
	idiomJSON     = "JSON plain"
	idiomCounters = "counters"
	idiomCall     = "Call"
	idiomJSONCall = "JSON Call"

	// regionalDepotClientCount is the number of clients on one depot in the regional workload.
	regionalDepotClientCount = 50
)

// qgraphSystem runs the steps of `qgraph bench` on a local cluster with default settings.
type qgraphSystem struct {
	options   bench.Options
	steps     bench.StepRunner
	placement string // describes how it settled
}

func startQgraph(ctx context.Context, settings *settings, directory string) (system, error) {
	return startQgraphCluster(ctx, settings, directory, 0)
}

// startDelayedQgraph starts a cluster with a round trip of 1 ms.
func startDelayedQgraph(ctx context.Context, settings *settings, directory string) (system, error) {
	return startQgraphCluster(ctx, settings, directory, 500*time.Microsecond)
}

func startQgraphCluster(ctx context.Context, settings *settings, directory string, latency time.Duration) (system, error) {
	local, err := devcluster.Start(ctx, devcluster.Config{
		Binary: settings.qgraphProgram, Directory: directory, ServerCount: memberCount, TLS: settings.usesTLS,
		CPUList: settings.serverCPUs, CPUCount: settings.qgraphThreadCount, Conditions: transport.Conditions{Latency: latency},
	})
	if err != nil {
		return nil, err
	}
	s := &qgraphSystem{options: bench.NewOptions(settings.workload)}
	s.options.Local, s.options.Client.Addresses, s.options.DataSet.Fleet = local, local.GetAddresses(), settings.fleet
	s.options.Client.TLS, s.options.Caller = local.GetClientTLS(), local.GetCaller()
	s.options.WarmUp, s.options.Duration, s.options.HotUniform = settings.warmUp, settings.duration, !settings.isZipf
	s.options.Settle, s.options.SettleTimeout = settings.workload == bench.Regional && latency == 0, settings.settleTimeout
	if _, err := s.steps.Execute(ctx, bench.StepLoad, s.options); err != nil {
		s.stopServers()
		return nil, err
	}
	return s, nil
}

// runScenario first lets placement settle, if this is the cluster's first regional scenario.
func (s *qgraphSystem) runScenario(ctx context.Context, scenario scenario) (*generator.Series, cpuCost, error) {
	options := s.options
	options.Counters, options.JSONValues = scenario.Idiom == idiomCounters, scenario.Idiom == idiomJSON || scenario.Idiom == idiomJSONCall
	options.Call = scenario.Idiom == idiomCall || scenario.Idiom == idiomJSONCall
	options.Concurrency, options.SingleDepot = scenario.Concurrency, scenario.SingleDepot
	options.ClientCount, options.ClientRoundTrip = min(options.ClientCount, scenario.Concurrency), scenario.ClientRoundTrip
	if scenario.SingleDepot && options.Workload == bench.Regional {
		options.ClientCount = regionalDepotClientCount
	} else if scenario.SingleDepot {
		options.ClientCount = scenario.Concurrency
	}
	report, err := s.steps.Execute(ctx, bench.StepRun, options)
	if err != nil {
		return nil, cpuCost{}, err
	}
	if s.options.Settle = false; options.Settle {
		s.placement = fmt.Sprintf("%.2f shards per commit after %.0f s, settled: %t",
			report.Run.ShardsPerCommit, report.Run.Settling.Seconds, report.Run.Settling.IsSettled)
	}
	return report.GetMainSeries(), cpuCost{report.Run.PerCommit["cpu_microseconds"], report.Run.PerCommit["client_cpu_microseconds"]}, nil
}

func (s *qgraphSystem) checkInvariants(ctx context.Context) error {
	report, err := s.steps.Execute(ctx, bench.StepCheck, s.options)
	if err != nil {
		return err
	}
	if s.placement != "" {
		log.Print("qgraph: ", s.placement)
	}
	return s.steps.Verify(report)
}

func (s *qgraphSystem) stopServers() {
	_ = s.options.Local.Stop() // the directory is deleted next
}
