package chaos

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// Transactions on healthy and on lost shards update the same 50 depots while three servers of one
// replica set fail. Only a depot that an attempt in doubt has locked may refuse the healthy ones.
func TestHealthyShardsKeepTheirRateOnHotDepots(t *testing.T) {
	for _, test := range []struct {
		name     string
		shard    int
		isSilent bool
		// outsiderCount servers outside the replica set fail too, among them coordinators.
		outsiderCount int
	}{
		{"system shard killed", 0, false, 0},
		{"other shard paused", 1, true, 0},
		{"coordinators paused too", 0, true, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			if !*isLong {
				t.Parallel()
			}
			f := newFixture(t, chooseSize(8, 20), chooseSize(4, 20))
			stop, restart := f.local.Kill, f.local.Restart
			if test.isSilent {
				stop, restart = f.local.Pause, f.local.Resume
			}
			replicas := f.layout.Shards[test.shard].Servers
			servers := slices.Clone(replicas[:3])
			for _, server := range f.layout.Servers {
				if len(servers) < 3+test.outsiderCount && !slices.Contains(replicas, server.Id) {
					servers = append(servers, server.Id)
				}
			}
			f.measureHotDepots(servers, stop, restart)
		})
	}
}

func (f *fixture) measureHotDepots(servers []uint32, stop, restart func(index int) error) {
	healthy, lost := f.splitShards(servers)
	var depots []string
	for index := range 50 {
		depots = append(depots, healthy[index%len(healthy)]+"depot/"+strconv.Itoa(index))
	}
	newStream := func(name string, rate float64, shipmentPrefixes []string) generator.Stream {
		return f.newStream(name, rate, func(random *rand.Rand) []string {
			return []string{drawKey(random, shipmentPrefixes), drawKey(random, healthy), drawKey(random, healthy), drawElement(random, depots)}
		})
	}
	rate := chooseSize(50, 0.8**depotRate)
	load := f.startStreams(newStream("healthy", rate, healthy), newStream("lost", rate/4, lost))
	outageStart := load.waitSeconds(chooseSize(2, 8))
	f.apply(stop, servers)
	load.waitSeconds(chooseSize(4, 20))
	report, err := f.local.GetStatus(f.Context())
	f.check(err)
	blockedCount := f.countBlockedKeys(depots)
	outageEnd := load.waitSeconds(0)
	f.apply(restart, servers)
	f.check(f.local.WaitUntilReady(f.newTimeoutContext()))
	series := load.stop()

	before, during := series["healthy"].SummarizeRange(1, outageStart), series["healthy"].SummarizeRange(outageStart, outageEnd)
	settled := series["healthy"].SummarizeRange(outageStart+3, outageEnd)
	f.Logf("%d of %d shards lost; healthy: %.0f/s, p99 %v ms before; %.0f/s, p99 %v ms during, p99 %v ms after its first 3 s; errors: healthy %v, lost %v",
		len(lost), len(f.prefixes), before.PerSecond, before.P99, during.PerSecond, during.P99, settled.P99, series["healthy"].Errors, series["lost"].Errors)
	f.Logf("in doubt: %d votes hold %d objects, among them %d of %d depots", report.Pending.AttemptCount, report.Pending.LockedObjectCount, blockedCount, len(depots))
	checkTarget(f.T, "percentage of healthy transactions that failed", 100*float64(during.Misses)/float64(during.Misses+during.Completed), 5)
	if settled.Completed == 0 || blockedCount > int(report.Pending.LockedObjectCount) {
		f.Error("healthy shards must commit, except on objects that attempts in doubt have locked")
	}
	_, err = status.Caller{}.WaitUntil(f.newTimeoutContext(), f.local.GetAddresses(), checkNothingPending)
	f.check(err)
	if count := f.countBlockedKeys(depots); count > 0 {
		f.Errorf("%d depots are still blocked after the outage", count)
	}
}

// countBlockedKeys counts the keys that a new client cannot update.
func (f *fixture) countBlockedKeys(keys []string) int {
	client := timedClient{f.connect(), 10 * time.Second}
	var blockedCount atomic.Int64
	var group sync.WaitGroup
	for _, key := range keys {
		group.Go(func() {
			if client.update(func(tx *qgraph.Tx) error { return incrementAll(tx, key) }) != nil {
				blockedCount.Add(1)
			}
		})
	}
	group.Wait()
	return int(blockedCount.Load())
}
