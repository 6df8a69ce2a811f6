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
	t.Run("from the start", func(t *testing.T) { checkDistantViews(t, latency, 0, 0) })
	t.Run("after a change of routes", func(t *testing.T) { checkDistantViews(t, time.Millisecond, latency, 0) })
	for _, earlierViewCount := range []int{350, 450, 550} {
		t.Run(fmt.Sprint("with a change of routes after ", earlierViewCount, " views"), func(t *testing.T) {
			checkDistantViews(t, time.Millisecond, latency, earlierViewCount)
		})
	}
}

// checkDistantViews adds addedLatency after earlierViewCount views or, if that is 0, long before the first.
func checkDistantViews(t *testing.T, initialLatency, addedLatency time.Duration, earlierViewCount int) {
	const viewCount, viewInterval, timeout = 3000, 2 * time.Millisecond, 5 * time.Second
	s := newQuietSimulation(1, nil, 16)
	s.config.networkLatency, s.config.sendsDeadlines = initialLatency, true
	defer s.stopTasks()
	s.startCluster()
	addLatency := func() {
		for from := range s.links {
			for to := range s.links[from] {
				s.links[from][to].extraLatency = addedLatency
			}
		}
	}
	if earlierViewCount == 0 {
		addLatency()
	}
	s.runFor(timeout)
	viewer, completedCount := s.addClient(0), 0
	var firstError error
	for index := range viewCount {
		if index == earlierViewCount {
			addLatency()
		}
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
