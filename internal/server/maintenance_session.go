package server

import (
	"context"
	"sync"

	clientsession "github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// maintenanceSession is the server's own client of its cluster, which is served during a restore too.
type maintenanceSession struct {
	mutex     sync.Mutex
	connected *clientsession.Session // nil until its first use
	isClosed  bool
}

func (s *Server) getMaintenanceSession(ctx context.Context) (_ *clientsession.Session, err error) {
	m := &s.maintenance
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return nil, txn.ErrClosed
	}
	if m.connected == nil {
		config := s.newSessionConfig()
		config.IsMaintenance = true
		m.connected, err = clientsession.Connect(ctx, config)
	}
	return m.connected, err
}

func (m *maintenanceSession) close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed = true; m.connected != nil {
		m.connected.Close()
	}
}
