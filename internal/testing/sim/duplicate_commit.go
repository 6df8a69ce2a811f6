package sim

import (
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// findKey returns a key on shard that no workload uses.
func (s *simulation) findKey(shard int) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprint("script/", suffix); int(keyspace.FindShard(key, uint32(s.config.shardCount))) == shard {
			return key
		}
	}
}

// injectDuplicateCommit plays a client that breaks rule S3 and sends one attempt to several servers.
// Its answers prove nothing, so only the log audit and the liveness checks judge the result.
func (s *simulation) injectDuplicateCommit() {
	commit := &wire.Commit{Priority: s.maxClusterTime}
	commit.SetAttemptID(s.maxClusterTime, s.random.Uint64())
	commit.Transaction = s.random.Uint64() | 1
	for shard := range s.config.shardCount {
		if shard == s.config.shardCount-1 || s.random.drawBool(0.6) {
			commit.Parts = append(commit.Parts, &wire.Part{Shard: uint32(shard), Writes: []*wire.Write{{Key: s.findKey(shard)}}})
		}
	}
	for range 2 + s.random.IntN(2) {
		c, delay := s.addClient(0), drawElement(s.random, 0, s.config.networkLatency, s.drawFaultDuration())
		s.startTask(func(t *task) {
			if t.sleep(delay) == nil {
				_, _, _ = c.Call(t, &wire.Request{Operation: &wire.Request_Commit{Commit: commit}}, txn.CallOptions{ClusterID: s.layout.ClusterId})
			}
		})
	}
}
