package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The servers are idle, and each request takes longer than the latency that means congestion in one data center.
func TestDistantServersRefuseNoSteadyLoadOfViews(t *testing.T) {
	t.Parallel()
	const latency = 100 * time.Millisecond
	t.Run("from the start", func(t *testing.T) { checkDistantViews(t, latency, 0) })
	t.Run("after a change of routes", func(t *testing.T) { checkDistantViews(t, time.Millisecond, latency) })
}

func checkDistantViews(t *testing.T, initialLatency, addedLatency time.Duration) {
	const viewCount, viewInterval, timeout = 3000, 2 * time.Millisecond, 5 * time.Second
	s := newQuietSimulation(1, nil, 16)
	s.config.networkLatency, s.config.sendsDeadlines = initialLatency, true
	defer s.stopTasks()
	s.startCluster()
	for from := range s.links {
		for to := range s.links[from] {
			s.links[from][to].extraLatency = addedLatency
		}
	}
	s.runFor(timeout)
	viewer, completedCount := s.addClient(0), 0
	var firstError error
	for index := range viewCount {
		s.startTask(func(task *task) {
			task.deadline = s.now + timeout
			err := viewer.engine.Run(task, txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
				_, err := tx.GetMany(fmt.Sprint("a", index), fmt.Sprint("b", index), fmt.Sprint("c", index))
				return err
			})
			if firstError = cmp.Or(firstError, err); err == nil {
				completedCount++
			}
		})
		s.runFor(viewInterval)
		s.eventCount = 0
	}
	if s.runFor(timeout); completedCount != viewCount {
		t.Errorf("%d of %d views completed, and the first error was %v", completedCount, viewCount, firstError)
	}
}
