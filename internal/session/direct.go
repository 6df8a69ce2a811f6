package session

import (
	"context"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// maxDirectConnections bounds the direct connections of all clients in a process, so that the
	// application keeps its file descriptors.
	maxDirectConnections = 4096
	// A direct connection closes when it has been unused for directIdleTimeout. A server that could
	// not be reached is not dialed again for as long.
	directIdleTimeout = 10 * time.Second
	// directDialTimeout is how long a call waits for a new connection before it uses the home server.
	directDialTimeout = 50 * time.Millisecond
)

var directConnectionCount atomic.Int64

// directServer is a server other than the home server.
type directServer struct {
	address    string
	dialed     chan struct{} // closed once connection is final
	connection *connection   // nil if the dial failed
	usedAt     time.Duration // guarded by Session.mutex
}

// getDirectConnection returns nil if there is no connection to address soon.
func (s *Session) getDirectConnection(ctx context.Context, address string, clusterID uint64) *connection {
	server := s.openDirectServer(address, clusterID)
	if server == nil {
		return nil
	}
	select {
	case <-server.dialed:
	default:
		_ = s.Sleep(ctx, directDialTimeout, server.dialed) // the caller checks ctx
	}
	return server.findConnection()
}

func (s *Session) openDirectServer(address string, clusterID uint64) *directServer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	server := s.directServers[address]
	if server == nil {
		if s.config.DisableDiscovery || directConnectionCount.Load() >= maxDirectConnections || s.lifetime.Err() != nil {
			return nil
		}
		directConnectionCount.Add(1)
		server = &directServer{address: strings.Clone(address), dialed: make(chan struct{})}
		s.directServers[server.address] = server
		s.goroutines.Go(func() { s.runDirectServer(server, clusterID) })
	}
	server.usedAt = s.GetMonotonicTime()
	return server
}

// findConnection returns nil if server is nil or is not connected yet.
func (server *directServer) findConnection() *connection {
	if server == nil {
		return nil
	}
	select {
	case <-server.dialed:
		return server.connection
	default:
		return nil
	}
}

// findResponsiveConnection is findConnection, but also returns nil if server may have failed.
func (server *directServer) findResponsiveConnection() *connection {
	if c := server.findConnection(); c != nil && c.isResponsive() {
		return c
	}
	return nil
}

// runDirectServer dials server, and removes it when it is idle or its connection has failed.
func (s *Session) runDirectServer(server *directServer, clusterID uint64) {
	result := s.dialAddress(s.lifetime, server.address, dialTarget{clusterID: clusterID, rejectsUnhealthyHome: true})
	if result.err == nil {
		c := newConnection(s, result, 0)
		c.isDirect, server.connection = true, c
		s.goroutines.Go(func() {
			defer context.AfterFunc(s.lifetime, c.conn.Close)()
			c.receiveBatches()
		})
		defer c.retire()
	}
	close(server.dialed)
	for isExpired := false; !isExpired; {
		isExpired = s.Sleep(s.lifetime, directIdleTimeout, nil) != nil || server.connection == nil || server.connection.isUnusable()
		s.mutex.Lock()
		if isExpired = isExpired || s.GetMonotonicTime()-server.usedAt >= directIdleTimeout; isExpired {
			delete(s.directServers, server.address)
			directConnectionCount.Add(-1)
		}
		s.mutex.Unlock()
	}
}

func (c *connection) isUnusable() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pending == nil || c.isUnhealthyHome.Load()
}
