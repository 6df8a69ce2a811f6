package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// watchBackend has one shard, in which every key has content. No object changes.
type watchBackend struct {
	Backend
	content []byte
}

func (watchBackend) Authenticate(string, *tls.ConnectionState, string) (*auth.Principal, error) {
	return auth.Anonymous, nil
}

func (b watchBackend) DialLocal(context.Context, *auth.Principal) (*transport.Conn, *wire.Welcome, error) {
	clientEnd, serverEnd := net.Pipe()
	go b.serveWatch(transport.NewConn(serverEnd, transport.Options{}))
	return transport.NewConn(clientEnd, transport.Options{}), &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: 1}, nil
}

func (b watchBackend) serveWatch(conn *transport.Conn) {
	defer conn.Close()
	for batch := new(wire.RequestBatch); conn.Receive(batch) == nil; batch = new(wire.RequestBatch) {
		reply := new(wire.ResponseBatch)
		for _, request := range batch.Requests {
			response := &wire.Response{Id: request.Id}
			for _, key := range request.GetRead().GetKeys() {
				response.Items = append(response.Items, &wire.Item{Key: key, Version: 1, Content: b.content})
			}
			switch watch := request.GetWatch(); {
			case len(watch.GetKeys()) > 0:
				reply.WatchFrames = append(reply.WatchFrames, &wire.WatchFrame{Id: watch.Id, Position: 1, ReloadShards: []uint32{0}})
			case watch.GetLoadedPosition() == 1 && watch.Position == 1:
				reply.WatchFrames = append(reply.WatchFrames, &wire.WatchFrame{Id: watch.Id, Position: 2, Consistent: true})
			}
			reply.Responses = append(reply.Responses, response)
		}
		_ = conn.Send(reply) // an error ends the next Receive
	}
}

// emptyCallPool drops the client's pooled channels, which cannot be used outside their bubble.
func emptyCallPool() {
	runtime.GC()
	runtime.GC()
}

// The other watchers read their first frames at 1 MiB/s, and in the control at 100 MiB/s.
func TestManySlowWatchersDoNotDelayALargeWatch(t *testing.T) {
	const watcherCount, valueBytes, maxLatency = 20, 1_000_000, 2 * slowTransferTime
	content := wire.Encode(&wire.Content{Value: bytes.Repeat([]byte("x"), valueBytes)})
	emptyCallPool() // of those that other tests have used
	checkLatency := func(timePerMiB time.Duration) (violation error) {
		defer emptyCallPool()
		bubble.Run(t, func(t *testing.T) {
			g := New(watchBackend{content: content}, nil, slog.New(slog.DiscardHandler), 16<<20)
			defer g.Close(t.Context())
			readFirstFrame := func(timePerMiB time.Duration) {
				request, frameBytes := httptest.NewRequest(http.MethodPost, "/v1/watch", http.NoBody), 0
				failure := g.streamJSON(t.Context(), request, []byte(`{"keys": ["a", "b", "c", "d", "e"]}`), func(frame []byte) error {
					frameBytes = len(frame)
					time.Sleep(timePerMiB * time.Duration(frameBytes) >> 20)
					return io.ErrClosedPipe
				})
				if frameBytes < 5*valueBytes {
					t.Errorf("a watcher got %d bytes and the failure %v, expected five objects of %d", frameBytes, failure, valueBytes)
				}
			}
			var watchers sync.WaitGroup
			defer watchers.Wait()
			for range watcherCount {
				watchers.Go(func() { readFirstFrame(timePerMiB) })
				time.Sleep(time.Millisecond)
			}
			startTime := time.Now()
			readFirstFrame(0)
			if latency := time.Since(startTime); latency > maxLatency {
				violation = fmt.Errorf("beside %d watchers that take %v per MiB, a first frame took %v, expected at most %v", watcherCount, timePerMiB, latency, maxLatency)
			}
		})
		return violation
	}
	if err := checkLatency(10 * time.Millisecond); err != nil {
		t.Fatalf("the control failed: %v", err)
	}
	knownbug.ExpectFailure(t, checkLatency(time.Second))
}
