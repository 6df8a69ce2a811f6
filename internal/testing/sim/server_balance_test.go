package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The slow servers are three members of one replica set, so they hand their shards to the same neighbours.
func TestShardsOfSlowServersAreSpreadOverTheOthers(t *testing.T) {
	t.Parallel()
	const serverCount, shardCount, maxLedCount = 20, 170, 13 // the mean of the 17 healthy servers is 10
	err := checkAfterControl(t, func(hasSlowServers bool) error {
		c := startPlacedCluster(t, serverCount, shardCount, 2*time.Millisecond)
		c.config.faults = []*faultKind{{needsController: true}}
		c.startAdministration()
		c.advance(2 * time.Second)
		for _, index := range []int{0, 1, 3} {
			slow := c.listReplicaServers(0)[index]
			for _, other := range c.listOtherServers(slow) {
				if hasSlowServers {
					c.getLink(slow.id, other.id).extraLatency = 50 * time.Millisecond
				}
			}
		}
		c.advance(20 * time.Second)
		var ledCounts []int
		for p := range c.allProcesses {
			ledCounts = append(ledCounts, p.node.CountLedShards())
		}
		if slices.Max(ledCounts) > maxLedCount {
			return fmt.Errorf("the servers lead %v shards, expected at most %d each", ledCounts, maxLedCount)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

// The trigger is that the last third of the servers start 10 s after the others.
func TestSessionsReturnToServersThatStartLateAfterAPowerCut(t *testing.T) {
	t.Parallel()
	const serverCount, lateCount, clientCount, duration = 15, 5, 150, 45 * time.Second
	const minLateSessionCount = clientCount * lateCount / serverCount / 3
	err := checkAfterControl(t, func(startsLate bool) error {
		c := startPlacedCluster(t, serverCount, 15, 2*time.Millisecond)
		for range clientCount {
			c.loadClients = append(c.loadClients, c.addClient(0))
		}
		c.startStream("updates", clientCount/2, duration, c.drawRewritesOn(1, func([]uint32) bool { return true }))
		c.advance(3 * time.Second)
		var late []*server
		for index, v := range c.servers {
			downtime := time.Second
			if index%3 == 0 {
				if late = append(late, v); startsLate {
					downtime += 10 * time.Second
				}
			}
			c.killServer(v, true, downtime)
		}
		c.advance(duration - 3*time.Second)
		var sessionCount uint64
		for _, v := range late {
			sessionCount += getGauge(v, "sessions")
		}
		if sessionCount < minLateSessionCount {
			return fmt.Errorf("%d of %d servers have %d of %d sessions, expected at least %d", lateCount, serverCount, sessionCount, clientCount, minLateSessionCount)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
