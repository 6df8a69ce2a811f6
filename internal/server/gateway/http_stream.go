package gateway

import (
	"errors"
	"net/http"
	"time"
)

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
	controller := http.NewResponseController(writer)
	writeAndFlush := func(data []byte) error {
		_ = controller.SetWriteDeadline(time.Now().Add(transferTimeout)) // if it fails, so does Write
		_, err := writer.Write(data)
		return errors.Join(err, controller.Flush(), controller.SetWriteDeadline(time.Time{}))
	}
	_ = writeAndFlush(nil) // the next write reports an error
	beats := startHeartbeat(func() error { return writeAndFlush([]byte(heartbeatText)) })
	return func(data []byte) error { return beats.runWrite(func() error { return writeAndFlush(data) }) }, beats.stop
}
