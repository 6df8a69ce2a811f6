package server_test

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

// Each case requests about twice the output queue at once, and then follows the server's replacements as a client does.
func TestResultsThatExceedTheOutputQueueAreDeferred(t *testing.T) {
	const key = "changed"
	shard := keyspace.FindShard(key, shardCount)
	newValidation := func(options *wire.RefreshOptions) *wire.Request {
		part := &wire.Part{Shard: shard}
		if options.GetContinuation() == 0 {
			part.Reads = []*wire.Read{{Key: key, Version: 1}}
		}
		return &wire.Request{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: []*wire.Part{part}, Refresh: options}}}
	}
	for name, test := range map[string]struct {
		requestCount, valueBytes int
		newRequest               func() *wire.Request
	}{
		"refreshes":   {70, 1_000_000, func() *wire.Request { return newValidation(new(wire.RefreshOptions)) }},
		"refusals":    {1200, 60_000, func() *wire.Request { return newValidation(nil) }},
		"many reads":  {3000, 30_000, func() *wire.Request { return newReadRequest(key) }},
		"small reads": {4000, 15_000, func() *wire.Request { return newReadRequest(key) }},
	} {
		t.Run(name, func(t *testing.T) {
			_, addresses := startCluster(t, 1, server.Config{})
			waitUntil(t, func() error {
				return runWithClient(t.Context(), addresses, func(client *qgraph.Client) error {
					return client.Update(t.Context(), func(tx *qgraph.Tx) error { return tx.Put(key, make([]byte, test.valueBytes)) })
				})
			})
			conn, _, _ := openSession(t, addresses[0])
			var lastID uint64
			sendRequest := func(request *wire.Request) {
				lastID++
				request.Id = lastID
				requireSuccess(t, conn.Send(&wire.RequestBatch{Requests: []*wire.Request{request}}))
			}
			for range test.requestCount {
				sendRequest(test.newRequest())
			}
			time.Sleep(2 * time.Second) // as on a slow link
			for answeredCount := 0; answeredCount < test.requestCount; {
				var batch wire.ResponseBatch
				requireSuccess(t, conn.Receive(&batch))
				for _, response := range batch.Responses {
					items := append(response.Items, response.Failure.GetItems()...)
					switch code := response.Failure.GetCode(); {
					case len(items) == 1 && len(items[0].Content) >= test.valueBytes, len(response.Failure.GetStaleKeys()) == 1:
						answeredCount++
					case response.Refresh.GetContinuation() != 0:
						sendRequest(newValidation(&wire.RefreshOptions{Continuation: response.Refresh.Continuation}))
					case code == wire.Code_CODE_RETRY, code == wire.Code_CODE_OVERLOADED, code == wire.Code_CODE_STALE: // an expired continuation
						sendRequest(test.newRequest())
					default:
						t.Fatalf("got %v, expected the object, its key, or a request to ask again", response)
					}
				}
			}
		})
	}
}
