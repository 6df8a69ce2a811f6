package gateway

import (
	"errors"
	"net/http"
	"slices"
	"time"
)

// streamChunkBytes is how much of a stream its reader must take within transferTimeout.
const streamChunkBytes = 1 << 20

// streamWriter fails a write once the reader has stopped reading. It has no deadline between writes.
type streamWriter struct{ http.ResponseWriter }

func (w streamWriter) runWithDeadline(write func() error) error {
	controller := http.NewResponseController(w.ResponseWriter)
	_ = controller.SetWriteDeadline(time.Now().Add(transferTimeout)) // if it fails, so does write
	if err := write(); err != nil {
		return err
	}
	return controller.SetWriteDeadline(time.Time{})
}

func (w streamWriter) Write(data []byte) (byteCount int, err error) {
	for chunk := range slices.Chunk(data, streamChunkBytes) {
		if err := w.runWithDeadline(func() error { _, err := w.ResponseWriter.Write(chunk); return err }); err != nil {
			return byteCount, err
		}
		byteCount += len(chunk)
	}
	return byteCount, nil
}

// FlushError is what http.ResponseController.Flush calls.
func (w streamWriter) FlushError() error {
	return w.runWithDeadline(http.NewResponseController(w.ResponseWriter).Flush)
}

// Flush implements http.Flusher.
func (w streamWriter) Flush() { _ = w.FlushError() } // the next write reports the error

// disableProxyBuffering makes nginx, and the proxies that follow it, pass each write on at once.
func disableProxyBuffering(header http.Header) {
	header.Set("X-Accel-Buffering", "no")
	header.Set("Cache-Control", "no-store, no-transform")
}

// startHTTPStream sends the response's header, and returns a function that writes and flushes. Until stop, an idle
// stream gets heartbeatText, which its readers must ignore.
func startHTTPStream(writer http.ResponseWriter, contentType, heartbeatText string) (write func([]byte) error, stop func()) {
	writer.Header().Set("Content-Type", contentType)
	disableProxyBuffering(writer.Header())
	stream, isWrapped := writer.(streamWriter)
	if !isWrapped {
		stream = streamWriter{writer}
	}
	writeAndFlush := func(data []byte) error {
		_, err := stream.Write(data)
		return errors.Join(err, stream.FlushError())
	}
	_ = writeAndFlush(nil) // the next write reports an error
	beats := startHeartbeat(func() error { return writeAndFlush([]byte(heartbeatText)) })
	return func(data []byte) error { return beats.runWrite(func() error { return writeAndFlush(data) }) }, beats.stop
}
