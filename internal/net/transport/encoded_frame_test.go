package transport

import (
	"net"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The receiver starts late, so the socket accepts some frames, then a part of one, and then none.
func TestEncodedFramesArriveInOrder(t *testing.T) {
	const frameCount, releasesField, pingField = 400, 3, 4
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	sender, receiver := NewConn(wrapSocket(dialed), Options{}), NewConn(wrapSocket(accepted), Options{})
	defer sender.Close()
	defer receiver.Close()
	newRelease := func(index int) *wire.Release {
		return &wire.Release{Transaction: uint64(index), Shards: slices.Repeat([]uint32{uint32(index % 26)}, index*index)}
	}
	for index := range frameCount {
		frame, release := NewFrame(), newRelease(index)
		frame.AppendMessage(releasesField, release, release.SizeVT())
		frame.AppendFlag(pingField)
		if err := sender.SendFrame(frame); err != nil {
			t.Fatal(err)
		}
	}
	for index := range frameCount {
		payload, err := receiver.ReceivePayload()
		if err != nil {
			t.Fatal(err)
		}
		expected := wire.Encode(&wire.RequestBatch{Releases: []*wire.Release{newRelease(index)}, Ping: true})
		if string(payload) != string(expected) {
			t.Fatalf("frame %d differs: it has %d bytes, expected %d", index, len(payload), len(expected))
		}
	}
}
