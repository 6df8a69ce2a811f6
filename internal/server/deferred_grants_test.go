package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

// Each request has read the same objects as absent, so each grant has their copies.
func TestGrantsThatExceedTheOutputQueueHaveOnlyTheKeysOfTheirCopies(t *testing.T) {
	const grantCount, keyCount = 100, 8 // 1 MiB per grant, which is three times the queue in total
	_, addresses := startCluster(t, 1, server.Config{})
	dataset{valueBytes: 128 << 10}.writeSeparately(t, addresses)
	conn, _, welcome := openSession(t, addresses[0])
	var expectedKeys []string
	var parts []*wire.Part
	for index := range keyCount {
		key := formatKey(index)
		part := wire.OpenPart(&parts, keyspace.FindShard(key, welcome.ShardCount))
		part.Reads, expectedKeys = append(part.Reads, &wire.Read{Key: key, Absent: true}), append(expectedKeys, key)
	}
	for id := uint64(1); id <= grantCount; id++ {
		lock := &wire.LockRequest{Member: id, Priority: id, Parts: parts, ConflictCount: 2}
		requireSuccess(t, conn.Send(&wire.RequestBatch{Requests: []*wire.Request{{Id: id, Operation: &wire.Request_Lock{Lock: lock}}}}))
	}
	time.Sleep(2 * time.Second) // as on a slow link
	receivedGrantCount := 0
	for answeredCount := 0; answeredCount < grantCount; {
		var batch wire.ResponseBatch
		requireSuccess(t, conn.Receive(&batch))
		for _, response := range batch.Responses {
			if response.Failure.GetCode() == wire.Code_CODE_OVERLOADED {
				continue
			}
			receivedGrantCount++
			keys := response.Grant.GetStaleKeys()
			for _, item := range response.Items {
				keys = append(keys, item.Key)
			}
			if slices.Sort(keys); !slices.Equal(keys, expectedKeys) {
				t.Fatalf("response %d has the keys %v and the failure %v, expected a grant with %v", response.Id, keys, response.Failure, expectedKeys)
			}
		}
		answeredCount += len(batch.Responses)
	}
	if receivedGrantCount == 0 {
		t.Errorf("all %d requests were refused, expected grants", grantCount)
	}
}
