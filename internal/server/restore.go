package server

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// During a restore, in a standby and in a fenced cluster, a server answers only administrative requests and maintenance
// sessions. Packages backup and standby describe the steps.

// isBlocked reports whether the session's requests for data are refused.
func (s *session) isBlocked() bool {
	return s.instance != nil && !s.isMaintenance && s.instance.layout.Load().RefusesApplications()
}

// evictIfBlocked ends the session, with its watches and queued requests. It runs on the event loop.
func (s *session) evictIfBlocked() {
	if s.isBlocked() {
		s.isEvicted = true
		s.conn.Close()
	}
}

// refuseBlockedRequest also ends a session that was not blocked at its Welcome, because a client looks for a promoted cluster only
// once it has lost its server. evictIfBlocked misses a session that had sent no request for the node.
func (s *session) refuseBlockedRequest() *wire.Failure {
	s.isCloseDue.Store(!s.wasBlocked)
	return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%s", s.instance.layout.Load().DescribeRefusal())
}
