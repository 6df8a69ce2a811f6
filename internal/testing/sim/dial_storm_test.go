package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A fifth of the clients need a new connection. Handshakes cost simulated servers no time, so the trigger stands for their
// cost: it pauses all survivors for 900 ms of every 1,000. The limit allows each client one dial for a second opinion.
func TestClientsDoNotMultiplyTheirDialsWhileAllServersAreSlow(t *testing.T) {
	t.Parallel()
	const clientCount, maxDialCount, duration = 100, 200, 30 * time.Second
	err := checkAfterControl(t, func(areSlow bool) error {
		c := startPlacedCluster(t, 5, 16, hotRoundTrip)
		for index := range clientCount {
			c.startBoard(txn.WatchOptions{Keys: []string{fmt.Sprint("truck/", index)}}, nil)
		}
		c.advance(3 * time.Second)
		survivors := c.servers[1:]
		countDials := func() (dialCount int) {
			for _, v := range survivors {
				dialCount += len(v.processes[0].connections) // includes the closed ones
			}
			return dialCount
		}
		earlierCount := countDials()
		c.killServer(c.servers[0], false, time.Hour)
		for end := c.now + duration; c.now < end; c.advance(time.Second) {
			for _, v := range survivors {
				if areSlow {
					v.processes[0].pause(900 * time.Millisecond)
				}
			}
		}
		if dialCount := countDials() - earlierCount; dialCount > maxDialCount {
			return fmt.Errorf("the servers accepted %d dials of %d clients in %v, expected at most %d", dialCount, clientCount, duration, maxDialCount)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
