package server

// While the layout has an unfinished restore, a server answers only administrative requests and maintenance
// sessions. Package backup describes the steps of a restore.

// isBlockedByRestore reports whether the session's requests for data are refused.
func (s *session) isBlockedByRestore() bool {
	return s.instance != nil && !s.isMaintenance && s.instance.layout.Load().IsRestoring()
}

// evictIfBlockedByRestore ends the session, with its watches and queued requests. It runs on the event loop.
func (s *session) evictIfBlockedByRestore() {
	if s.isBlockedByRestore() {
		s.isEvicted = true
		s.conn.Close()
	}
}
