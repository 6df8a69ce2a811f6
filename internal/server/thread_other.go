//go:build !linux

package server

// readThreadStatistics returns no statistics on this system, so the event loop is never paced.
func readThreadStatistics() threadStatistics { return threadStatistics{} }
