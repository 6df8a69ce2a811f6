package server_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

// openSession returns a client connection and its socket, on which a test can write any bytes.
func openSession(t *testing.T, address string) (*transport.Conn, net.Conn, *wire.Welcome) {
	t.Helper()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	requireSuccess(t, err)
	requireSuccess(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	conn, welcome := transport.NewConn(socket, transport.Options{}), new(wire.Welcome)
	t.Cleanup(conn.Close)
	requireSuccess(t, errors.Join(conn.Send(&wire.Hello{ProtocolVersion: wire.ProtocolVersion}), conn.Receive(welcome)))
	return conn, socket, welcome
}

func sendRequest(t *testing.T, conn *transport.Conn, request *wire.Request) *wire.Response {
	t.Helper()
	requireSuccess(t, conn.Send(&wire.RequestBatch{Requests: []*wire.Request{request}}))
	for {
		var batch wire.ResponseBatch
		if requireSuccess(t, conn.Receive(&batch)); len(batch.Responses) > 0 {
			return batch.Responses[0]
		}
	}
}

// requireRejection expects a failure that contains message, and then the end of the connection.
func requireRejection(t *testing.T, conn *transport.Conn, message string) {
	t.Helper()
	var batch wire.ResponseBatch
	for len(batch.Responses) == 0 {
		requireSuccess(t, conn.Receive(&batch))
	}
	if response := batch.Responses[0]; response.Id != 0 || !strings.Contains(response.Failure.GetMessage(), message) {
		t.Errorf("response is %v, expected ID 0 and a failure with %q", response, message)
	}
	if err := conn.Receive(new(wire.ResponseBatch)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Receive returned %v, expected a closed connection", err)
	}
}

func newReadRequest(keys ...string) *wire.Request {
	return &wire.Request{Id: 1, Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: keys}}}
}

func TestInvalidRequestIsRefusedAndSessionContinues(t *testing.T) {
	_, addresses := startCluster(t, 1, server.Config{})
	conn, _, _ := openSession(t, addresses[0])
	largeWrite := &wire.Part{Shard: keyspace.FindShard("a", shardCount), Writes: []*wire.Write{{Key: "a", Content: make([]byte, 2<<20)}}}
	for expected, request := range map[string]*wire.Request{
		"exactly one operation":     {Id: 1},
		"key size in bytes is 1025": newReadRequest(strings.Repeat("k", 1025)),
		"object size in bytes":      {Id: 1, Operation: &wire.Request_Commit{Commit: &wire.Commit{AttemptTime: 1, Transaction: 1, Parts: []*wire.Part{largeWrite}}}},
		"shard that does not exist": {Id: 1, Operation: &wire.Request_Scan{Scan: &wire.ScanRequest{Shard: shardCount}}},
		"names no operation":        {Id: 1, Operation: &wire.Request_Admin{Admin: &wire.AdminRequest{}}},
	} {
		if failure := sendRequest(t, conn, request).Failure; !strings.Contains(failure.GetMessage(), expected) {
			t.Errorf("failure is %v, expected %q", failure, expected)
		}
	}
	if response := sendRequest(t, conn, newReadRequest("a")); len(response.Items) != 1 {
		t.Errorf("response to a valid read: %v", response)
	}
}

func TestMalformedOrSlowFrameEndsOnlyItsSession(t *testing.T) {
	_, addresses := startCluster(t, 1, server.Config{FrameTimeout: 200 * time.Millisecond})
	idle, _, _ := openSession(t, addresses[0])
	for _, test := range []struct {
		data    []byte
		message string
	}{
		{[]byte{1, 0, 0, 0, 1, 2, 3, 4, 5}, "checksum"},
		{encodeHeader(1 << 31), "frame too large: 2147483648 bytes"},
		{[]byte{9, 0}, "within 200ms"},
		{[]byte{9, 0, 0, 0, 1, 2, 3, 4, 5}, "within 200ms"},
	} {
		conn, socket, _ := openSession(t, addresses[0])
		_, err := socket.Write(test.data)
		requireSuccess(t, err)
		requireRejection(t, conn, test.message)
	}
	if response := sendRequest(t, idle, newReadRequest("a")); len(response.Items) != 1 {
		t.Errorf("response on the idle session: %v", response)
	}
}

