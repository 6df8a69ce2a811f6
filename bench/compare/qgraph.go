package main

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/cluster"
	"github.com/dalmoor-freight/qgraph/internal/workload"
	"github.com/dalmoor-freight/qgraph/internal/workload/fleet"
	"github.com/dalmoor-freight/qgraph/internal/workload/generator"
)

const (
	idiomPlain    = "plain"
	idiomCounters = "counters"
)

// qgraphSystem runs the steps of `qgraph bench` on a local cluster with default settings.
type qgraphSystem struct {
	options               workload.Options
	acknowledged, unknown int64
}

func startQgraph(ctx context.Context, settings *settings, directory string) (system, error) {
	local, err := cluster.Start(ctx, cluster.Config{
		Binary: settings.qgraphProgram, Directory: directory, ServerCount: memberCount, BasePort: settings.basePort,
		CPUList: settings.serverCPUs, CPUCount: settings.qgraphThreadCount,
	})
	if err != nil {
		return nil, err
	}
	s := &qgraphSystem{options: workload.NewOptions(workload.Reassign)}
	s.options.Local, s.options.Client.Addresses, s.options.DataSet.Fleet = local, local.GetAddresses(), settings.fleet
	s.options.WarmUp, s.options.Duration, s.options.HotUniform = settings.warmUp, settings.duration, !settings.isZipf
	if _, err := executeStep(ctx, s.options, workload.StepLoad); err != nil {
		s.stopServers()
		return nil, err
	}
	return s, nil
}

func executeStep(ctx context.Context, options workload.Options, step string) (*workload.Report, error) {
	options.Steps = []string{step}
	return workload.Execute(ctx, options)
}

func (s *qgraphSystem) runScenario(ctx context.Context, scenario scenario) (*generator.Series, float64, error) {
	options := s.options
	options.Counters, options.Concurrency = scenario.Idiom == idiomCounters, scenario.Concurrency
	options.ClientCount = min(options.ClientCount, scenario.Concurrency)
	if scenario.SingleDepot {
		options.Workload, options.ClientCount = workload.Hot, scenario.Concurrency
	}
	report, err := executeStep(ctx, options, workload.StepRun)
	if err != nil {
		return nil, 0, err
	}
	s.acknowledged += report.GetMainSeries().Acknowledged + report.Run.LateCommits
	s.unknown += report.Run.UnknownCommits
	return report.GetMainSeries(), report.Run.PerCommit["cpu_microseconds"], nil
}

func (s *qgraphSystem) checkInvariants(ctx context.Context) error {
	report, err := executeStep(ctx, s.options, workload.StepCheck)
	if err != nil {
		return err
	}
	if err := report.Verify(); err != nil {
		return err
	}
	return fleet.VerifyCommitCount(report.Check.Tally.DepotCommits, s.acknowledged, s.unknown)
}

func (s *qgraphSystem) stopServers() {
	_ = s.options.Local.Stop() // the directory is deleted next
}
