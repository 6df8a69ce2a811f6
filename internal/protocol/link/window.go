package link

import "github.com/dalmoor-freight/qgraph/internal/base/fifo"

// Window counts the bytes that one sender of bulk data has sent to Server, until that has echoed their flush. Bulk data
// shares a link with votes and replication, and a link whose queue overflows is reset.
type Window struct {
	Server    uint32
	flushes   []windowFlush // oldest first
	sentBytes int
}

type windowFlush struct {
	round     uint64
	byteCount int
}

// RecordSent adds byteCount bytes of the next flush to w, unless they are for this server.
func (t *Table) RecordSent(w *Window, byteCount int) {
	if w.Server == t.process.Server {
		return
	}
	if len(w.flushes) == 0 || w.flushes[len(w.flushes)-1].round != t.round {
		w.flushes = append(w.flushes, windowFlush{round: t.round})
	}
	w.flushes[len(w.flushes)-1].byteCount += byteCount
	w.sentBytes += byteCount
}

// IsWindowFull reports whether w has at least limitBytes. It then asks for an echo, if that would free a part of w.
func (t *Table) IsWindowFull(w *Window, limitBytes int) bool {
	for len(w.flushes) > 0 && w.flushes[0].round <= t.GetEchoedRound(w.Server) {
		w.sentBytes -= w.flushes[0].byteCount
		w.flushes = fifo.RemoveAt(w.flushes, 0)
	}
	isFull := w.sentBytes >= limitBytes
	if isFull && len(w.flushes) > 0 {
		t.Ping(w.Server)
	}
	return isFull
}
