package server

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
