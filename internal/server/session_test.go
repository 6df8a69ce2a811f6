package server_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/server"
	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/wire"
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

func requireDisconnection(t *testing.T, socket net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, socket); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the server kept the connection open")
	}
}

func newReadRequest(keys ...string) *wire.Request {
	return &wire.Request{Id: 1, Read: &wire.ReadRequest{Keys: keys}}
}

func TestInvalidRequestIsRefusedAndSessionContinues(t *testing.T) {
	_, addresses := startCluster(t, 1, server.Config{})
	conn, _, _ := openSession(t, addresses[0])
	largeWrite := &wire.Part{Shard: keyspace.FindShard("a", shardCount), Writes: []*wire.Write{{Key: "a", Content: make([]byte, 2<<20)}}}
	for expected, request := range map[string]*wire.Request{
		"exactly one operation":     {Id: 1},
		"key size in bytes is 1025": newReadRequest(strings.Repeat("k", 1025)),
		"object size in bytes":      {Id: 1, Commit: &wire.Commit{AttemptTime: 1, Transaction: 1, Parts: []*wire.Part{largeWrite}}},
		"shard that does not exist": {Id: 1, Scan: &wire.ScanRequest{Shard: shardCount}},
		"names no operation":        {Id: 1, Admin: &wire.AdminRequest{}},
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
	for name, data := range map[string][]byte{
		"wrong checksum": {1, 0, 0, 0, 1, 2, 3, 4, 5},
		"oversized":      append(binary.LittleEndian.AppendUint32(nil, 1<<31), 0, 0, 0, 0),
		"slow header":    {9, 0},
		"slow payload":   {9, 0, 0, 0, 1, 2, 3, 4, 5},
	} {
		t.Log(name)
		_, socket, _ := openSession(t, addresses[0])
		_, err := socket.Write(data)
		requireSuccess(t, err)
		requireDisconnection(t, socket)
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
	if err := conn.Receive(new(wire.ResponseBatch)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Receive returned %v, expected a closed connection", err)
	}
}

func TestSlowReaderIsDisconnected(t *testing.T) {
	servers, addresses := startCluster(t, 1, server.Config{})
	data := dataset{valueBytes: 128 << 10}
	requireSuccess(t, data.write(newTestContext(t), addresses))
	conn, _, _ := openSession(t, addresses[0])
	waitUntil(t, func() error {
		for range 20 {
			if conn.Send(&wire.RequestBatch{Requests: []*wire.Request{newReadRequest(formatKey(0), formatKey(1))}}) != nil {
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
