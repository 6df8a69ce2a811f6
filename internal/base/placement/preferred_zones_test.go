package placement

import (
	"slices"
	"testing"
)

func TestReplicaSetsFollowThePreferredZonesAndBack(t *testing.T) {
	for _, zoneCount := range []int{3, 5, 8} {
		layout := newTestLayout(t, 24, zoneCount, 1024, 2)
		rebalance(t, layout, Cluster{})
		if err := SetPreferredZones(layout, []string{"zone2", "zone0"}); err != nil {
			t.Fatal(err)
		}
		loads := make([]ShardLoad, len(layout.Shards))
		for shard := range 40 {
			loads[shard] = ShardLoad{AccessRate: 5000, EntryRate: 2000}
		}
		for _, cluster := range []Cluster{{}, {Loads: loads}} {
			if copyCount := rebalance(t, layout, cluster); cluster.Loads == nil && copyCount > 0 {
				t.Errorf("%d zones: %d replicas were copied, expected none", zoneCount, copyCount)
			}
			compareRanks := func(x, y uint32) int {
				return rankZone(layout, layout.FindServer(x).Zone) - rankZone(layout, layout.FindServer(y).Zone)
			}
			for shard, set := range layout.Shards {
				if !slices.IsSortedFunc(set.Servers, compareRanks) {
					t.Fatalf("%d zones: shard %d has the order %v, expected zone2 and then zone0 first", zoneCount, shard, set.Servers)
				}
			}
			counts := countPositions(layout, 1)
			for _, server := range layout.Servers {
				if server.Zone != "zone2" {
					delete(counts, server.Id)
				}
			}
			if lowest, highest := findRange(counts); cluster.Loads == nil && zoneCount <= 5 && highest-lowest > 1 {
				t.Errorf("%d zones: the servers of zone2 lead %d to %d shards, expected equally many", zoneCount, lowest, highest)
			}
		}
		if err := SetPreferredZones(layout, nil); err != nil {
			t.Fatal(err)
		}
		rebalance(t, layout, Cluster{})
		if lowest, highest := findRange(countPositions(layout, 1)); lowest == 0 || highest-lowest > 1 {
			t.Errorf("%d zones: without a preference, servers lead %d to %d shards, expected equally many", zoneCount, lowest, highest)
		}
	}
}

func TestUnknownOrRepeatedZoneIsRefused(t *testing.T) {
	layout := newTestLayout(t, 6, 3, 16, 2)
	for _, zones := range [][]string{{"zone3"}, {""}, {"zone1", "zone1"}} {
		if err := SetPreferredZones(layout, zones); err == nil || layout.PreferredZones != nil {
			t.Errorf("the zones %q gave %v, expected an error and no change", zones, err)
		}
	}
}
