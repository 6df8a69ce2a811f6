package server_test

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

// With its previous values, one transaction has 48 MB, which exceeds the connection's queue.
func TestLargestTransactionOfTheFeedReachesASlowClient(t *testing.T) {
	const objectCount, valueBytes, pageID = 16, 1_000_000, 1
	_, addresses := startCluster(t, 1, server.Config{})
	ctx, value := newTestContext(t), make([]byte, valueBytes)
	var cursor string
	requireSuccess(t, runWithClient(ctx, addresses, func(client *qgraph.Client) (err error) {
		requireSuccess(t, client.EnableChanges(ctx, qgraph.ChangeRetention{PreviousPrefixes: []string{""}}))
		for index := range objectCount {
			requireSuccess(t, client.Update(ctx, func(tx *qgraph.Tx) error { return tx.Put(formatKey(index), value) }))
		}
		cursor, err = client.GetLatestCursor(ctx)
		return errors.Join(err, client.Update(ctx, func(tx *qgraph.Tx) (err error) {
			for index := range objectCount {
				err = errors.Join(err, tx.AddRef(formatKey(index), qgraph.Ref{Label: "next", Key: "a"}), tx.Put(formatKey(objectCount+index), value))
			}
			return err
		}))
	}))
	conn, _, _ := openSession(t, addresses[0])
	sendFeedRequest := func(id uint64, request *wire.FeedRequest) {
		requireSuccess(t, conn.Send(&wire.RequestBatch{Requests: []*wire.Request{{Id: id, Operation: &wire.Request_Feed{Feed: request}}}}))
	}
	sendFeedRequest(pageID, &wire.FeedRequest{Read: &wire.ReadFeedRequest{After: cursor, WaitMs: 20_000}})
	for index := range uint64(20) { // as on a slow link, these responses wait behind the page
		time.Sleep(100 * time.Millisecond)
		sendFeedRequest(pageID+1+index, &wire.FeedRequest{ListConsumers: true})
	}
	for {
		var batch wire.ResponseBatch
		requireSuccess(t, conn.Receive(&batch))
		for _, response := range batch.Responses {
			if response.Id != pageID {
				continue
			}
			if pageBytes := len(response.Feed.GetPage()); pageBytes < 3*objectCount*valueBytes {
				t.Errorf("the page has %d bytes and the failure %v, expected the whole transaction", pageBytes, response.Failure)
			}
			return
		}
	}
}