func TestFrameOfMillionsOfEmptyRequestsEndsSession(t *testing.T) {
	_, addresses := startCluster(t, 1, server.Config{})
	conn, _, _ := openSession(t, addresses[0])
	batch := new(wire.RequestBatch)
	batch.ProtoReflect().SetUnknown(bytes.Repeat([]byte{0x0a, 0}, 2<<20)) // field 1, length 0
	requireSuccess(t, conn.Send(batch))
	requireRejection(t, conn, "2097152 messages and strings")
}

func encodeHeader(payloadBytes uint32) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, payloadBytes), 0, 0, 0, 0)
}

func TestMalformedHelloIsAnswered(t *testing.T) {
	_, addresses := startServers(t, 1, server.Config{})
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", addresses[0])
	requireSuccess(t, err)
	_, err = socket.Write([]byte("GET / HTTP/1.1\r\n\r\n"))
	conn, welcome := transport.NewConn(socket, transport.Options{}), new(wire.Welcome)
	defer conn.Close()
	if requireSuccess(t, errors.Join(err, conn.Receive(welcome))); !strings.Contains(welcome.Failure.GetMessage(), "expected the Hello") {
		t.Errorf("got %v, expected a failure", welcome)
	}
}

// Sessions of a server without a cluster are read by goroutines, and the others by the event loop.
func TestIncompleteFramesShareOneBudget(t *testing.T) {
	for name, start := range map[string]func(*testing.T, int, server.Config) ([]*testServer, []string){"new": startServers, "running": startCluster} {
		t.Run(name, func(t *testing.T) {
			const frameBytes = 80 << 20 // the budget is 16 MiB, and one frame
			// The timeout of the first frame would free its memory without any budget.
			servers, addresses := start(t, 1, server.Config{MemoryBytes: 256 << 20, FrameTimeout: time.Hour})
			incomplete := append(encodeHeader(frameBytes), make([]byte, frameBytes-1)...)
			first, socket, _ := openSession(t, addresses[0])
			_, err := socket.Write(incomplete)
			requireSuccess(t, err)
			waitForPage(t, servers[0].config.HTTPAddress, "/metrics", "qgraph_incomplete_frame_bytes 8.38")

			second, socket, _ := openSession(t, addresses[0])
			written := make(chan error, 1)
			go func() {
				_, err := socket.Write(incomplete)
				written <- err
			}()
			for range 3 { // the server confirms that it is alive
				var batch wire.ResponseBatch
				if requireSuccess(t, second.Receive(&batch)); len(batch.Responses) > 0 || len(written) > 0 {
					t.Fatalf("got %v and %d finished writes, expected that the second frame waits", &batch, len(written))
				}
			}
			waitForPage(t, servers[0].config.HTTPAddress, "/metrics", "qgraph_incomplete_frame_bytes 8.38")
			_, err = servers[0].callAdmin(t, &wire.AdminRequest{GetLayout: true})
			requireSuccess(t, err)
			third, _, _ := openSession(t, addresses[0])
			medium := newReadRequest()
			medium.Id, medium.GetRead().Keys = 1, []string{strings.Repeat("k", 1<<20)}
			if response := sendRequest(t, third, medium); response.Id != medium.Id {
				t.Errorf("got %.200v, expected the answer to a request of 1 MiB", response)
			}

			first.Close()
			requireSuccess(t, <-written)
			second.Close()
			waitForPage(t, servers[0].config.HTTPAddress, "/metrics", "qgraph_incomplete_frame_bytes 0\n")
		})
	}
}

