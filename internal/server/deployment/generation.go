package deployment

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// catalogFetch is the attempt to get a catalog of generation, which a peer has announced.
type catalogFetch struct {
	generation uint64
	done       chan struct{}
}

// GetGeneration returns a number that grows with each change of the catalog. Every batch to a peer carries it.
func (r *Registry) GetGeneration() uint64 { return r.catalog.generation.Load() }

// ObserveGeneration takes the generation in a batch from the server with the given ID. If it shows a missed change,
// calls wait until that has been fetched. It does not block, and must not be called concurrently with itself.
func (r *Registry) ObserveGeneration(server uint32, generation uint64) {
	if last := r.lastFetch.Load(); generation <= r.GetGeneration() || last != nil && generation <= last.generation {
		return
	}
	fetch := &catalogFetch{generation, make(chan struct{})}
	r.lastFetch.Store(fetch)
	go func() {
		defer close(fetch.done)
		sender := slices.DeleteFunc(r.listPeers(), func(peer *wire.ServerInfo) bool { return peer.Id != server })
		if !r.fetchGeneration(sender, generation) && !r.fetchGeneration(r.listPeers(), generation) {
			r.config.Logger.Warn("no reachable server has the newest functions; calls run the previous versions")
		}
	}()
}

// fetchGeneration exchanges catalogs with peers, and reports whether the catalog has reached generation.
func (r *Registry) fetchGeneration(peers []*wire.ServerInfo, generation uint64) bool {
	ctx, cancel := context.WithTimeout(r.lifetime, exchangeTimeout)
	defer cancel()
	pollPeers(ctx, peers, 1, func(time.Duration) time.Duration { return 0 },
		func(ctx context.Context, peer *wire.ServerInfo) error {
			if err := r.exchangeWithPeer(ctx, peer); r.GetGeneration() < generation {
				return errors.Join(errors.New("its catalog lacks the change"), err)
			}
			return nil
		})
	return r.GetGeneration() >= generation
}

// waitForFetch returns once the catalog has the highest generation that a peer has announced, or its fetch has failed.
func (r *Registry) waitForFetch(ctx context.Context) error {
	if fetch := r.lastFetch.Load(); fetch != nil && fetch.generation > r.GetGeneration() {
		select {
		case <-fetch.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
