//go:build !linux

package server

// threadMonitor has no statistics on this system, so the event loop is never paced.
type threadMonitor struct{}

func (*threadMonitor) readStatistics() threadStatistics { return threadStatistics{} }
