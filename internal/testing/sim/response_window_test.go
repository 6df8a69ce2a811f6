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

// Many clients of server 2 load a megabyte each from server 1. What it sends within one round trip has to wait in the link's queue.
func TestLargeResponsesDoNotFloodALink(t *testing.T) {
	t.Parallel()
	const clientCount, latency, maxBytesInTransit = 18, 150 * time.Millisecond, 12 << 20
	for _, kind := range []string{"prefix", "key", "live_query"} {
		t.Run(kind, func(t *testing.T) {
			s := startSingleLeaderCluster(t)
			var keys []string
			for index := range clientCount {
				keys = append(keys, fmt.Sprintf("{%d}/object", index))
			}
			for chunk := range slices.Chunk(keys, 10) {
				s.mustCommit(t, applyToKeys(chunk, func(tx *txn.Tx, key string) error { return tx.Put(key, make([]byte, keyspace.MaxObjectBytes-100)) }))
			}
			for _, divisor := range []time.Duration{16, 8, 4, 2, 1} { // the failure detector follows a gradual change
				s.setLatencyBetweenSites([2][]*server{s.servers[:1], s.servers[1:2]}, latency/divisor)
				s.runFor(2 * time.Second)
			}
			bytesInTransit, peakBytes := 0, 0
			s.triggers = []*trigger{{step: protocolStep{matches: func(batch *wire.PeerBatch) bool {
				byteCount := len(batch.Messages)
				for _, push := range batch.WatchPushes {
					byteCount += push.SizeVT()
				}
				bytesInTransit += byteCount
				peakBytes = max(peakBytes, bytesInTransit)
				s.runAfter(latency, func() { bytesInTransit -= byteCount })
				return false
			}}}}
			var loads []*task
			for _, key := range keys {
				options := map[string]txn.WatchOptions{
					"prefix": {Prefixes: []string{key}}, "key": {Keys: []string{key}}, "live_query": {Keys: []string{key}, Counters: []string{"c"}},
				}[kind]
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
