package gateway

import (
	"net/http"
	"time"
)

// A slow caller would hold its bytes for minutes, and so block all large calls. Once the server has waited for it for
// slowTransferTime, its bytes count towards maxSlowBytes instead (journal/slow-clients-blocked-others.md).
const (
	slowTransferTime = time.Second
	maxSlowBytes     = 256 << 20
)

// runTransfer calls transfer, which waits for the caller and must not use r.
func (r *reservation) runTransfer(transfer func()) {
	if r.classIndex == 0 {
		transfer()
		return
	}
	startTime, moved := time.Now(), make(chan struct{})
	timer := time.AfterFunc(slowTransferTime-r.transferTime, func() {
		defer close(moved)
		r.moveToSlowBytes()
	})
	defer func() {
		if !timer.Stop() {
			<-moved
		}
		r.transferTime += time.Since(startTime)
	}()
	transfer()
}

func (r *reservation) moveToSlowBytes() {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.slowBytes+r.byteCount <= maxSlowBytes {
		b.slowBytes += r.byteCount
		r.slowBytes += r.byteCount
		r.setLocked(0, 0)
		b.grantWaitersLocked()
	}
}

// chargedWriter sends a response whose objects reads has reserved.
type chargedWriter struct {
	http.ResponseWriter
	reads *reservation
}

func (w chargedWriter) Write(data []byte) (byteCount int, err error) {
	if len(data) <= unchargedMessageBytes { // a heartbeat has its own goroutine
		return w.ResponseWriter.Write(data)
	}
	w.reads.runTransfer(func() { byteCount, err = w.ResponseWriter.Write(data) })
	return byteCount, err
}

// Flush implements http.Flusher.
func (w chargedWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() } // the next write reports the error

// Unwrap is what http.ResponseController calls.
func (w chargedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
