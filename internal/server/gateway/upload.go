package gateway

import (
	"context"
	"io"
	"time"

	"github.com/coder/websocket"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// uploadReader reads a large message of the client protocol. The client's ping waits behind that message, so it sends
// empty messages, each of which is an empty batch or an empty chunk.
type uploadReader struct {
	io.Reader
	ctx         context.Context
	socket      *websocket.Conn
	timer       *time.Timer // restarts after each transport.FrameProgressBytes
	byteCount   int         // since then
	confirmedAt time.Time
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer[:min(len(buffer), chunkBytes)]) // the library fills the whole buffer
	if r.byteCount += count; r.byteCount >= transport.FrameProgressBytes {
		r.byteCount = 0
		r.timer.Reset(transferTimeout)
	}
	if err == nil && time.Since(r.confirmedAt) >= timeouts.Poll {
		r.confirmedAt = time.Now()
		err = r.socket.Write(r.ctx, websocket.MessageBinary, nil)
	}
	return count, err
}
