package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Many clients of server 2 load the same megabyte from server 1. What it sends within one round trip has to wait in the link's queue.
func TestLargeResponsesDoNotFloodALink(t *testing.T) {
	const clientCount, latency, maxBytesInTransit = 60, 50 * time.Millisecond, 12 << 20
	for _, kind := range []string{"prefix", "key"} {
		t.Run(kind, func(t *testing.T) {
			s := startSingleLeaderCluster(t)
			key := "{t}/object"
			s.mustCommit(t, func(tx *txn.Tx) error { return tx.Put(key, make([]byte, keyspace.MaxObjectBytes-100)) })
			options := txn.WatchOptions{Keys: []string{key}}
			if kind == "prefix" {
				options = txn.WatchOptions{Prefixes: []string{"{t}/"}}
			}
			s.setLatencyBetweenSites([2][]*server{s.servers[:1], s.servers[1:2]}, latency/8)
			s.runFor(time.Second)
			s.setLatencyBetweenSites([2][]*server{s.servers[:1], s.servers[1:2]}, latency)
			s.runFor(2 * time.Second)
			bytesInTransit, peakBytes := 0, 0
			s.triggers = []*trigger{{step: protocolStep{matches: func(batch *wire.PeerBatch) bool {
				byteCount := len(batch.Messages)
				bytesInTransit += byteCount
				peakBytes = max(peakBytes, bytesInTransit)
				s.runAfter(latency, func() { bytesInTransit -= byteCount })
				return false
			}}}}
			var loads []*task
			for range clientCount {
				c := s.addClient(0)
				c.sessionServers = s.servers[1:2]
				loads = append(loads, c.startTask(func(running *task) {
					watch, err := c.engine.Watch(running, options)
					if err == nil {
						defer watch.Close()
						_, err = watch.Next(running)
					}
					if err != nil {
						t.Error(err)
					}
				}))
			}
			s.waitUntil("every first frame", 10*time.Second, func() error {
				if index := slices.IndexFunc(loads, func(load *task) bool { return !load.isFinished }); index >= 0 {
					return fmt.Errorf("watch %d has no frame", index)
				}
				return nil
			})
			if peakBytes < keyspace.MaxObjectBytes/2 || peakBytes > maxBytesInTransit {
				t.Errorf("up to %d bytes were in transit, expected one object to %d", peakBytes, maxBytesInTransit)
			}
		})
	}
}
