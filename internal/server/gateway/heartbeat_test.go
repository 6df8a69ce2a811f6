package gateway

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestHeartbeatFollowsOnlyIdleIntervals(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		sent := make(chan struct{}, 10)
		beats := startHeartbeat(func() error {
			sent <- struct{}{}
			return nil
		})
		expectCountAfter := func(delay time.Duration, expected int) {
			t.Helper()
			if time.Sleep(delay); len(sent) != expected {
				t.Errorf("got %d heartbeats, expected %d", len(sent), expected)
			}
		}
		expectCountAfter(heartbeatInterval*5/2, 2)
		_ = beats.runWrite(func() error { return nil })
		expectCountAfter(heartbeatInterval*3/4, 2)
		expectCountAfter(heartbeatInterval/2, 3)
		beats.stop()
		expectCountAfter(3*heartbeatInterval, 3)
	})
}
