package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestGrowingAndShrinkingMoveLittleMoreThanTheMinimum(t *testing.T) {
	for _, test := range []struct{ serverCount, addedCount, zoneCount int }{{10, 20, 0}, {9, 21, 3}, {120, 24, 0}, {120, 24, 3}, {120, 1, 0}, {5, 1, 0}} {
		layout := newTestLayout(t, test.serverCount, test.zoneCount, 1024, 2)
		added := newServers(test.serverCount+1, test.addedCount, test.zoneCount)
		layout.Servers = append(layout.Servers, added...)
		mean := 5120 / float64(len(layout.Servers))
		if copyCount, minimum := rebalance(t, layout, Cluster{}), mean*float64(test.addedCount); float64(copyCount) > 1.15*minimum {
			t.Errorf("%+v: growing copied %d replicas; the minimum is %.0f", test, copyCount, minimum)
		}
		checkSets(t, layout, 2)
		if lowest, highest := findRange(countPositions(layout, 5)); float64(lowest) < 0.85*mean || float64(highest) > 1.15*mean {
			t.Errorf("%+v: %d to %d replicas per server", test, lowest, highest)
		}
		if lowest, highest := findRange(countPositions(layout, 1)); highest-lowest > 1 {
			t.Errorf("%+v: %d to %d leaders per server", test, lowest, highest)
		}
		if copyCount, minimum := drainAndRemove(t, layout, added); float64(copyCount) > 1.15*float64(minimum) {
			t.Errorf("%+v: shrinking copied %d replicas; the minimum is %d", test, copyCount, minimum)
		}
	}
}

func TestRandomChangesKeepZonesAndPeersAndConverge(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 2))
		zoneCount := []int{0, 3}[seed%2]
		layout, nextID := newTestLayout(t, 60, zoneCount, 512, 2), 61
		for range 12 {
			if count := 1 + random.IntN(3); random.IntN(2) == 0 {
				layout.Servers = append(layout.Servers, newServers(nextID, count, zoneCount)...)
				nextID += count
				rebalance(t, layout, Cluster{})
			} else {
				drainAndRemove(t, layout, slices.Clone(layout.Servers[random.IntN(len(layout.Servers)-count):][:count]))
			}
			checkSets(t, layout, 2)
			if _, highest := findRange(countPeers(layout)); highest > 20 {
				t.Errorf("seed %d: a server has %d peers", seed, highest)
			}
			if copyCount := rebalance(t, layout, Cluster{}); copyCount > 0 {
				t.Errorf("seed %d: a second plan copied %d replicas", seed, copyCount)
			}
		}
	}
}

func TestBytesAreBalancedButNoiseMovesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	layout := newTestLayout(t, 20, 0, 512, 2)
	cluster := Cluster{ShardBytes: make([]uint64, 512)}
	for shard, set := range layout.Shards {
		cluster.ShardBytes[shard] = 1 << 30
		if slices.Contains(set.Servers, 1) {
			cluster.ShardBytes[shard] = 3 << 30
		}
	}
	rebalance(t, layout, cluster)
	mebibytes := map[uint32]int{}
	for shard, set := range layout.Shards {
		for _, id := range set.Servers {
			mebibytes[id] += int(cluster.ShardBytes[shard] >> 20)
		}
		cluster.ShardBytes[shard] += random.Uint64N(cluster.ShardBytes[shard] / 5)
	}
	if lowest, highest := findRange(mebibytes); float64(highest) > 1.15*float64(lowest) {
		t.Errorf("servers hold %d to %d MiB", lowest, highest)
	}
	if copyCount := rebalance(t, layout, cluster); copyCount > 0 {
		t.Errorf("size changes of up to 20%% copied %d replicas", copyCount)
	}
}

func TestLostServersAreReplacedAndDownServersAreNot(t *testing.T) {
	layout := newTestLayout(t, 12, 0, 256, 2)
	before := countPositions(layout, 5)
	layout.Forgotten = []uint32{2}
	copyCount := rebalance(t, layout, Cluster{Health: map[uint32]Health{1: Lost, 3: Down}})
	after := countPositions(layout, 5)
	if after[1] != 0 || after[2] != 0 || after[3] != before[3] || copyCount != before[1]+before[2] {
		t.Errorf("copied %d replicas; counts before %v, after %v", copyCount, before, after)
	}
}

func TestSpareServerReplacesOneOfTwoLostServers(t *testing.T) {
	layout := newTestLayout(t, 6, 0, 64, 2)
	rebalance(t, layout, Cluster{Health: map[uint32]Health{1: Lost, 2: Lost}})
	checkSets(t, layout, 1)
	if counts := countPositions(layout, 5); counts[3]+counts[4]+counts[5]+counts[6] != 4*64 {
		t.Errorf("replica counts are %v, expected 64 on each live server", counts)
	}
}

func TestNewZoneReceivesAReplicaOfEveryShard(t *testing.T) {
	layout := newTestLayout(t, 8, 2, 128, 2)
	for _, server := range newServers(9, 4, 0) {
		server.Zone = "new"
		layout.Servers = append(layout.Servers, server)
	}
	rebalance(t, layout, Cluster{})
	checkSets(t, layout, 2)
}

func TestOutageOfManyServersReplacesNone(t *testing.T) {
	layout := newTestLayout(t, 12, 3, 16, 2)
	downtimes := map[uint32]time.Duration{1: time.Hour, 4: time.Hour, 7: time.Second}
	if health := ClassifyServers(layout, downtimes, time.Minute); health[1] != Lost || health[7] != Down || health[2] != Live {
		t.Errorf("with 3 of 12 servers down, health is %v", health)
	}
	downtimes[10] = time.Hour
	if health := ClassifyServers(layout, downtimes, time.Minute); health[1] != Down {
		t.Errorf("with 4 of 12 servers down, health is %v", health)
	}
}

func TestStepWaitsForTransfersInProgress(t *testing.T) {
	layout := newTestLayout(t, 5, 0, 256, 2)
	layout.Servers = append(layout.Servers, newServers(6, 1, 0)...)
	target, states := PlanTarget(layout, Cluster{}), newSettledStates(layout, Cluster{})
	if _, changeCount := PlanStep(layout, target, Cluster{}, states, 0); changeCount != 0 {
		t.Fatalf("a move limit of 0 allowed %d changes", changeCount)
	}
	for range 3 { // the states never advance
		layout.Shards, _ = PlanStep(layout, target, Cluster{}, states, 1000)
	}
	if count := countPositions(layout, 5)[6]; count != slotCount {
		t.Fatalf("server 6 is receiving %d replicas, expected %d", count, slotCount)
	}
	cluster := Cluster{Health: map[uint32]Health{6: Lost}}
	layout.Shards, _ = PlanStep(layout, PlanTarget(layout, cluster), cluster, states, 1000)
	if count := countPositions(layout, 5)[6]; count != 0 {
		t.Errorf("%d transfers to the lost server 6 were not cancelled", count)
	}
}
