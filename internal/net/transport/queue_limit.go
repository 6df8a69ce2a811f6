package transport

// queueLimit bounds the unwritten output of a connection. A frame of over half the limit, such as one large transaction of the
// change feed, is exempt while it is being written: otherwise the next frame would close every connection that is slower than its sender.
type queueLimit struct {
	// exemptBytes is at least the unwritten part of the largest such frame.
	exemptBytes int
}

// admitFrame reports whether a frame of frameBytes may follow queuedBytes.
func (l *queueLimit) admitFrame(frameBytes, queuedBytes, maxQueueBytes int) bool {
	if l.exemptBytes = min(l.exemptBytes, queuedBytes); queuedBytes-l.exemptBytes >= maxQueueBytes {
		return false
	}
	if frameBytes > maxQueueBytes/2 {
		l.exemptBytes = max(l.exemptBytes, frameBytes)
	}
	return true
}
