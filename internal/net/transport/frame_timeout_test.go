package transport

import (
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestFrameTimeoutIsALowestRate(t *testing.T) {
	message := &wire.Content{Value: make([]byte, 4*FrameProgressBytes)}
	frame, err := appendFrame(nil, message, message.SizeVT())
	if err != nil {
		t.Fatal(err)
	}
	for bytesPerSecond, expected := range map[int]error{FrameProgressBytes / 4: nil, FrameProgressBytes / 16: errFrameTimeout} {
		bubble.Run(t, func(t *testing.T) {
			sender, receiver := net.Pipe()
			conn, done := NewConn(receiver, Options{FrameTimeout: 10 * time.Second}), make(chan struct{})
			go func() {
				defer close(done)
				for chunk := range slices.Chunk(frame, bytesPerSecond) {
					_, _ = sender.Write(chunk) // fails after the timeout
					time.Sleep(time.Second)
				}
			}()
			if err := conn.Receive(new(wire.Content)); !errors.Is(err, expected) {
				t.Errorf("at %d bytes/s: got %v, expected %v", bytesPerSecond, err, expected)
			}
			conn.Close()
			<-done
		})
	}
}
