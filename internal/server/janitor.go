package server

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/janitor"
	clientsession "github.com/dalmoor-freight/qgraph/internal/session"
	"github.com/dalmoor-freight/qgraph/internal/txn"
)

// startJanitor starts deleting the expired idempotency keys of the shards that this server leads.
func (s *Server) startJanitor(ctx context.Context) {
	connect := func(ctx context.Context) (*clientsession.Session, error) {
		return clientsession.Connect(ctx, clientsession.Config{Addresses: s.listOwnAddresses(), TLS: s.config.Authenticator.GetDialerTLS()})
	}
	s.tasks.Go(func() {
		janitor.Janitor{Connect: connect, IsLeader: s.IsLeader, Retention: txn.IdempotencyRetention, Logger: s.logger}.Run(ctx)
	})
}
