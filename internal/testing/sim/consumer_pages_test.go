package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Server 1 has the consumers, and their workers are clients of server 2. All get the same large transaction.
func TestPagesOfConsumersDoNotFloodALink(t *testing.T) {
	t.Parallel()
	const consumerCount, valueBytes, maxBytesInTransit = 24, 1_000_000, 20 << 20
	s, keys := startClusterWithConsumer(t, false), []string{"truck/1", "truck/2"}
	s.mustCommit(t, applyToKeys(keys, func(tx *txn.Tx, key string) error { return tx.Put(key, make([]byte, valueBytes)) }))
	s.runTask(func(c *client, running *task) {
		for index := range consumerCount {
			put := &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: fmt.Sprint(index), Cursor: feedcursor.Earliest}}
			if _, err := (changefeed.Client{Runtime: c}).PutConsumer(running, put); err != nil {
				t.Error(err)
			}
		}
	})
	const latency = 10 * time.Millisecond
	s.setLatencyBetweenSites([2][]*server{s.servers[:1], s.servers[1:2]}, latency)
	s.runFor(2 * time.Second)
	bytesInTransit, peakBytes := 0, 0
	s.triggers = []*trigger{{step: protocolStep{matches: func(batch *wire.PeerBatch) bool {
		byteCount := 0
		for _, response := range batch.ForwardedResponses {
			byteCount += len(response.Feed.GetPage())
		}
		bytesInTransit += byteCount
		peakBytes = max(peakBytes, bytesInTransit)
		s.runAfter(latency, func() { bytesInTransit -= byteCount })
		return false
	}}}}
	var receives []*task
	for index := range consumerCount {
		c := s.addClient(0)
		c.sessionServers = s.servers[1:2]
		receives = append(receives, c.startTask(func(running *task) {
			page, err := changefeed.Client{Runtime: c}.ReceiveBatch(running, &wire.ReceiveRequest{Consumer: fmt.Sprint(index), WaitMs: 5000})
			if err != nil || page.SizeVT() < len(keys)*valueBytes {
				t.Errorf("consumer %d got %d bytes and the error %v, expected the transaction", index, page.SizeVT(), err)
			}
		}))
	}
	s.waitUntil("every batch", 10*time.Second, func() error {
		if index := slices.IndexFunc(receives, func(receive *task) bool { return !receive.isFinished }); index >= 0 {
			return fmt.Errorf("consumer %d has no batch", index)
		}
		return nil
	})
	if peakBytes < len(keys)*valueBytes || peakBytes > maxBytesInTransit {
		t.Errorf("up to %d bytes were in transit, expected one transaction to %d", peakBytes, maxBytesInTransit)
	}
}
