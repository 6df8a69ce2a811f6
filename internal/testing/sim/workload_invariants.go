package sim

import (
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants"
)

// invariantWorkload runs some of the workloads of package checkload, as chaos runs do.
type invariantWorkload struct {
	*invariants.Suite
	simulation *simulation
	history    history.History
}

func newInvariantWorkload(s *simulation) workload {
	names := invariants.ListWorkloads()
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	config := invariants.Config{
		Workloads:  names[:drawElement(s.random, 1, 1, 2, 3, 5)],
		GroupCount: drawElement(s.random, 1, 1, 2, 4, 8),
	}
	if len(s.config.workloads) > 0 {
		config = invariants.Config{Workloads: s.config.workloads}
	}
	s.tracef("workloads: %+v", config)
	w := &invariantWorkload{simulation: s}
	var err error
	if w.Suite, err = invariants.NewSuite(config, history.NewRecorder(1, s.getTime, &w.history)); err != nil {
		panic(err)
	}
	return w
}

func (w *invariantWorkload) newRequestSource(c *caller, seed uint64) requestSource {
	return invariantSource{w.NewWorker(c, seed)}
}

func (w *invariantWorkload) checkHistory([]*shardAudit) {
	s, result := w.simulation, history.Check(&w.history, history.Options{})
	s.counters["sim_committed"], s.counters["sim_aborted"] = uint64(result.CommittedCount), uint64(result.AbortedCount)
	if err := result.Err(); err != nil {
		s.failf("%w", err)
	}
	for _, captured := range s.snapshots {
		if err := w.CheckSnapshot(&w.history, captured.startTime, captured); err != nil {
			s.failf("the snapshot that began at %v: %w", captured.startTime, err)
		}
	}
}

type invariantSource struct{ *invariants.Worker }

func (s invariantSource) newWatchAudit() (watchAudit, txn.WatchOptions) {
	if audit := s.NewWatchAudit(); audit != nil {
		return audit, audit.Options
	}
	return nil, txn.WatchOptions{}
}
