package connpool

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestBusyConnectionDelaysBatch(t *testing.T) {
	const pendingCount = 2 * minDelayedCalls
	for name, test := range map[string]struct {
		action        func(c *Connection, start func(*wire.Request))
		expectedDelay time.Duration
	}{
		"until the timeout": {func(*Connection, func(*wire.Request)) {}, maxBatchDelay},
		"until it is full": {func(_ *Connection, start func(*wire.Request)) {
			for range pendingCount / (batchesInFlight - 1) {
				start(newRead())
			}
		}, 0},
		"until a request holds an advisory lock": {func(_ *Connection, start func(*wire.Request)) {
			start(&wire.Request{Operation: &wire.Request_Commit{Commit: &wire.Commit{IsDirect: true}}})
		}, 0},
		"until the other calls end": {func(c *Connection, _ func(*wire.Request)) {
			var responses []encodedResponse
			for id := range uint64(pendingCount) {
				responses = append(responses, encodedResponse{id: id + 1})
			}
			c.takeCalls(responses)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithConnection(t, func(t *testing.T, c *Connection) {
				addPendingCalls(c, pendingCount)
				start := func(request *wire.Request) {
					if _, err := c.startCall(request, nil); err != nil {
						t.Fatal(err)
					}
				}
				startedAt := time.Now()
				start(newRead())
				test.action(c, start)
				receiveBatch(t, c)
				if delay := time.Since(startedAt); delay != test.expectedDelay {
					t.Errorf("the batch was sent after %v, expected %v", delay, test.expectedDelay)
				}
			})
		})
	}
}

func TestAcknowledgementWaitsForTheNextRequest(t *testing.T) {
	for _, requestDelay := range []time.Duration{maxAcknowledgementDelay / 2, time.Hour} {
		runWithConnection(t, func(t *testing.T, c *Connection) {
			startedAt := time.Now()
			c.postAcknowledgement(&wire.Acknowledge{Shard: 1})
			defer time.AfterFunc(requestDelay, func() { _ = c.enqueue(&call{}, &wire.Request{}) }).Stop()
			batch := receiveBatch(t, c)
			delay, expectedDelay := time.Since(startedAt), min(requestDelay, maxAcknowledgementDelay)
			if len(batch.Acknowledgements) != 1 || delay != expectedDelay {
				t.Errorf("got %v after %v, expected the acknowledgement after %v", batch, delay, expectedDelay)
			}
		})
	}
}

// timerCountingEnvironment counts the timers for acknowledgements.
type timerCountingEnvironment struct {
	stubEnvironment
	timerCount atomic.Int64
}

func (e *timerCountingEnvironment) StartTimer(delay time.Duration, run func()) Timer {
	if delay == maxAcknowledgementDelay {
		e.timerCount.Add(1)
	}
	return e.stubEnvironment.StartTimer(delay, run)
}

func TestAcknowledgementsReuseOneTimer(t *testing.T) {
	environment := new(timerCountingEnvironment)
	runWithConnectionIn(t, environment, func(t *testing.T, c *Connection) {
		for range 3 {
			c.postAcknowledgement(new(wire.Acknowledge))
			if count := len(receiveBatch(t, c).Acknowledgements); count != 1 {
				t.Fatalf("the batch has %d acknowledgements, expected 1", count)
			}
		}
		if timerCount := environment.timerCount.Load(); timerCount != 1 {
			t.Errorf("the connection started %d timers, expected 1", timerCount)
		}
	})
}
