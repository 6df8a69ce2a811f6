package server

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func TestOnlyABusyClientsResponsesAreDelayed(t *testing.T) {
	plain := &wire.ResponseBatch{Responses: []*wire.Response{{}, {}}}
	reserved := &wire.ResponseBatch{Responses: []*wire.Response{{Items: []*wire.Item{{Hot: true, LeaderAddress: "leader:7400"}}}}}
	var s session
	for step, test := range []struct {
		requestCount  int
		batch         *wire.ResponseBatch
		expectedDelay time.Duration
	}{
		{minDelayedRequests - 1, plain, 0},
		{24, plain, maxResponseDelay},
		{24, plain, maxResponseDelay},
		{24, plain, 0},
		{24, plain, maxResponseDelay},
		{24, reserved, 0},
	} {
		s.requestCount = test.requestCount
		if delay := s.chooseResponseDelay(test.batch); delay != test.expectedDelay {
			t.Fatalf("step %d: the delay is %v, expected %v", step, delay, test.expectedDelay)
		}
	}
}
