package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/indexbuilder"
)

// indexAdministration creates and drops the indexes of the mixed workload, with the production builder.
type indexAdministration struct {
	simulation *simulation
	tasks      []*task
	pageSize   int
}

func (a *indexAdministration) newBuilder(c *client) indexbuilder.Builder {
	shardCount := uint32(a.simulation.config.shardCount)
	return indexbuilder.Builder{Engine: c.engine, Runtime: c, ShardCount: shardCount, PageSize: a.pageSize, RunTasks: c.runBuilderTasks}
}

// runBuilderTasks is indexbuilder.Builder.RunTasks. The tasks share the client, as they share a server's session.
func (c *client) runBuilderTasks(_ context.Context, count int, run func(context.Context, int) error) (err error) {
	s, parent := c.simulation, c.simulation.runningTask
	if parent.isStopped {
		return context.Canceled
	}
	nextNumber, runningCount := 0, min(count, index.CursorCount)
	for range runningCount {
		c.startTask(func(t *task) {
			for nextNumber < count && err == nil {
				nextNumber++
				taskErr := run(t, nextNumber-1)
				err = cmp.Or(err, taskErr)
			}
			runningCount--
			parent.wakeAt(s.now)
		}).deadline = parent.deadline
	}
	deadline := parent.deadline
	defer func() { parent.deadline = deadline }()
	for runningCount > 0 && !parent.isStopped {
		parent.deadline = never     // the caller uses the tasks' results, so it waits for them after a cancellation too
		_ = parent.waitUntil(never) // the loop checks isStopped
	}
	if runningCount > 0 {
		return context.Canceled
	}
	return err
}

func (a *indexAdministration) sendRequest(c *client, t *task, request *wire.IndexRequest) ([]*wire.IndexStatus, error) {
	response, err := indexbuilder.HandleRequest(t, c.engine, uint32(a.simulation.config.shardCount), a.simulation.layout.ClusterVersion, request)
	return response.GetIndexes(), err
}

// runToCompletion sends requests, and runs a builder until it has no work left. It returns the indexes then.
func (a *indexAdministration) runToCompletion(goal string, requests ...*wire.IndexRequest) (statuses []*wire.IndexStatus) {
	s := a.simulation
	c, lastError := s.addClient(0), errors.New("the builder has work left")
	s.startTask(func(t *task) {
		for lastError != nil && t.Err() == nil {
			var err error
			for len(requests) > 0 && err == nil {
				if _, err = a.sendRequest(c, t, requests[0]); err == nil {
					requests = requests[1:]
				}
			}
			for hasWork := true; hasWork && err == nil; {
				hasWork, err = a.newBuilder(c).Step(t)
			}
			if err == nil {
				statuses, err = a.sendRequest(c, t, new(wire.IndexRequest))
			}
			if lastError = err; err != nil {
				s.checkClientError(err)
				_ = t.sleep(pollInterval) // the loop checks Err
			}
		}
	})
	s.waitUntil(goal, livenessTimeout, func() error { return lastError })
	return statuses
}

// start runs an operator and one or two builders until the load ends.
func (a *indexAdministration) start(definitions []*wire.IndexDefinition) {
	s := a.simulation
	const changesPerRun = 12
	meanPause := s.config.faultPhase / changesPerRun
	a.startLoop(func(c *client, t *task) (time.Duration, error) {
		definition := drawElement(s.random, definitions...)
		statuses, err := a.sendRequest(c, t, new(wire.IndexRequest))
		request := &wire.IndexRequest{Create: definition}
		if position := slices.IndexFunc(statuses, func(status *wire.IndexStatus) bool { return status.Definition.Name == definition.Name }); position >= 0 {
			s.counters[fmt.Sprint("sim_indexes_", statuses[position].State.FormatName())]++
			if s.random.drawBool(0.6) {
				request = &wire.IndexRequest{Drop: &definition.Name}
			}
		}
		if err == nil {
			_, err = a.sendRequest(c, t, request)
		}
		if errors.Is(err, txn.ErrNotFound) { // the index is being dropped
			err = nil
		}
		return s.random.drawAround(meanPause), err
	})
	for range drawElement(s.random, 1, 1, 2) {
		a.startLoop(func(c *client, t *task) (time.Duration, error) {
			if s.isInjectingFaults {
				s.startBurst(0.5) // so that writers meet each step
			}
			hasWork, err := a.newBuilder(c).Step(t)
			if !hasWork || err != nil || s.random.drawBool(0.1) {
				return s.random.drawAround(meanPause / 2), err
			}
			return 0, nil
		})
	}
}

func (a *indexAdministration) startLoop(step func(*client, *task) (pause time.Duration, err error)) {
	s := a.simulation
	c := s.addClient(0)
	a.tasks = append(a.tasks, c.startTask(func(t *task) {
		for !t.isStopped && !s.isLoadEnding {
			t.deadline = never // a fault may have cancelled the last call
			pause, err := step(c, t)
			s.checkClientError(err)
			_ = t.sleep(pause) // the loop checks isStopped
		}
	}))
}

// finish checks that every build and drop ends once the faults have.
func (a *indexAdministration) finish() {
	a.simulation.waitUntil("the last step of each builder", livenessTimeout, func() error {
		if slices.ContainsFunc(a.tasks, func(t *task) bool { return !t.isFinished }) {
			return errors.New("a builder or the operator has not finished")
		}
		return nil
	})
	a.runToCompletion("building and dropping the remaining indexes")
}
