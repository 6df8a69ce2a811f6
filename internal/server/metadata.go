package server

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
)

const (
	// metadataName is the file with the server's copy of the metadata.
	metadataName = "metadata"
	// metadataTimeout bounds a transaction on the metadata.
	metadataTimeout = 5 * time.Second
)

// openMetadata loads the server's copy of the metadata. A damaged one is fetched again, like that of an empty disk.
func (s *Server) openMetadata() error {
	peers := metadatacache.Peers{
		ServerName: s.config.Name, GetLayout: s.GetLayout, GetDeclaredAddress: s.getDeclaredAddress,
		CallAdmin: func(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
			return transport.CallAdmin(ctx, address, "", s.getPeerOptions(), request)
		},
	}
	if err := s.openLegacyRights(peers); err != nil {
		return err
	}
	saved := new(wire.Metadata)
	err := s.directory.readMessage(metadataName, saved)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("ignoring an unreadable file", "path", s.directory.getPath(metadataName), "error", err)
	}
	if err != nil || saved.ClusterId != s.GetLayout().GetClusterId() {
		saved = nil
	}
	s.metadata = metadatacache.New(metadatacache.Config{
		Peers: peers, Store: metadataStore{s}, FetchLegacyRights: s.legacyRights.Exchange, Logger: s.logger,
		Save: func(adopted *wire.Metadata) error { return s.saveMessage(metadataName, adopted) },
	}, saved)
	if s.config.Authenticator != nil {
		s.config.Authenticator.SetRevocationList(s.isRevoked)
	}
	return nil
}

// metadataStore implements metadatacache.Store.
type metadataStore struct{ server *Server }

func (m metadataStore) ReadVersion(ctx context.Context) (uint64, error) {
	connected, err := m.server.getMaintenanceSession(ctx)
	if err != nil {
		return 0, err
	}
	return metadata.ReadVersion(ctx, connected.Engine)
}

func (m metadataStore) Read(ctx context.Context) (*wire.Metadata, error) {
	connected, err := m.server.getMaintenanceSession(ctx)
	if err != nil {
		return nil, err
	}
	return metadata.Read(ctx, connected.Engine)
}

func (m metadataStore) IsLeader() bool {
	return m.server.IsLeader(keyspace.FindShard(keyspace.MetadataVersionKey, uint32(len(m.server.GetLayout().Shards))))
}

func (m metadataStore) IsReachable(ctx context.Context) bool {
	return m.server.GetStatus(ctx).GetRoutableShardCount() > 0
}

// checkMetadataAvailable fails unless the server runs in a cluster that stores its metadata as objects.
func (s *Server) checkMetadataAvailable() *wire.Failure {
	switch layout := s.GetLayout(); {
	case layout == nil || s.instance.Load() == nil:
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s is starting, or has no cluster yet", s.config.Name)
	case !layout.HasVersion(wire.Version3):
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "this needs cluster version %d; finish the upgrade of every server first", wire.Version3)
	}
	return nil
}

// checkMetadataChange is checkMetadataAvailable for a request that changes the metadata.
func (s *Server) checkMetadataChange(condition *wire.MetadataCondition) *wire.Failure {
	if layout := s.GetLayout(); layout.IsStandby() || layout.IsFenced() {
		return wire.NewFailure(wire.Code_CODE_INVALID, "%s; send this change to the primary", layout.DescribeRefusal())
	}
	if failure := s.checkMetadataAvailable(); failure != nil || condition != nil {
		return failure
	}
	return wire.NewFailure(wire.Code_CODE_INVALID,
		"the request names no version of the cluster's metadata; use the qgraph command or client of the servers' release")
}

// handleMetadataRead handles AdminRequest.get_metadata_version and publish_metadata.
func (s *Server) handleMetadataRead(ctx context.Context, request *wire.AdminRequest, response *wire.AdminResponse) *wire.Failure {
	if failure := s.checkMetadataAvailable(); failure != nil {
		return failure
	}
	readCtx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	if err := s.metadata.Refresh(readCtx); err != nil {
		return s.newMetadataFailure(err)
	}
	response.MetadataVersion = s.metadata.GetVersion()
	if request.PublishMetadata {
		response.UnconfirmedServers = s.metadata.Publish(ctx)
	}
	return nil
}

// changeMetadata carries out a request with edit, as metadata.Update does, and fills in response. Unless it fails or sets
// response.IsOutdated, every server but response.UnconfirmedServers has saved and applied the change.
func (s *Server) changeMetadata(ctx context.Context, condition *wire.MetadataCondition, response *wire.AdminResponse, edit metadata.Edit) *wire.Failure {
	return s.changeMetadataWithin(ctx, metadataTimeout, condition, response, edit)
}

// changeMetadataWithin is changeMetadata with another timeout for its transaction.
func (s *Server) changeMetadataWithin(
	ctx context.Context, timeout time.Duration, condition *wire.MetadataCondition, response *wire.AdminResponse, edit metadata.Edit,
) *wire.Failure {
	if failure := s.checkMetadataChange(condition); failure != nil {
		return failure
	}
	updated, err := s.updateMetadataWithin(ctx, timeout, condition, edit)
	response.MetadataVersion, response.IsOutdated = updated.GetVersion(), errors.Is(err, metadata.ErrOutdated)
	switch {
	case response.IsOutdated:
	case err != nil:
		return s.newMetadataFailure(err)
	default:
		response.UnconfirmedServers = s.metadata.Publish(ctx)
	}
	return nil
}

// updateMetadata is metadata.Update, whose result this server also adopts.
func (s *Server) updateMetadata(ctx context.Context, condition *wire.MetadataCondition, edit metadata.Edit) (*wire.Metadata, error) {
	return s.updateMetadataWithin(ctx, metadataTimeout, condition, edit)
}

func (s *Server) updateMetadataWithin(
	ctx context.Context, timeout time.Duration, condition *wire.MetadataCondition, edit metadata.Edit,
) (*wire.Metadata, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connected, err := s.getMaintenanceSession(ctx)
	if err != nil {
		return nil, err
	}
	if !s.GetLayout().IsRestoring() { // the cluster may become a standby before the commit
		ctx = txn.WaiveMaintenance(ctx)
	}
	updated, err := metadata.Update(ctx, connected.Engine, condition, edit)
	if err := s.metadata.Install(updated); err != nil {
		return nil, err
	}
	return updated, err
}

// newMetadataFailure keeps the code of a refusal. After any other error, another server may succeed.
func (s *Server) newMetadataFailure(err error) *wire.Failure {
	switch failure := txn.ConvertError(err); failure.GetCode() {
	case wire.Code_CODE_INVALID, wire.Code_CODE_TOO_LARGE, wire.Code_CODE_NOT_FOUND:
		return failure
	}
	return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "the transaction of server %s on the cluster's metadata failed: %v", s.config.Name, err)
}
