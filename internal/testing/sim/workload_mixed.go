package sim

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// mixedWorkload runs the generator of package mixedload.
type mixedWorkload struct {
	*mixedload.Load
	simulation *simulation
}

func newMixedWorkload(s *simulation) workload {
	config := s.config.mixedLoad
	config.Seed, config.ShardCount = s.workloadSeed, s.config.shardCount
	config.GetTime, config.Counters = s.getTime, s.counters
	config.MovesObjects = config.LinksObjects || config.Seed%2 == 0
	config.UsesIndexes = config.UsesIndexes || config.Seed%7 < 2
	config.UsesSchemas = config.UsesSchemas || config.Seed%7 < 2 && config.Seed%3 == 0
	config.UsesSimilarValues = config.UsesSimilarValues || config.Seed%11 < 6
	config.UsesQueries = true
	config.CallProbability = []float64{0, 0, 0, 0.3, 0.8}[config.Seed%5]
	if config.UsesOnlyBodies {
		config.CallProbability = []float64{1, 1, 0.9}[config.Seed%3]
	}
	generated := mixedload.New(config)
	s.tracef("workload: %v", generated)
	if config.UsesIndexes {
		permanent, transient := generated.ListIndexes()
		s.indexes = &indexAdministration{simulation: s, pageSize: drawElement(s.random, 1, 2, 4, 64)}
		for _, definition := range permanent {
			s.indexes.runToCompletion("building a permanent index", &wire.IndexRequest{Create: definition})
		}
		s.indexes.start(transient)
	}
	if config.UsesSchemas {
		s.indexes.startSchemaChanges()
	}
	return &mixedWorkload{generated, s}
}

func (w *mixedWorkload) newRequestSource(c *caller, seed uint64) requestSource {
	return mixedSource{w.NewWorker(c, seed), c}
}

func (w *mixedWorkload) checkHistory(finalLogs []*shardAudit) {
	for _, captured := range w.simulation.snapshots {
		w.RecordSnapshot(captured.startTime, captured.endTime, captured.objects)
	}
	for _, audit := range finalLogs {
		for _, v := range audit.votes {
			for index, listed := range v.Part.Calls {
				if !slices.Contains(w.simulation.sentCalls[listed.AttemptNonce].sequencedAttempts, v.AttemptNonce) {
					index = -1
				}
				w.RecordCallVote(v.getAttemptID(), index, listed.Result)
			}
		}
	}
	for _, followed := range w.simulation.feeds {
		w.RecordFeed(followed.after, followed.pages)
	}
	lockPoints := w.simulation.lockPoints.findLockPoints(finalLogs)
	w.simulation.times.addCommitTimes(lockPoints)
	w.IsStrictSchemaEnforced = func(point model.LockPoint) bool { return isStrictSchemaEnforced(finalLogs, point) }
	if err := w.Check(lockPoints); err != nil {
		w.simulation.failf("%w", err)
	} else if w.simulation.indexes != nil {
		w.simulation.auditIndexes(finalLogs, lockPoints)
	}
}

type mixedSource struct {
	*mixedload.Worker
	caller *caller
}

func (s mixedSource) newWatchAudit() (watchAudit, txn.WatchOptions) {
	client := s.caller.client
	if simulation := client.simulation; simulation.random.drawBool(0.5) {
		audit := s.NewLiveQueryAudit(simulation.times.lastCommits[client.number])
		return audit, audit.Options
	}
	audit := s.NewWatchAudit()
	return audit, audit.Options
}

// TakeSentAttempts implements mixedload.Client.
func (c *caller) TakeSentAttempts() (attempts []mixedload.SentAttempt) {
	attempts, c.task.sentAttempts = c.task.sentAttempts, nil
	return attempts
}

// ShortenTimeout implements mixedload.Client.
func (c *caller) ShortenTimeout(timeout time.Duration) {
	c.task.deadline = min(c.task.deadline, c.client.simulation.now+timeout)
}
