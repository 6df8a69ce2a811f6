package placement

import (
	"fmt"
	"testing"
)

// BenchmarkPlanGrowth times one plan for many new servers, and reports the result's balance.
func BenchmarkPlanGrowth(b *testing.B) {
	for _, c := range []struct{ from, to, shardCount int }{
		{5, 50, 1024}, {120, 1000, 1024}, {120, 240, 4096}, {120, 1000, 4096}, {999, 1000, 4096}, {120, 1000, 16384},
	} {
		b.Run(fmt.Sprintf("%d-%d/%d", c.from, c.to, c.shardCount), func(b *testing.B) {
			layout, err := NewLayout(1, newServers(1, c.from, 0), c.shardCount, 2)
			if err != nil {
				b.Fatal(err)
			}
			layout.Servers = append(layout.Servers, newServers(c.from+1, c.to-c.from, 0)...)
			planned := layout.CloneVT()
			for b.Loop() {
				planned.Shards = PlanTarget(layout, Cluster{})
			}
			_, leaderCount := findRange(countPositions(planned, 1))
			_, replicaCount := findRange(countPositions(planned, 5))
			_, peerCount := findRange(countPeers(planned))
			b.ReportMetric(float64(leaderCount*c.to)/float64(c.shardCount), "max/mean-leaders")
			b.ReportMetric(float64(replicaCount*c.to)/float64(5*c.shardCount), "max/mean-replicas")
			b.ReportMetric(float64(peerCount), "max-peers")
		})
	}
}
