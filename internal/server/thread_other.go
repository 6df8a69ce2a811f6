//go:build !linux

package server

func getThreadID() int { return 0 }
