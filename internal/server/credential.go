package server

import (
	"crypto/tls"
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/audit"
)

// Authenticate implements gateway.Backend. It is Authenticator.Authenticate with current rights, and logs a refusal.
func (s *Server) Authenticate(address string, connection *tls.ConnectionState, token string) (*auth.Principal, error) {
	principal, err := s.authenticateWithCurrentRights(func() (*auth.Principal, error) {
		return s.config.Authenticator.Authenticate(connection, token)
	})
	if isRevokedInCluster(err) || err != nil && !errors.Is(err, auth.ErrNoCredential) && !errors.Is(err, auth.ErrProviderUnavailable) {
		s.audit.RecordRefusedToken(address, connection, token, err)
	}
	return principal, err
}

// GetAuditLog implements gateway.Backend.
func (s *Server) GetAuditLog() *audit.Log { return s.audit }

// watchCredential closes the connection once credential is invalid, and no longer depends on the previous one.
func (s *session) watchCredential(credential *auth.Principal) {
	if s.stopWatchingCredential != nil {
		s.stopWatchingCredential()
	}
	s.credential.Store(credential)
	s.stopWatchingCredential = s.server.config.Authenticator.WatchValidity(credential, func(error) { s.conn.Close() })
}

// closeOnRevocation closes a connection with another server if that server's certificate is revoked.
func (s *Server) closeOnRevocation(conn *transport.Conn) {
	s.config.Authenticator.WatchRevocation(conn.GetTLSState(), conn.Done(), conn.Close)
}

// renewToken answers Request.renew_token.
func (s *session) renewToken(token string) *wire.Response {
	renewed, err := s.server.Authenticate(s.actor.Address, nil, token)
	if err != nil {
		return &wire.Response{Failure: auth.ConvertRefusal(err)}
	}
	if renewed.Name != s.principal.Name || !renewed.Equal(s.principal.Rights) {
		return &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED,
			"the token has another name or other rights than the connection of %q, and needs a new connection", s.principal.Name)}
	}
	s.watchCredential(renewed)
	return &wire.Response{CredentialLifetimeMs: renewed.GetLifetimeMs()}
}

// auditRequest logs request if it is an administrative action or starts an export.
func (s *session) auditRequest(request *wire.Request, failure *wire.Failure) {
	log := s.server.audit
	switch operation := request.Operation.(type) {
	case *wire.Request_Admin:
		if audit.IsAuditedRequest(operation.Admin, s.principal.IsServer) {
			log.RecordAction(s.actor, audit.DescribeRequest(operation.Admin), failure)
		}
	case *wire.Request_InstallCatalog:
		if !s.principal.IsServer {
			log.RecordAction(s.actor, audit.DescribeRequest(&wire.Request{Operation: operation}), nil)
		}
	case *wire.Request_Feed:
		if feed := operation.Feed; feed.ExpectedVersion != 0 { // no other request changes a consumer's definition
			log.RecordAction(s.actor, audit.DescribeRequest(&wire.Request{Operation: operation}), nil)
		}
	case *wire.Request_Snapshot:
		if pin := operation.Snapshot; pin.Step == wire.SnapshotStep_SNAPSHOT_STEP_PIN && s.auditedSnapshot != pin.Snapshot+1 {
			s.auditedSnapshot = pin.Snapshot + 1
			log.RecordExport(s.actor, pin.Start, pin.End)
		}
	}
}

// auditDenials logs the denials in a batch from the node, which checks the rights that depend on stored data.
func (s *session) auditDenials(batch *wire.ResponseBatch) {
	for _, response := range batch.Responses {
		s.auditIfDenied(response.Failure)
	}
	for _, frame := range batch.WatchFrames {
		s.auditIfDenied(frame.Failure)
	}
}

func (s *session) auditIfDenied(failure *wire.Failure) {
	if failure.GetCode() == wire.Code_CODE_PERMISSION_DENIED {
		s.server.audit.RecordDenial(s.actor, failure.Message)
	}
}
