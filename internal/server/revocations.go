package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/revocation"
)

// revocationsName is the entry of the data directory that holds the revocation list.
const revocationsName = "revocations"

// openRevocations loads the revocation list, and makes the authenticator enforce it. It does nothing without TLS.
func (s *Server) openRevocations() error {
	authenticator, path := s.config.Authenticator, s.directory.getPath(revocationsName)
	if authenticator == nil {
		return nil
	}
	list := revocation.NewList(func(encoded []byte) error {
		err := s.directory.replaceFile(revocationsName, encoded)
		if err != nil {
			s.fail(fmt.Errorf("write %s: %w", path, err))
		}
		return err
	})
	encoded, err := s.directory.readFile(revocationsName)
	if err == nil {
		err = list.Load(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w; if it is damaged, delete it, and the server copies it from the others", path, err)
	}
	authenticator.SetRevocationList(list.IsRevoked)
	s.revocations = &revocation.Replicator{
		List: list, ServerName: s.config.Name, GetLayout: s.GetLayout, Logger: s.logger,
		ListFileNames: authenticator.ListFileRevocations, GetDeclaredAddress: s.getDeclaredAddress,
		CallAdmin: func(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
			if err := s.fetchRoles(ctx, address); err != nil {
				return nil, err
			}
			return transport.CallAdmin(ctx, address, "", s.getPeerOptions(), request)
		},
	}
	return nil
}

// handleRevocationRequest handles AdminRequest.exchange_revocations and change_revocation.
func (s *Server) handleRevocationRequest(
	ctx context.Context, request *wire.AdminRequest, response *wire.AdminResponse,
) (failure *wire.Failure) {
	switch change := request.ChangeRevocation; {
	case s.revocations == nil:
		failure = wire.NewFailure(wire.Code_CODE_INVALID, "server %s has no TLS, and checks no credential", s.config.Name)
	case change == nil:
		response.Revocations, failure = s.revocations.HandleExchange(request.ExchangeRevocations)
	case change.Name == s.config.Authenticator.GetCertificateName():
		failure = wire.NewFailure(wire.Code_CODE_INVALID,
			"%q names the certificate of server %s; use the address of another server", change.Name, s.config.Name)
	case change.IsQuery:
		response.Generation, response.IsGenerationReserved, failure = s.revocations.HandleQuery(ctx, change)
	default:
		response.UnconfirmedServers, failure = s.revocations.HandleChange(ctx, change)
	}
	return failure
}

// closeOnRevocation closes a connection with another server if that server's certificate is revoked.
func (s *Server) closeOnRevocation(conn *transport.Conn) {
	s.config.Authenticator.WatchRevocation(conn.GetTLSState(), conn.Done(), conn.Close)
}