func TestSlowReaderIsDisconnected(t *testing.T) {
	servers, addresses := startCluster(t, 1, server.Config{})
	data := dataset{valueBytes: 128 << 10}
	data.writeSeparately(t, addresses)
	const smallKey, smallValueBytes = "small", 17 << 10 // large enough to be deferred
	waitUntil(t, func() error {
		return runWithClient(t.Context(), addresses, func(client *qgraph.Client) error {
			return client.Update(t.Context(), func(tx *qgraph.Tx) error { return tx.Put(smallKey, make([]byte, smallValueBytes)) })
		})
	})
	conn, _, _ := openSession(t, addresses[0])
	// The large reads ask for twice the output queue. The later ones are small, which bounds the server's work.
	const largeReadCount = 256
	readCount := 0
	waitUntil(t, func() error {
		for range 100 {
			request := newReadRequest(smallKey)
			if readCount++; readCount <= largeReadCount {
				request = newReadRequest(formatKey(0), formatKey(1))
			}
			if conn.Send(&wire.RequestBatch{Requests: []*wire.Request{request}}) != nil {
				return nil
			}
		}
		return errors.New("the server keeps a client that reads nothing")
	})
	requireSuccess(t, data.read(newTestContext(t), t, addresses))
	waitForPage(t, servers[0].config.HTTPAddress, "/metrics", "qgraph_slow_client_disconnections_total 1")
}

func TestConnectionLimitSparesPeers(t *testing.T) {
	servers, addresses := startCluster(t, 3, server.Config{MaxConnections: 4})
	var conns []*transport.Conn
	var welcome *wire.Welcome
	for welcome.GetFailure() == nil && len(conns) <= 4 {
		conns = append(conns, nil)
		conns[len(conns)-1], _, welcome = openSession(t, addresses[0])
	}
	if welcome.Failure.GetCode() != wire.Code_CODE_OVERLOADED {
		t.Fatalf("connection %d got %v", len(conns), welcome)
	}
	servers[1].stop()
	servers[1].start(t)
	servers[1].waitUntilReady(t)
	servers[0].waitUntilReady(t)
	for _, conn := range conns {
		conn.Close()
	}
	dataset{}.waitForWrite(t, addresses[:1])
}

func TestLargeReadsAreSpreadOverIterations(t *testing.T) {
	_, addresses := startCluster(t, 1, server.Config{})
	data := dataset{valueBytes: 256 << 10}
	requireSuccess(t, data.write(newTestContext(t), addresses))
	conn, _, _ := openSession(t, addresses[0])
	const readCount = 64
	batch := &wire.RequestBatch{}
	for index := range readCount {
		batch.Requests = append(batch.Requests, newReadRequest(formatKey(index%objectCount)))
		batch.Requests[index].Id = uint64(index + 1)
	}
	requireSuccess(t, conn.Send(batch))
	for answeredCount := 0; answeredCount < readCount; {
		var responses wire.ResponseBatch
		requireSuccess(t, conn.Receive(&responses))
		if size, limit := responses.SizeVT(), 10<<20; size > limit {
			t.Errorf("one iteration sent %d bytes, expected at most %d", size, limit)
		}
		for _, response := range responses.Responses {
			if response.Failure.GetCode() == wire.Code_CODE_RETRY { // it has waited too long on a slow machine
				requireSuccess(t, conn.Send(&wire.RequestBatch{Requests: batch.Requests[response.Id-1 : response.Id]}))
			} else if answeredCount++; len(response.Items) != 1 {
				t.Fatalf("read %d returned %d items and the failure %v", response.Id, len(response.Items), response.Failure)
			} else if !bytes.Contains(response.Items[0].Content, data.buildValue(int(response.Id-1)%objectCount)) {
				t.Errorf("read %d returned another value", response.Id)
			}
		}
	}
}

func TestPausedFrameDoesNotBlockAnother(t *testing.T) {
	const frameBytes = 66 << 20 // the budget is 16 MiB, and 64 MiB for slow frames
	servers, addresses := startCluster(t, 1, server.Config{MemoryBytes: 256 << 20})
	incomplete := append(encodeHeader(frameBytes), make([]byte, frameBytes-1)...)
	var conns []*transport.Conn
	for _, expectedBytes := range []string{"6.917", "1.383", "1.383"} {
		conn, socket, _ := openSession(t, addresses[0])
		_, err := socket.Write(incomplete)
		requireSuccess(t, err)
		waitForPage(t, servers[0].config.HTTPAddress, "/metrics", "qgraph_incomplete_frame_bytes "+expectedBytes)
		conns = append(conns, conn)
	}
	requireRejection(t, conns[1], "arrives slowly")
}
