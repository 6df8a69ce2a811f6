package bench

import (
	"context"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph"
)

func TestCheckDoesNotWaitForAnOutageAfterAnInterruption(t *testing.T) {
	const interruptedCallCount = 3
	interruption, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	d := &driver{interruption: interruption, bulkClients: &clientPool{clients: make([]*qgraph.Client, 1)}}
	d.BulkConcurrency = 1
	callCount := 0
	err := processInBulk(t.Context(), d, slices.Values([]int{0}), func(context.Context, *qgraph.Client, int) error {
		if callCount++; callCount > interruptedCallCount {
			return nil
		} else if callCount == interruptedCallCount {
			interrupt()
		}
		return qgraph.ErrUnavailable
	})
	if err == nil || callCount != interruptedCallCount {
		t.Errorf("got the error %v after %d calls, expected one after %d", err, callCount, interruptedCallCount)
	}
}
