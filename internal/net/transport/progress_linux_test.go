package transport

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestPartOfAFrameIsReportedAsProgress(t *testing.T) {
	first, second := startPair(t, Options{})
	first.mesh.Load().Send(2, &wire.PeerBatch{Sequence: 1, Messages: make([]byte, 4*maxReadBytesPerEvent)})
	second.expectEvent(t, 1, 1)
	if count := second.progressCount.Load(); count == 0 {
		t.Error("no progress was reported for a frame that takes several reads")
	}
}

func TestPartOfAFrameBeforeTheFirstReceiveIsReportedAsProgress(t *testing.T) {
	poller, err := NewPoller()
	requireNoError(t, err)
	defer poller.Close()
	accepted := make(chan *Conn, 1)
	listener, _ := startListener(t, Options{}, func(conn *Conn, _ *wire.Hello) { accepted <- conn })
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	requireNoError(t, err)
	defer func() { _ = socket.Close() }()
	hello := &wire.Hello{ProtocolVersion: wire.ProtocolVersion}
	stream, err := appendFrame(nil, hello, hello.SizeVT())
	requireNoError(t, err)
	_, err = socket.Write(stream)
	requireNoError(t, err)

	conn, progressCount := <-accepted, 0
	defer conn.Close()
	conn.Attach(poller, func([]byte) bool { return false })
	conn.SetProgressHandler(func() { progressCount++ })
	_, err = socket.Write(append(binary.LittleEndian.AppendUint32(nil, 1000), make([]byte, 100)...))
	requireNoError(t, err)
	go conn.Receive(new(wire.Hello)) //nolint:errcheck // fails when conn is closed

	// The Receive begins while the poller is not waiting.
	for !poller.hasRequests.Load() {
		time.Sleep(time.Millisecond)
	}
	for deadline := time.Now().Add(testTimeout); progressCount == 0; poller.Deliver() {
		if time.Now().After(deadline) {
			t.Fatal("no progress was reported for the first 100 bytes of a frame")
		}
		poller.Wait(0, time.Millisecond)
	}
}
