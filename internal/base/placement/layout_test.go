package placement

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestNewLayoutIsEvenAndDeterministic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 60 {
		faultTolerance := random.IntN(4)
		serverCount, shardCount := 2*faultTolerance+1+random.IntN(40), 1+random.IntN(300)
		layout := newTestLayout(t, serverCount, 0, shardCount, faultTolerance)
		checkSets(t, layout, 1)
		mean := float64(shardCount*layout.CountReplicas()) / float64(serverCount)
		if lowest, highest := findRange(countPositions(layout, layout.CountReplicas())); float64(highest-lowest) > max(2, 2*peerTolerance*mean) {
			t.Errorf("%d servers, %d shards, F=%d: %d to %d replicas per server", serverCount, shardCount, faultTolerance, lowest, highest)
		}
		if lowest, highest := findRange(countPositions(layout, 1)); highest-lowest > 1 {
			t.Errorf("%d servers, %d shards, F=%d: %d to %d leaders per server", serverCount, shardCount, faultTolerance, lowest, highest)
		}
		if layout.String() != newTestLayout(t, serverCount, 0, shardCount, faultTolerance).String() {
			t.Errorf("%d servers, %d shards, F=%d: two calls gave different layouts", serverCount, shardCount, faultTolerance)
		}
	}
}

func TestNewLayoutBoundsPeersAndSpreadsFailover(t *testing.T) {
	for zoneCount, zoneLimit := range map[int]int{0: 1, 2: 3, 3: 2, 5: 1, 8: 1} {
		layout := newTestLayout(t, 120, zoneCount, 1024, 2)
		checkSets(t, layout, zoneLimit)
		if lowest, highest := findRange(countPeers(layout)); lowest < 8 || highest > 20 {
			t.Errorf("%d zones: %d to %d peers per server", zoneCount, lowest, highest)
		}
		successorCounts := map[[2]uint32]int{}
		for _, set := range layout.Shards {
			pair := [2]uint32(set.Servers[:2])
			if successorCounts[pair]++; successorCounts[pair] > 3 {
				t.Fatalf("%d zones: server %d succeeds server %d in more than 3 shards", zoneCount, pair[1], pair[0])
			}
		}
	}
}

func TestNewLayoutSpreadsUnevenZones(t *testing.T) {
	servers := newServers(1, 20, 0)
	for index, server := range servers {
		server.Zone = string("aabbbbcccccccccccccc"[index])
	}
	layout, err := NewLayout(1, servers, 256, 2)
	if err != nil {
		t.Fatal(err)
	}
	checkSets(t, layout, 2)
}

func TestNewLayoutRefusesBadInput(t *testing.T) {
	for expected, test := range map[string]struct{ firstID, secondID, shardCount int }{
		"needs at least 5 servers": {1, 0, 16},
		"shard count is 0":         {1, 4, 0},
		"two servers have ID 3":    {1, 3, 16},
		"must be positive":         {0, 4, 16},
	} {
		servers := newServers(test.firstID, 3, 0)
		if test.secondID > 0 {
			servers = append(servers, newServers(test.secondID, 3, 0)...)
		}
		if _, err := NewLayout(1, servers, test.shardCount, 2); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected one that contains %q", err, expected)
		}
	}
}
