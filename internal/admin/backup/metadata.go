package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// entityBatchLength keeps a transaction within the limit on its writes.
const entityBatchLength = 5000

// isMetadataKey reports an entity of wire.Metadata, a part of a function's module, or the table of consumers.
func isMetadataKey(key string) bool {
	return strings.HasPrefix(key, keyspace.MetadataPrefix) || strings.HasPrefix(key, keyspace.ModulePrefix) || key == keyspace.ConsumerTableKey
}

// backupMetadata is what a backup has beside its objects and indexes.
type backupMetadata struct {
	entities      *wire.Metadata
	moduleObjects map[string][]byte // values by key
	consumers     []*wire.Consumer
	consumerTable *wire.ConsumerTable // for its deleted names
}

// readMetadata reads a whole backup, and fails unless it is intact.
func readMetadata(input io.Reader, progress Progress) (*wire.BackupSummary, backupMetadata, error) {
	progress.Start("checking objects", -1)
	var deployments []*wire.FunctionDeployment
	var objects []*wire.SnapshotObject
	buffered := bufio.NewReader(input)
	if hasVersion1(buffered) {
		progress.Report(Version1Warning)
	}
	summary, err := ReadBlocks(buffered, func(block *wire.BackupBlock) error {
		progress.Advance(len(block.Objects))
		if block.Deployment != nil {
			deployments = append(deployments, block.Deployment)
		}
		objects = append(objects, block.MetadataObjects...)
		return nil
	})
	if err != nil {
		return nil, backupMetadata{}, err
	}
	// A state of an archive may have both kinds of functions. The objects come from changes after the deployments.
	moduleObjects, functions := functionstore.ConvertDeployments(deployments, time.Unix(summary.StartedAt, 0))
	stored := backupMetadata{entities: &wire.Metadata{Entities: map[string][]byte{}}, moduleObjects: moduleObjects}
	for name, value := range functions {
		stored.entities.Put(functionstore.Kind, name, value)
	}
	for _, object := range objects {
		if err := stored.addObject(object); err != nil {
			return nil, stored, fmt.Errorf("decode the backup's object %q: %w", object.Key, err)
		}
	}
	return summary, stored, nil
}

func (m *backupMetadata) addObject(object *wire.SnapshotObject) error {
	if object.Key == keyspace.ConsumerTableKey {
		table, err := DecodeConsumerTable(object)
		m.consumerTable, m.consumers = table, slices.DeleteFunc(table.GetConsumers(), (*wire.Consumer).GetIsBackup)
		return err
	}
	decoded, err := decodeObject(object)
	if name, isEntity := strings.CutPrefix(object.Key, keyspace.MetadataPrefix); isEntity {
		m.entities.Entities[name] = decoded.Value
	} else {
		m.moduleObjects[object.Key] = decoded.Value
	}
	return err
}

// checkTarget fails if the cluster cannot store the metadata, or if the revocations would exclude this command or a server.
func (r *restorer) checkTarget(ctx context.Context) error {
	layout, err := FetchSupportedLayout(ctx, r.session)
	if err != nil {
		return err
	}
	sessionServer, err := r.session.GetSessionServer(ctx)
	if err != nil {
		return err
	}
	var names []string
	for name := range r.metadata.entities.List(wire.RevocationKind) {
		isServer := slices.ContainsFunc(layout.Servers, func(server *wire.ServerInfo) bool { return server.Name == name })
		if isServer || sessionServer.IdempotencyPrefix == txn.IdempotencyPrefix+name+"/" {
			names = append(names, name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("the backup revokes the credentials %q, which this command or a server of the cluster uses; use other names or, if the cluster "+
			"cannot accept the revoked credentials because it has a new certificate authority, add --keep-valid %s", names, strings.Join(names, " --keep-valid "))
	}
	return nil
}

// restoreMetadata may be repeated. The modules precede the functions that need them.
func (r *restorer) restoreMetadata(ctx context.Context) error {
	for _, key := range slices.Sorted(maps.Keys(r.metadata.moduleObjects)) {
		err := r.states.runTransaction(ctx, func(tx *txn.Tx) error {
			if _, err := r.states.readOwnState(tx); err != nil {
				return err
			}
			return tx.Put(key, r.metadata.moduleObjects[key])
		})
		if err != nil {
			return fmt.Errorf("restore the modules of the functions: %w", err)
		}
	}
	if err := r.compileModules(ctx); err != nil {
		return fmt.Errorf("compile the functions: %w", err)
	}
	if err := r.restoreConsumers(ctx); err != nil {
		return fmt.Errorf("restore the consumers: %w", err)
	}
	keys := slices.Sorted(maps.Keys(r.metadata.entities.GetEntities()))
	for batch := range slices.Chunk(keys, entityBatchLength) {
		if err := r.restoreEntities(ctx, batch); err != nil {
			return fmt.Errorf("restore the functions and settings: %w", err)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	response, err := r.callAdmin(ctx, &wire.AdminRequest{PublishMetadata: true})
	if servers := response.GetUnconfirmedServers(); len(servers) > 0 {
		r.progress.Report("these servers get the functions and settings once they are reachable: " + strings.Join(servers, "; "))
	}
	return err
}

// compileModules spares the first calls a wait for the compilation. A module that the servers refuse does not end the restore.
func (r *restorer) compileModules(ctx context.Context) error {
	entries, err := functionstore.ListEntries(r.metadata.entities)
	if err != nil {
		return err
	}
	for _, digest := range slices.Sorted(maps.Keys(functionstore.CollectDigests(entries))) {
		request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_CompileModule{CompileModule: digest}}
		_, err := r.callAdmin(ctx, &wire.AdminRequest{Functions: request})
		if errors.Is(err, txn.ErrInvalid) {
			entry := entries[slices.IndexFunc(entries, func(entry *wire.FunctionEntry) bool { return entry.ModuleDigest == digest })]
			r.progress.Report(fmt.Sprintf("the functions of %s cannot run until you deploy them again: %v", entry.ImportPath, err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// restoreEntities adds entities to the cluster's. A function replaces one of the same name, because the objects depend on it.
// Any other entity of the cluster stays: it may be the role that admits the operator.
func (r *restorer) restoreEntities(ctx context.Context, keys []string) error {
	var keptKeys []string
	err := bulk.Retry(func() error {
		_, err := metadata.Update(ctx, r.session.Engine, nil, func(tx *txn.Tx, draft *wire.Metadata) error {
			keptKeys = nil
			for _, key := range keys {
				kindText, name, _ := strings.Cut(key, "/")
				kind, value := wire.MetadataKind(kindText), r.metadata.entities.Entities[key]
				existing, found := draft.Get(kind, name)
				if kind == wire.RetentionKind { // its ID is a version of the metadata, and so belongs to one cluster
					id := draft.Version + 1
					if found {
						id = wire.DecodeChangeRetention(existing).Id
					}
					value = wire.DecodeChangeRetention(value).EncodeEntity(id)
				}
				if !found || kind == functionstore.Kind {
					draft.Put(kind, name, value)
				} else if !bytes.Equal(existing, value) {
					keptKeys = append(keptKeys, key)
				}
			}
			_, err := r.states.readOwnState(tx)
			return err
		})
		return err
	})
	if err == nil && len(keptKeys) > 0 {
		r.progress.Report(fmt.Sprintf("the cluster keeps its own settings %q, which differ from the backup's", keptKeys))
	}
	return err
}
