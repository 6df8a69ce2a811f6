package connpool

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// In a split cluster, each server reports those of the other part, which then get a ping.
func TestDetourWaitsForTheAnswerToARecentPing(t *testing.T) {
	for name, test := range map[string]struct {
		answerDelay, maxWait time.Duration
		expected             string
	}{
		"answered": {time.Millisecond, time.Millisecond, "other:7400"},
		"silent":   {time.Hour, 2 * tickInterval, ""},
	} {
		t.Run(name, func(t *testing.T) {
			runWithConnection(t, func(t *testing.T, sessionServer *Connection) {
				p := sessionServer.pool
				p.sessionServer.Store(sessionServer)
				p.mutex.Lock()
				other := p.openDirectLocked("other:7400", 1)
				p.mutex.Unlock()
				other.HandleWelcome(&wire.Welcome{ClusterId: 1, ShardCount: 1, Server: 2}, 0)
				p.handleHealth(sessionServer, false, []uint32{2})
				defer time.AfterFunc(test.answerDelay, func() { p.handleHealth(other, false, nil) }).Stop()

				startedAt := time.Now()
				address := p.FindDetour(t.Context(), []*wire.Endpoint{{Address: "other:7400"}}, p.environment.GetMonotonicTime())
				if wait := time.Since(startedAt); address != test.expected || wait > test.maxWait {
					t.Errorf("got the detour %q after %v, expected %q within %v", address, wait, test.expected, test.maxWait)
				}
			})
		})
	}
}
