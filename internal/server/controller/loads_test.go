package controller

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// addLoad gives the shards that leader had at first ten times the load of the others, for duration.
func (f *fakeCluster) addLoad(leader int, duration time.Duration) {
	for range duration / time.Second {
		f.mutex.Lock()
		for shard := range f.accessCounts {
			if f.accessCounts[shard] += 100; shard%len(f.layout.Servers) == leader {
				f.accessCounts[shard] += 900
			}
		}
		f.mutex.Unlock()
		time.Sleep(time.Second)
	}
}

func TestLeadersFollowSustainedLoadButNoMovingHotSet(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 5)
		// A step of addLoad at the instant of a poll would fall into either window, so the load would not be constant.
		time.Sleep(5*time.Second + time.Millisecond)
		version := f.GetLayout().Version
		for period := range 20 {
			f.addLoad(period%5, 20*time.Second)
		}
		if f.GetLayout().Version != version {
			t.Fatal("the layout has changed for a hot set that moves every 20 s")
		}
		f.addLoad(0, 2*time.Minute)
		layout, hotCounts := f.GetLayout(), map[uint32]int{}
		for shard := 0; shard < len(layout.Shards); shard += 5 {
			hotCounts[layout.Shards[shard].Servers[0]]++
		}
		for server, count := range hotCounts {
			if count > 4 {
				t.Errorf("server %d leads %d of the 12 busy shards, expected at most 4", server, count)
			}
		}
		if f.addLoad(0, 5*time.Minute); f.GetLayout().Version != layout.Version || f.copyCount > 0 {
			t.Errorf("the layout has kept changing under a constant load, with %d copies", f.copyCount)
		}
	})
}
