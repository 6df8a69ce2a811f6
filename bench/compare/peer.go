package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// errConflict ends an attempt that certainly did not commit and should be repeated.
var errConflict = errors.New("conflict")

// peer is another database, as a cluster of memberCount servers.
type peer interface {
	startMembers(ctx context.Context) error
	stopServers()
	readCPUTime() (time.Duration, error)
	loadFleet(ctx context.Context) error
	tallyFleet(ctx context.Context) (fleet.Tally, error)
	openSession(ctx context.Context, worker int, idiom string) (session, error)
}

// session is used by one worker.
type session interface {
	attemptReassignment(ctx context.Context, choice fleet.Reassignment) error
	close()
}

// peerSystem drives a peer with the generator and transaction logic of `qgraph bench`.
type peerSystem struct {
	peer
	settings              *settings
	acknowledged, unknown int64
}

func startPeer(ctx context.Context, settings *settings, database peer) (system, error) {
	err := database.startMembers(ctx)
	if err == nil {
		err = database.loadFleet(ctx)
	}
	if err != nil {
		database.stopServers()
		return nil, err
	}
	return &peerSystem{peer: database, settings: settings}, nil
}

func (s *peerSystem) runScenario(ctx context.Context, scenario scenario) (*generator.Series, cpuCost, error) {
	sessions := make([]session, scenario.Concurrency)
	for worker := range sessions {
		var err error
		if sessions[worker], err = s.openSession(ctx, worker, scenario.Idiom); err != nil {
			return nil, cpuCost{}, err
		}
		defer sessions[worker].close()
	}
	distribution := fleet.DefaultDistribution
	distribution.SingleDepot, distribution.Uniform = scenario.SingleDepot, !s.settings.isZipf
	schedule := generator.Schedule{Start: time.Now(), WarmUp: s.settings.warmUp, Duration: s.settings.duration, DrainTimeout: 10 * time.Second}
	recorder := generator.NewRecorder(schedule)

	var cpuTimes, driverTimes [2]time.Duration
	var cpuErrors [2]error
	sampled := make(chan struct{})
	go func() {
		defer close(sampled)
		for index, sampleTime := range []time.Time{schedule.GetMeasurementStart(), schedule.GetEnd()} {
			generator.SleepUntil(ctx, sampleTime)
			cpuTimes[index], cpuErrors[index] = s.readCPUTime()
			driverTimes[index] = bench.ReadCPUTime()
		}
	}()
	generator.Run(ctx, recorder, generator.Stream{Name: "reassign", Concurrency: scenario.Concurrency,
		Execute: func(ctx context.Context, request generator.Request) generator.Outcome {
			return reassignWithRetries(ctx, sessions[request.Worker], s.settings.fleet.ChooseReassignment(request.Random, distribution, request.Elapsed))
		}})
	<-sampled

	series := recorder.Finish()["reassign"]
	s.acknowledged += series.Acknowledged
	for _, count := range series.Errors {
		s.unknown += count
	}
	cost := cpuCost{
		Servers: generator.Divide((cpuTimes[1] - cpuTimes[0]).Microseconds(), series.Completed),
		Driver:  generator.Divide((driverTimes[1] - driverTimes[0]).Microseconds(), series.Completed),
	}
	return series, cost, errors.Join(cpuErrors[:]...)
}

// reassignWithRetries retries at once the first time, and then with jittered exponential backoff.
func reassignWithRetries(ctx context.Context, session session, choice fleet.Reassignment) (outcome generator.Outcome) {
	for {
		outcome.Attempts++
		if outcome.Err = session.attemptReassignment(ctx, choice); !errors.Is(outcome.Err, errConflict) {
			return outcome
		}
		if outcome.Attempts > 1 {
			time.Sleep(rand.N(time.Millisecond << min(outcome.Attempts-2, 7)))
		}
	}
}

func (s *peerSystem) checkInvariants(ctx context.Context) error {
	tally, err := s.tallyFleet(ctx)
	if err != nil {
		return err
	}
	return errors.Join(tally.Verify(s.settings.fleet), fleet.VerifyCommitCount(tally.DepotCommits, s.acknowledged, s.unknown))
}
