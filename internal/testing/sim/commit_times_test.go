package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

func configureTwoSites(c *config) {
	configureSize(6, 1, 2)(c)
	c.limits = node.DefaultLimits(64 << 20)
	c.clientLatency, c.networkLatency, c.diskLatency = 100*time.Microsecond, 100*time.Microsecond, 100*time.Microsecond
	c.flushDelay, c.limits.BarrierInterval = 10*time.Microsecond, 100*time.Millisecond
}

// separateSites gives each of the two shards three servers of its own, with slow links between the groups. The
// clocks of fastSite run at clockRate. A client can then outrun the times that the servers exchange, which the
// random faults hardly ever allow.
func (s *simulation) separateSites(fastSite int, clockRate float64) (sites [2][]*server) {
	sites = [2][]*server{s.servers[:3], s.servers[3:]}
	s.changeLayout(func(layout *wire.Layout) {
		layout.Shards[0].Servers, layout.Shards[1].Servers = []uint32{1, 2, 3}, []uint32{4, 5, 6}
	})
	s.waitForConvergence()
	s.setLatencyBetweenSites(sites, 20*time.Millisecond)
	for _, v := range sites[fastSite] {
		v.processes[0].adjustClock(0, clockRate)
	}
	return sites
}

func (s *simulation) setLatencyBetweenSites(sites [2][]*server, latency time.Duration) {
	for _, first := range sites[0] {
		for _, second := range sites[1] {
			s.getLink(first.id, second.id).extraLatency = latency
			s.getLink(second.id, first.id).extraLatency = latency
		}
	}
}

// The time audit compares each commit and validation with the client's previous commit (H3).
func TestClientKeepsItsOrderAcrossServers(t *testing.T) {
	t.Parallel()
	scenario{configure: configureTwoSites, script: func(s *simulation) {
		sites, c := s.separateSites(0, 2), s.addClient(0)
		running := c.startTask(func(t *task) {
			runAtSite := func(site int, function func(*txn.Tx) error) {
				c.sessionServers = sites[site]
				if sessionServer := c.findSessionServerConnection(); sessionServer != nil {
					sessionServer.Close()
					_ = t.sleep(0) // the pool handles the reset; Run returns any error
				}
				if err := c.engine.Run(t, txn.Options{}, function); err != nil {
					s.failf("a transaction at site %d: %w", site, err)
				}
			}
			for range 10 {
				runAtSite(0, s.putValue("first", 0))
				runAtSite(1, drawElement(s.random, s.putValue("second", 1), s.getValue(1)))
			}
		})
		for !running.isFinished {
			s.expectCommit(sites[1], time.Second, 1)
		}
	}}.run(t)
}

// closeTimeBeforePowerCut moves the clocks of shard 0 far ahead, and calls closeTime for a client there. The servers
// of shard 1 lose power before they sync anything, and vote again before they hear from the others. If
// closeTime has succeeded all the same, the time audit requires a higher time of that vote.
func (s *simulation) closeTimeBeforePowerCut(closeTime func(*client, *task) error) {
	const stallDuration = 1000 * time.Millisecond
	sites, c := s.separateSites(0, 1), s.addClient(0)
	c.sessionServers = sites[0]
	for i := range sites[0] {
		sites[0][i].processes[0].adjustClock(time.Hour, 1)
		sites[1][i].diskStalledUntil = s.now + stallDuration
	}
	c.startTask(func(t *task) {
		t.deadline = s.now + stallDuration
		s.checkClientError(closeTime(c, t))
	})
	s.runFor(stallDuration * 9 / 10)
	s.partitionServers(sites[1], false, 2*time.Second)
	for _, v := range sites[1] {
		s.killServer(v, true, 100*time.Millisecond)
	}
	s.expectCommit(sites[1], 5*time.Second, 1)
}

func TestViewStaysOrderedAcrossAPowerCut(t *testing.T) {
	t.Parallel()
	scenario{configure: configureTwoSites, script: func(s *simulation) {
		s.closeTimeBeforePowerCut(func(c *client, t *task) error {
			if err := c.engine.Run(t, txn.Options{}, s.putValue("first", 0)); err != nil {
				return err
			}
			return c.engine.Run(t, txn.Options{ReadOnly: true}, s.getValue(1))
		})
	}}.run(t)
}

func TestWatchStaysOrderedAcrossAPowerCut(t *testing.T) {
	t.Parallel()
	scenario{configure: configureTwoSites, script: func(s *simulation) {
		s.closeTimeBeforePowerCut(func(c *client, t *task) error {
			watch, err := c.engine.Watch(t, txn.WatchOptions{Keys: []string{s.findKey(1)}})
			if err != nil {
				return err
			}
			defer watch.Close()
			for err == nil {
				_, err = watch.Next(t)
			}
			return err
		})
	}}.run(t)
}

// Transactions queue for a hot object on shard 1. Those that also write shard 0 commit at its higher times, and
// raise the votes that depend on them. Recovery must find the raised times in the log (H2).
func TestDependentVoteKeepsItsRaisedTimeAcrossRestarts(t *testing.T) {
	t.Parallel()
	scenario{configure: configureTwoSites, counters: []string{"dependent_votes", "recoveries"}, script: func(s *simulation) {
		sites := s.separateSites(0, 2)
		s.setLatencyBetweenSites(sites, time.Millisecond)
		for index := range 8 {
			c, writeValues := s.addClient(0), s.putValue("value", []int{0, 1}[index%2:]...)
			c.sessionServers = sites[1]
			c.startTask(func(t *task) {
				for s.isInjectingFaults && t.sleep(time.Millisecond) == nil {
					s.checkClientError(c.engine.Run(t, txn.Options{}, func(tx *txn.Tx) error {
						return errors.Join(s.getValue(1)(tx), writeValues(tx))
					}))
				}
			})
		}
		for range 5 {
			s.runFor(s.random.drawAround(300 * time.Millisecond))
			for _, v := range sites[1] {
				s.killServer(v, false, time.Millisecond)
			}
		}
	}}.run(t)
}

// getValue returns a transaction function that reads a key on shard.
func (s *simulation) getValue(shard int) func(*txn.Tx) error {
	return func(tx *txn.Tx) error {
		_, err := tx.GetMany(s.findKey(shard))
		return err
	}
}
