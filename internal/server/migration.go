package server

// This file and package legacyrights serve only clusters below version 3.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/controller"
	"github.com/dalmoor-freight/qgraph/internal/server/legacyrights"
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
)

// legacyRevocationsName is the file with the revocations of a cluster below version 3.
const legacyRevocationsName = "revocations"

// migration returns the entities of one kind, by name, that a cluster below version 3 has in another form.
// Every server runs this release by then, and so refuses to change them.
type migration func(ctx context.Context, layout *wire.Layout) (valueByName map[string][]byte, err error)

func (s *Server) listMigrations() map[wire.MetadataKind]migration {
	return map[wire.MetadataKind]migration{
		wire.RetentionKind:  collectRetention,
		wire.RoleKind:       legacyrights.CollectRoles,
		wire.RevocationKind: s.legacyRights.CollectRevocations,
		functionstore.Kind:  s.functions.CollectFunctions,
	}
}

// collectMetadata returns the first version of the metadata, and writes no object.
func (s *Server) collectMetadata(ctx context.Context, layout *wire.Layout) (*wire.Metadata, error) {
	initial := new(wire.Metadata)
	for kind, collect := range s.listMigrations() {
		valueByName, err := collect(ctx, layout)
		if err != nil {
			return nil, fmt.Errorf("collect each %s: %w", kind, err)
		}
		for name, value := range valueByName {
			initial.Put(kind, name, value)
		}
	}
	if err := metadata.CheckLimits(initial); err != nil {
		return nil, fmt.Errorf("%w; roll one server back, and undo revocations with its release", err)
	}
	return initial, nil
}

// checkMigration implements controller.Config.CheckMigration.
func (s *Server) checkMigration(ctx context.Context, layout *wire.Layout) error {
	_, err := s.collectMetadata(ctx, layout)
	return err
}

// prepareMigration implements controller.Config.PrepareMigration.
func (s *Server) prepareMigration(ctx context.Context, layout *wire.Layout) (controller.Store, error) {
	initial, err := s.collectMetadata(ctx, layout)
	if err != nil {
		return nil, err
	}
	if err := s.functions.StoreModules(ctx, initial); err != nil {
		return nil, err
	}
	connected, err := s.getMaintenanceSession(ctx)
	if err != nil {
		return nil, err
	}
	return controller.EngineStore{
		Engine: connected.Engine, ShardCount: uint32(len(layout.Shards)),
		WriteWithLayout: func(tx *txn.Tx) error { return metadata.Activate(tx, initial) },
	}, metadata.Stage(ctx, connected.Engine, initial)
}

func (s *Server) openLegacyRights(peers metadatacache.Peers) error {
	s.legacyRights = legacyrights.New(legacyrights.Config{
		Peers: peers, ListFileRevocations: s.listFileRevocations,
		Save: func(encoded []byte) error { return s.saveFile(legacyRevocationsName, encoded) },
	})
	encoded, err := s.directory.readFile(legacyRevocationsName)
	if err == nil {
		err = s.legacyRights.Load(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w; if it is damaged, delete it, and the server copies it from the others",
			s.directory.getPath(legacyRevocationsName), err)
	}
	return nil
}
