package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// zoneRoundTrips has the round trips between three zones, in milliseconds. The clients are in the first.
var zoneRoundTrips = [3][3]time.Duration{{0, 30, 50}, {30, 0, 70}, {50, 70, 0}}

func findZone(v *server) int { return int(v.id) % len(zoneRoundTrips) }

// startDistantZones returns once the layout's first choices lead.
func startDistantZones(t *testing.T, serverCount int, preferredZones ...string) *depotCluster {
	c := startDepotClusterWith(t, hotRoundTrip/2, serverCount, 8)
	c.changeLayout(func(layout *wire.Layout) {
		for _, info := range layout.Servers {
			info.Zone = fmt.Sprint("zone", findZone(c.getServer(info.Id)))
		}
		if err := placement.SetPreferredZones(layout, preferredZones); err != nil {
			t.Fatal(err)
		}
		layout.Shards = placement.PlanTarget(layout, placement.Cluster{})
	})
	c.waitForConvergence()
	for _, v := range c.servers {
		v.extraClientLatency = zoneRoundTrips[0][findZone(v)] * time.Millisecond / 2
		for _, other := range c.listOtherServers(v) {
			c.getLink(v.id, other.id).distance = zoneRoundTrips[findZone(v)][findZone(other)] * time.Millisecond / 2
		}
	}
	for _, v := range c.servers { // so that no link has a round trip from before
		c.killServer(v, false, 100*time.Millisecond)
		c.advance(3 * time.Second)
		c.waitForConvergence()
	}
	c.advance(10 * time.Second)
	return c
}

func (c *depotCluster) countLeadersByZone() (counts [3]int) {
	for _, v := range c.servers {
		if p := v.findProcess(0); p != nil {
			counts[findZone(v)] += p.node.CountLedShards()
		}
	}
	return counts
}

func TestServerThatIsAloneInItsZoneIsHealthy(t *testing.T) {
	t.Parallel()
	c := startDistantZones(t, 5)
	electionCount := c.sumCounter("elections")
	c.createDepot("depot", true)
	reassignments := c.startReassignments("depot", 2, 20*time.Second)
	c.advance(20*time.Second + hotTimeout)
	c.expectCommits(reassignments, hotTimeout)
	if counts := c.countLeadersByZone(); counts[0] == 0 || c.sumCounter("elections") > electionCount {
		t.Errorf("the zones lead %v shards after %d elections, expected some in each and none", counts, c.sumCounter("elections")-electionCount)
	}
	alone := c.getServer(3)
	for _, other := range c.listOtherServers(alone) {
		c.getLink(alone.id, other.id).extraLatency += 200 * time.Millisecond
	}
	if c.advance(3 * time.Second); c.countLeadersByZone()[0] > 0 {
		t.Error("the server still leads after its network has become slow")
	}
}

// The nearest quorum of zone0 is 30 ms away.
func TestCommitInThePreferredZoneTakesOneQuorumRoundTrip(t *testing.T) {
	t.Parallel()
	const maxMedian = 40 * time.Millisecond
	for _, serverCount := range []int{6, 15} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			t.Parallel()
			c := startDistantZones(t, serverCount, "zone0")
			expectMedians := func() {
				t.Helper()
				var streams []*stream
				for _, keyCount := range []int{1, 4} {
					streams = append(streams, c.startStream(fmt.Sprint(keyCount, " keys"), 100, 3*time.Second, func() func(*txn.Tx) error {
						return rewriteObjects(listNumberedKeys(fmt.Sprint(c.random.Uint64(), "/"), keyCount))
					}))
				}
				c.advance(3*time.Second + hotTimeout)
				for _, result := range streams {
					if c.expectCommits(result, time.Second); findPercentile(result.latencies, 50) > maxMedian {
						t.Errorf("%s: the median is %v, expected at most %v", result.name, findPercentile(result.latencies, 50), maxMedian)
					}
				}
			}
			expectMedians()
			for _, v := range c.servers {
				if findZone(v) == 0 {
					c.killServer(v, true, 10*time.Second)
				}
			}
			during := c.startStream("without zone0", 20, 25*time.Second, func() func(*txn.Tx) error {
				return rewriteObjects([]string{fmt.Sprint(c.random.Uint64())})
			})
			c.advance(30 * time.Second)
			c.expectCommits(during, hotTimeout)
			expectMedians()
		})
	}
}
