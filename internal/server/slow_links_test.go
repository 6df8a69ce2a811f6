package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

func TestServerAnswersWhileAFrameIsArriving(t *testing.T) {
	_, addresses := startCluster(t, 1, server.Config{})
	conn, socket, _ := openSession(t, addresses[0])
	_, err := socket.Write(append(encodeHeader(1<<20), make([]byte, 1000)...))
	requireSuccess(t, err)
	var batch wire.ResponseBatch
	if requireSuccess(t, conn.Receive(&batch)); len(batch.Responses) > 0 {
		t.Errorf("got %v, expected an empty batch", &batch)
	}
}

func TestReadsThatExceedTheOutputQueueAreDeferred(t *testing.T) {
	const readCount = 100 // of 1 MiB each, which is three times the queue
	_, addresses := startCluster(t, 1, server.Config{})
	dataset{valueBytes: 128 << 10}.writeSeparately(t, addresses)
	conn, _, _ := openSession(t, addresses[0])
	for index := range readCount {
		request := newReadRequest()
		for keyIndex := range 8 {
			request.GetRead().Keys = append(request.GetRead().Keys, formatKey(keyIndex))
		}
		request.Id = uint64(index + 1)
		requireSuccess(t, conn.Send(&wire.RequestBatch{Requests: []*wire.Request{request}}))
	}
	time.Sleep(2 * time.Second) // as on a slow link
	for answeredCount := 0; answeredCount < readCount; {
		var batch wire.ResponseBatch
		requireSuccess(t, conn.Receive(&batch))
		for _, response := range batch.Responses {
			if code := response.Failure.GetCode(); len(response.Items) == 0 && code != wire.Code_CODE_RETRY && code != wire.Code_CODE_OVERLOADED {
				t.Fatalf("got %v, expected objects or a request to repeat the read", response)
			}
		}
		answeredCount += len(batch.Responses)
	}
}

func TestIdleClientIsToldOfAServerThatJoins(t *testing.T) {
	servers, addresses := startCluster(t, 1, server.Config{})
	conn, _, _ := openSession(t, addresses[0])
	config := servers[0].config
	config.Name, config.FS, config.ListenAddress, config.HTTPAddress, config.JoinAddresses = "joined", vfs.NewMem(), "127.0.0.1:0", "", addresses
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- server.Run(ctx, config) }()
	defer func() {
		cancel()
		t.Log("the joined server has ended:", <-result)
	}()
	for batch := new(wire.ResponseBatch); len(batch.Addresses) != 2; {
		batch.Reset()
		requireSuccess(t, conn.Receive(batch))
	}
}
