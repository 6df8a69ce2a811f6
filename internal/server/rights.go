package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
)

const (
	// maxRoleBytes limits all roles together, because each authentication of a user reads them all.
	maxRoleBytes = 256 << 10
	// fileRevocationInterval is the period at which a server adds the revocations of its CA file to the cluster's.
	fileRevocationInterval = time.Second
	// maxFileRevocationCount is the most that it adds in one transaction.
	maxFileRevocationCount = 1000
)

// decodedRoles has the roles of source.
type decodedRoles struct {
	source *wire.Metadata
	roles  []*wire.Role
}

// listRoles returns the cluster's roles, ascending by name.
func (s *Server) listRoles() []*wire.Role {
	current := s.metadata.Get()
	if current.Version == 0 {
		return s.legacyRights.ListRoles()
	}
	if decoded := s.roles.Load(); decoded != nil && decoded.source == current {
		return decoded.roles
	}
	decoded := &decodedRoles{source: current}
	for name, value := range current.List(wire.RoleKind) {
		role := new(wire.Role)
		if err := role.UnmarshalVTUnsafe(value); err != nil {
			s.logger.Error("ignoring a malformed role", "role", name, "error", err)
			continue
		}
		decoded.roles = append(decoded.roles, role)
	}
	s.roles.Store(decoded)
	return decoded.roles
}

// isRevoked reports whether the cluster has revoked the credentials with name.
func (s *Server) isRevoked(name string) bool {
	current := s.metadata.Get()
	if current.Version == 0 {
		return s.legacyRights.IsRevoked(name)
	}
	_, found := current.Get(wire.RevocationKind, name)
	return found
}

// changeRole handles AdminRequest.change_role.
func (s *Server) changeRole(ctx context.Context, request *wire.AdminRequest, response *wire.AdminResponse) *wire.Failure {
	return s.changeMetadata(ctx, request.MetadataCondition, response, func(_ *txn.Tx, draft *wire.Metadata) error {
		if err := applyRoleChange(draft, request.ChangeRole); err != nil {
			return fmt.Errorf("%w: %w", txn.ErrInvalid, err)
		}
		return nil
	})
}

func applyRoleChange(draft *wire.Metadata, change *wire.RoleChange) error {
	name := change.Role.GetName()
	if err := auth.CheckName(name); err != nil {
		return err
	}
	switch _, found := draft.Get(wire.RoleKind, name); {
	case change.IsDeleted && !found:
		return fmt.Errorf("the role %q does not exist", name)
	case change.IsDeleted:
		draft.Delete(wire.RoleKind, name)
		return nil
	case len(change.Role.Groups) == 0 || slices.Contains(change.Role.Groups, ""):
		return fmt.Errorf("the groups of role %q are %q, expected one or more non-empty names", name, change.Role.Groups)
	}
	for _, text := range change.Role.Ranges {
		if _, err := auth.ParseRange(text); err != nil {
			return err
		}
	}
	draft.Put(wire.RoleKind, name, wire.Encode(change.Role))
	size := 0
	for _, value := range draft.List(wire.RoleKind) {
		size += len(value)
	}
	if size > maxRoleBytes {
		return fmt.Errorf("the roles would have %d bytes, over the limit of %d", size, maxRoleBytes)
	}
	return nil
}

// changeRevocation handles AdminRequest.change_revocation.
func (s *Server) changeRevocation(ctx context.Context, request *wire.AdminRequest, response *wire.AdminResponse) *wire.Failure {
	change := request.ChangeRevocation
	switch err := auth.CheckName(change.Name); {
	case err != nil:
		return wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	case s.config.Authenticator == nil:
		return wire.NewFailure(wire.Code_CODE_INVALID, "server %s has no TLS, and checks no credential", s.config.Name)
	case change.Name == s.config.Authenticator.GetCertificateName():
		return wire.NewFailure(wire.Code_CODE_INVALID,
			"%q names the certificate of server %s; use the address of another server", change.Name, s.config.Name)
	}
	var listingServer string
	if !change.IsRevoked {
		listingServer = s.findFileRevocation(ctx, change.Name)
	}
	return s.changeMetadata(ctx, request.MetadataCondition, response, func(_ *txn.Tx, draft *wire.Metadata) error {
		switch {
		case change.IsRevoked:
			draft.Put(wire.RevocationKind, change.Name, nil)
		case listingServer != "":
			return fmt.Errorf("%w: %q is still revoked, because the CA file of server %s lists it", txn.ErrInvalid, change.Name, listingServer)
		default:
			draft.Delete(wire.RevocationKind, change.Name)
		}
		return nil
	})
}

// listFileRevocations returns the names that the server's CA file revokes.
func (s *Server) listFileRevocations() []string {
	if s.config.Authenticator == nil {
		return nil
	}
	return s.config.Authenticator.ListFileRevocations()
}

// findFileRevocation returns the name of a running server whose CA file revokes name, or "".
func (s *Server) findFileRevocation(ctx context.Context, name string) (serverName string) {
	if slices.Contains(s.listFileRevocations(), name) {
		return s.config.Name
	}
	// A server that does not answer revokes the name again when it returns.
	responses, _ := s.metadata.CallPeers(ctx, metadatacache.ExchangeTimeout, &wire.AdminRequest{FindFileRevocation: name})
	for _, response := range responses {
		if response.HasFileRevocation {
			return response.ServerName
		}
	}
	return ""
}

// runFileRevocations revokes the names of the server's CA file in the whole cluster, until ctx ends.
func (s *Server) runFileRevocations(ctx context.Context) {
	listMissingNames := func(current *wire.Metadata) []string {
		return slices.DeleteFunc(s.listFileRevocations(), func(name string) bool {
			_, found := current.Get(wire.RevocationKind, name)
			return found
		})
	}
	for isFailing := false; ctx.Err() == nil; sleepUnlessCancelled(ctx, fileRevocationInterval) {
		if s.checkMetadataAvailable() != nil || len(listMissingNames(s.metadata.Get())) == 0 {
			continue
		}
		// The transaction reads the file's names after the version, so it cannot undo an unrevoke that followed their removal.
		_, err := s.updateMetadata(ctx, nil, func(_ *txn.Tx, draft *wire.Metadata) error {
			names := listMissingNames(draft)
			for _, name := range names[:min(len(names), maxFileRevocationCount)] {
				draft.Put(wire.RevocationKind, name, nil)
			}
			return nil
		})
		if err == nil {
			s.metadata.Publish(ctx)
		} else if !isFailing && ctx.Err() == nil {
			s.logger.Warn("the revocations of the CA file apply only on this server so far; retrying", "error", err)
		}
		isFailing = err != nil
	}
}
