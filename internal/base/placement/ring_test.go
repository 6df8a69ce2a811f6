package placement

import "testing"

func TestNewLayoutReplicatesOverFourLinksPerServer(t *testing.T) {
	for _, zoneCount := range []int{0, 3, 5} {
		for _, serverCount := range []int{15, 120} {
			links := map[[2]uint32]bool{}
			for _, set := range newTestLayout(t, serverCount, zoneCount, 1024, 2).Shards {
				for _, follower := range set.Servers[1:] {
					links[[2]uint32{set.Servers[0], follower}], links[[2]uint32{follower, set.Servers[0]}] = true, true
				}
			}
			if len(links) != 4*serverCount {
				t.Errorf("%d servers in %d zones replicate over %d directed links, expected %d", serverCount, zoneCount, len(links), 4*serverCount)
			}
		}
	}
}
