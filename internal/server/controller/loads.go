package controller

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
)

// A shard's sustained load is the second lowest of its last loadWindowCount windows, so a burst or a hot set that
// moves within half a minute changes nothing.
const (
	loadWindow      = 5 * time.Second
	loadWindowCount = 7
)

// loadReading is the counters of one shard's leader.
type loadReading struct {
	leader                  uint32
	accessCount, entryCount uint64
	reportedAt              time.Time
}

// loadTracker measures the load of each shard.
type loadTracker struct {
	readings []loadReading // by shard
	readAt   time.Time
	windows  [][]placement.ShardLoad // oldest first; each by shard
}

// recordShards closes the current window if it is due. reportTimes is by server.
func (t *loadTracker) recordShards(shards []shardview.Shard, reportTimes map[uint32]time.Time, now time.Time) {
	if now.Sub(t.readAt) < loadWindow {
		return
	}
	readings, loads := make([]loadReading, len(shards)), make([]placement.ShardLoad, len(shards))
	for number, shard := range shards {
		readings[number] = loadReading{
			shard.Leader, shard.Latest.GetAccessCount(), shard.Latest.GetLastIndex(), reportTimes[shard.Leader],
		}
	}
	for number, previous := range t.readings {
		current := readings[number]
		seconds := current.reportedAt.Sub(previous.reportedAt).Seconds()
		if seconds > 0 && current.leader == previous.leader && current.accessCount >= previous.accessCount &&
			current.entryCount >= previous.entryCount {
			loads[number].AccessRate = float64(current.accessCount-previous.accessCount) / seconds
			loads[number].EntryRate = float64(current.entryCount-previous.entryCount) / seconds
		} else if len(t.windows) > 0 { // a new leader counts from zero
			loads[number] = t.windows[len(t.windows)-1][number]
		}
	}
	if t.readings != nil {
		t.windows = append(t.windows[max(len(t.windows)+1-loadWindowCount, 0):], loads)
	}
	t.readings, t.readAt = readings, now
}

// estimateLoads returns the sustained load of each shard, or nil until enough has been measured.
func (t *loadTracker) estimateLoads() []placement.ShardLoad {
	if len(t.windows) < loadWindowCount {
		return nil
	}
	loads := make([]placement.ShardLoad, len(t.readings))
	for shard := range loads {
		var accessRates, entryRates [loadWindowCount]float64
		for index, window := range t.windows {
			accessRates[index], entryRates[index] = window[shard].AccessRate, window[shard].EntryRate
		}
		slices.Sort(accessRates[:])
		slices.Sort(entryRates[:])
		loads[shard] = placement.ShardLoad{AccessRate: accessRates[1], EntryRate: entryRates[1]}
	}
	return loads
}
