package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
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
	requestedAt := map[uint64]time.Time{}
	requestLock := func(id uint64) {
		requestedAt[id] = time.Now()
		lock := &wire.LockRequest{Member: id, Priority: id, Parts: parts, ConflictCount: 2}
		requireSuccess(t, conn.Send(&wire.RequestBatch{Requests: []*wire.Request{{Id: id, Operation: &wire.Request_Lock{Lock: lock}}}}))
	}
	for id := uint64(1); id <= grantCount; id++ {
		requestLock(id)
	}
	time.Sleep(2 * time.Second) // as on a slow link
	receivedGrantCount := 0
	for answeredCount := 0; answeredCount < grantCount; {
		var batch wire.ResponseBatch
		requireSuccess(t, conn.Receive(&batch))
		for _, response := range batch.Responses {
			keys := response.Grant.GetStaleKeys()
			for _, item := range response.Items {
				keys = append(keys, item.Key)
			}
			switch slices.Sort(keys); {
			case slices.Equal(keys, expectedKeys):
				receivedGrantCount++
				answeredCount++
			case response.Failure.GetCode() == wire.Code_CODE_OVERLOADED:
				answeredCount++
			case response.Grant.GetLock() != 0 && len(keys) == 0 && time.Since(requestedAt[response.Id]) > timeouts.Backstop:
				requestLock(response.Id) // a lock is granted without copies if a shard has not answered in time
			default:
				t.Fatalf("response %d has the keys %v and the failure %v, expected a grant with %v", response.Id, keys, response.Failure, expectedKeys)
			}
		}
	}
	if receivedGrantCount == 0 {
		t.Errorf("all %d requests were refused, expected grants", grantCount)
	}
}
