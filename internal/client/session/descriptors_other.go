//go:build !unix

package session

func getDirectConnectionLimit() int64 { return maxDirectConnections }
