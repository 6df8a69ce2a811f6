package deployment

// This file and version2_catalog.go serve only clusters below version 3, whose servers merge catalogs of functions.
// A server of this release starts no such change, but takes part in those of servers that are not upgraded yet.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
)

// catalogFetch is the attempt to get a catalog of generation, which a peer has announced.
type catalogFetch struct {
	generation uint64
	done       chan struct{}
}

// GetGeneration returns a number that grows with each change of the catalog, or 0 after the migration. Every batch to a
// peer carries it.
func (r *Registry) GetGeneration() uint64 {
	if r.hasMetadataEntries() {
		return 0
	}
	return r.version2.generation.Load()
}

// ObserveGeneration takes the generation in a batch from the server with the given ID. If it shows a missed change,
// calls wait until that has been fetched. It does not block, and must not be called concurrently with itself.
func (r *Registry) ObserveGeneration(server uint32, generation uint64) {
	last := r.version2Fetch.Load()
	if r.hasMetadataEntries() || generation <= r.GetGeneration() || last != nil && generation <= last.generation {
		return
	}
	fetch := &catalogFetch{generation, make(chan struct{})}
	r.version2Fetch.Store(fetch)
	go func() {
		defer close(fetch.done)
		sender := slices.DeleteFunc(r.Metadata.ListPeers(), func(peer *wire.ServerInfo) bool { return peer.Id != server })
		for _, peers := range [][]*wire.ServerInfo{sender, r.Metadata.ListPeers()} {
			if r.GetGeneration() < generation {
				metadatacache.RunForPeers(r.lifetime, metadatacache.ExchangeTimeout, peers, len(peers), r.fetchVersion2Catalog)
			}
		}
	}()
}

// repeatVersion2Fetch asks one peer, if the fetch of an announced generation has failed.
func (r *Registry) repeatVersion2Fetch() {
	fetch, peers := r.version2Fetch.Load(), r.Metadata.ListPeers()
	if fetch != nil && !r.hasMetadataEntries() && fetch.generation > r.GetGeneration() && len(peers) > 0 {
		metadatacache.RunForPeers(r.lifetime, metadatacache.ExchangeTimeout, peers[rand.IntN(len(peers)):][:1], 1, r.fetchVersion2Catalog)
	}
}

// waitForVersion2Fetch returns once the catalog has the highest generation that a peer has announced, or its fetch has failed.
func (r *Registry) waitForVersion2Fetch(ctx context.Context) error {
	if fetch := r.version2Fetch.Load(); fetch != nil && !r.hasMetadataEntries() && fetch.generation > r.GetGeneration() {
		select {
		case <-fetch.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (r *Registry) adoptVersion2Catalog() {
	r.adoptionMutex.Lock()
	defer r.adoptionMutex.Unlock()
	if !r.hasMetadataEntries() {
		r.entries.Store(new(r.version2.listEntries()))
		r.startLoads()
	}
}

func (r *Registry) mergeVersion2Catalog(received *wire.FunctionCatalog) error {
	if r.hasMetadataEntries() {
		return nil
	}
	hasChanged, err := r.version2.merge(received.GetEntries())
	if hasChanged {
		r.adoptVersion2Catalog()
	}
	return err
}

// handleVersion2Exchange returns the server's catalog, without entries if it equals received.
func (r *Registry) handleVersion2Exchange(received *wire.FunctionCatalog) (*wire.FunctionCatalog, error) {
	err := r.mergeVersion2Catalog(received)
	state := r.version2.state.Load()
	if slices.Equal(state.Digest, received.GetDigest()) {
		state = &wire.FunctionCatalog{Digest: state.Digest}
	}
	return state, err
}

func (r *Registry) fetchVersion2Catalog(ctx context.Context, peer *wire.ServerInfo) error {
	sent := &wire.FunctionCatalog{Digest: r.version2.state.Load().Digest}
	response, err := r.callPeer(ctx, peer, &wire.FunctionRequest{Operation: &wire.FunctionRequest_Exchange{Exchange: sent}})
	if err != nil {
		return err
	}
	return r.mergeVersion2Catalog(response.GetCatalog())
}

// fetchVersion2Catalogs fails unless it has merged the catalogs of peerCount peers, or of all.
func (r *Registry) fetchVersion2Catalogs(ctx context.Context, peerCount int) error {
	peers := r.Metadata.ListPeers()
	peerCount = min(peerCount, len(peers))
	failures := metadatacache.RunForPeers(ctx, metadatacache.ExchangeTimeout, peers, max(peerCount, 1), r.fetchVersion2Catalog)
	if answerCount := len(peers) - len(failures); answerCount < peerCount {
		return fmt.Errorf("%d other servers have answered, and %d must: %w", answerCount, peerCount, errors.Join(failures...))
	}
	return nil
}

// CollectFunctions returns the entities of the functions in all servers' catalogs.
func (r *Registry) CollectFunctions(ctx context.Context, layout *wire.Layout) (valueByName map[string][]byte, _ error) {
	if err := r.fetchVersion2Catalogs(ctx, len(layout.Servers)); err != nil {
		return nil, err
	}
	valueByName = map[string][]byte{}
	for _, entry := range r.version2.listEntries() {
		valueByName[entry.Name] = wire.Encode(entry)
	}
	return valueByName, nil
}

// StoreModules writes the objects of the modules that the functions of initial use.
func (r *Registry) StoreModules(ctx context.Context, initial *wire.Metadata) error {
	entries, err := functionstore.ListEntries(initial)
	if err != nil {
		return err
	}
	for digest := range functionstore.CollectDigests(entries) {
		module, err := r.modules.readFile(digest)
		if err != nil {
			module, err = r.fetchModuleFromPeers(ctx, r.Metadata.ListPeers(), digest)
		}
		if errors.Is(err, errNoCopy) { // only the upgraded cluster can replace it
			r.Logger.Error("every copy of a module is lost; deploy its functions again", "digest", digest)
			continue
		} else if err == nil {
			err = r.Store.RunTransaction(ctx, func(tx functionstore.Tx) error { return functionstore.PutModule(tx, module) })
		}
		if err != nil {
			return fmt.Errorf("store module %.12s: %w", digest, err)
		}
	}
	return nil
}
