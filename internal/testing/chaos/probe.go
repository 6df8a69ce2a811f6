package chaos

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

const (
	probeSeries = "probes"
	probeRate   = 100
	// minStall is the shortest probe that is kept.
	minStall = 100 * time.Millisecond
)

// prober measures availability. A probe writes new objects on two known shards, so that it meets no
// conflict, and repeats that until it commits.
type prober struct {
	prefixes []string // by shard

	mutex  sync.Mutex
	stalls []Stall
}

// Stall is a probe that took long.
type Stall struct {
	Shards    [2]uint32     `json:"shards"`
	Start     time.Duration `json:"start_ns"`
	Duration  time.Duration `json:"duration_ns"`
	LastError string        `json:"last_error,omitempty"`
}

// listShardPrefixes returns, for each shard, a key prefix that maps to it.
func listShardPrefixes(prefix string, shardCount uint32) []string {
	prefixes := make([]string, shardCount)
	for tag, missingCount := 0, shardCount; missingCount > 0; tag++ {
		candidate := fmt.Sprintf("%s{%d}/", prefix, tag)
		if shard := keyspace.FindShard(candidate, shardCount); prefixes[shard] == "" {
			prefixes[shard] = candidate
			missingCount--
		}
	}
	return prefixes
}

func newProber(prefix string, shardCount uint32) *prober {
	return &prober{prefixes: listShardPrefixes(prefix+"probe/", shardCount)}
}

func (p *prober) newStream(clients []*qgraph.Client, start time.Time) generator.Stream {
	return generator.Stream{Name: probeSeries, Rate: probeRate, MaxInFlight: maxRequestsInFlight, Execute: func(ctx context.Context, request generator.Request) generator.Outcome {
		random, shardCount := request.Random, uint32(len(p.prefixes))
		client := clients[random.IntN(len(clients))]
		stall := Stall{Shards: [2]uint32{random.Uint32N(shardCount), random.Uint32N(shardCount)}, Start: time.Since(start)}
		err := retryUntilSuccess(ctx, func() error {
			name := strconv.FormatUint(random.Uint64(), 36)
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			err := client.Update(ctx, func(tx *qgraph.Tx) error {
				_ = tx.Put(p.prefixes[stall.Shards[0]]+name, nil) // an error prevents the commit
				return tx.Put(p.prefixes[stall.Shards[1]]+name, nil)
			})
			if err != nil {
				stall.LastError = fmt.Sprintf("%v (session server %s)", err, client.Address())
			}
			return err
		})
		if stall.Duration = time.Since(start) - stall.Start; stall.Duration >= minStall {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.stalls = append(p.stalls, stall)
		}
		err, _ = classifyError(err)
		return generator.Outcome{Err: err}
	}}
}

// summarize returns the longest stalls of healthy shards, and sets LongestStall of each fault.
func (p *prober) summarize(faults []Fault) []Stall {
	const maxStallCount = 10
	var healthy []Stall
	for _, stall := range p.stalls {
		stall = stall.findLongestHealthyPart(faults)
		healthy = append(healthy, stall)
		for i := range faults {
			if fault := &faults[i]; stall.Start < fault.Recovered && stall.Start+stall.Duration > fault.Start {
				fault.LongestStall = max(fault.LongestStall, stall.Duration)
			}
		}
	}
	slices.SortFunc(healthy, func(a, b Stall) int { return int(b.Duration - a.Duration) })
	return healthy[:min(len(healthy), maxStallCount)]
}

// findLongestHealthyPart removes the periods in which a fault had taken the majority of a probed shard.
func (s Stall) findLongestHealthyPart(faults []Fault) Stall {
	longest := s
	longest.Duration = 0
	start, end := s.Start, s.Start+s.Duration
	considerPart := func(partEnd time.Duration) {
		if partEnd-start > longest.Duration {
			longest.Start, longest.Duration = start, partEnd-start
		}
	}
	for _, fault := range faults {
		if fault.lostShards[s.Shards[0]] || fault.lostShards[s.Shards[1]] {
			considerPart(min(end, fault.Start))
			start = max(start, fault.Recovered)
		}
	}
	considerPart(end)
	return longest
}
