package server

import (
	"context"

	clientsession "github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/idempotencygc"
)

// startIdempotencyCollector starts deleting the expired idempotency keys of the shards that this server leads.
func (s *Server) startIdempotencyCollector(ctx context.Context) {
	connect := func(ctx context.Context) (*clientsession.Session, error) {
		config := s.newSessionConfig()
		config.DisableDiscovery = true
		return clientsession.Connect(ctx, config)
	}
	s.tasks.Go(func() {
		idempotencygc.Collector{Connect: connect, IsLeader: s.IsLeader, Retention: txn.IdempotencyRetention, Logger: s.logger}.Run(ctx)
	})
}
