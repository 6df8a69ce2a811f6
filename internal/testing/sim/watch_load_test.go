package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Each prefix takes a round trip of over 2 ms, so the load takes several times the timeout of Next.
func TestWatchLoadOutlastsTheTimeoutOfNext(t *testing.T) {
	t.Parallel()
	const prefixCount, nextTimeout = 100, 50 * time.Millisecond
	configure := func(c *config) { c.clientLatency, c.limits.WatchBytes = 2*time.Millisecond, 1<<20 }
	scenario{configure: configure, script: func(s *simulation) {
		var options txn.WatchOptions
		for index := range prefixCount {
			options.Prefixes = append(options.Prefixes, fmt.Sprintf("{%d}/", index))
		}
		c, result := s.addClient(0), errors.New("the watch is not open")
		s.startTask(func(t *task) {
			watch, err := c.engine.Watch(t, options)
			for err == nil && result != nil && !t.isStopped {
				t.deadline = s.now + nextTimeout
				if _, result = watch.Next(t); result == nil {
					watch.Close()
				}
			}
		})
		s.waitUntil("the first frame", 3*time.Second, func() error { return result })
	}}.run(t)
}
