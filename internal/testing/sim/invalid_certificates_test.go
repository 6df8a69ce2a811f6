package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// All servers run and keep their links. The controller and the drained server have valid certificates.
func TestDrainEndsBesideMoreThanFInvalidCertificates(t *testing.T) {
	t.Parallel()
	const drainTimeout = 30 * time.Second
	knownbug.ExpectFailure(t, checkAfterControl(t, func(exceedsF bool) error {
		c := startControlledCluster(9, 18, time.Hour)
		defer c.stopTasks()
		c.runLong(3 * time.Second)
		others, invalidCount := c.listOtherServers(c.findLeader(0).server), c.config.faultTolerance
		if exceedsF {
			invalidCount++
		}
		drained := others[len(others)-1]
		c.sendCommand(0, &wire.AdminRequest{Drain: []string{c.layout.FindServer(drained.id).Name}})
		for _, v := range others[:invalidCount] {
			v.processes[0].node.SetCertificateValid(false)
		}
		waitForDrain := func() error {
			for deadline := c.now + drainTimeout; c.layout.FindServer(drained.id) != nil; c.runLong(time.Second) {
				if c.now > deadline {
					return fmt.Errorf("with %d invalid certificates, the drain has not ended after %v", invalidCount, drainTimeout)
				}
			}
			return nil
		}
		violation := waitForDrain()
		for p := range c.allProcesses {
			p.node.SetCertificateValid(true)
		}
		if err := waitForDrain(); err != nil {
			t.Fatalf("after the renewal: %v", err)
		}
		return violation
	}))
}
