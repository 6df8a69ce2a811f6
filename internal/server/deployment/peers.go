package deployment

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// exchangeTimeout is how long a silent server delays an exchange of catalogs.
	exchangeTimeout = 2 * time.Second
	fetchTimeout    = 20 * time.Second
)

// listPeers returns the cluster's other servers, in random order.
func (r *Registry) listPeers() []*wire.ServerInfo {
	layout := r.config.GetLayout()
	peers := slices.DeleteFunc(slices.Clone(layout.GetServers()), func(server *wire.ServerInfo) bool {
		return server.Name == r.config.ServerName || layout.IsForgotten(server.Id)
	})
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers
}

// countReplicaHolders returns how many servers the layout gives a replica, and how many of those are this one or in confirmed.
func (r *Registry) countReplicaHolders(confirmed []*wire.ServerInfo) (confirmedCount, holderCount int) {
	layout := r.config.GetLayout()
	for _, server := range layout.GetServers() {
		isHolder := slices.ContainsFunc(layout.Shards, func(set *wire.ReplicaSet) bool { return slices.Contains(set.Servers, server.Id) })
		if !isHolder || layout.IsForgotten(server.Id) {
			continue
		}
		holderCount++
		if server.Name == r.config.ServerName || slices.ContainsFunc(confirmed, func(peer *wire.ServerInfo) bool { return peer.Id == server.Id }) {
			confirmedCount++
		}
	}
	return confirmedCount, holderCount
}

// requireMajority returns an error unless result has a majority of peers, and of the servers that hold replicas.
func (r *Registry) requireMajority(result pollResult, peers []*wire.ServerInfo, action string) error {
	err := result.requireCount(computeWriteQuorum(peers), action)
	if confirmedCount, holderCount := r.countReplicaHolders(result.confirmed); err == nil && holderCount > 0 && 2*confirmedCount <= holderCount {
		return fmt.Errorf("%w: most of the %d servers with replicas must %s, but only %d did", txn.ErrUnavailable, holderCount, action, confirmedCount)
	}
	return err
}

// computeWriteQuorum returns how many of peers make a majority with this server.
func computeWriteQuorum(peers []*wire.ServerInfo) int { return (len(peers) + 1) / 2 }

// computeReadQuorum returns how many of peers, with this server, intersect every majority.
func computeReadQuorum(peers []*wire.ServerInfo) int { return len(peers) / 2 }

// pollResult is the outcome of calling several peers.
type pollResult struct {
	confirmed []*wire.ServerInfo // the fastest first
	failures  []error
}

// requireCount returns an error unless peerCount peers have confirmed. action completes "N servers must".
func (p pollResult) requireCount(peerCount int, action string) error {
	if len(p.confirmed) >= peerCount {
		return nil
	}
	causes := p.describeFailures()
	return fmt.Errorf("%w: %d servers must %s, but only %d did: %s", txn.ErrUnavailable,
		peerCount+1, action, len(p.confirmed)+1, strings.Join(causes[:min(len(causes), 5)], "; "))
}

func (p pollResult) describeFailures() (descriptions []string) {
	for _, err := range p.failures {
		descriptions = append(descriptions, err.Error())
	}
	slices.Sort(descriptions)
	return descriptions
}

// pollPeers runs call for all peers concurrently. Once sufficientCount have succeeded, it cancels the others
// after getGracePeriod(the time so far).
func pollPeers(
	ctx context.Context, peers []*wire.ServerInfo, sufficientCount int,
	getGracePeriod func(time.Duration) time.Duration, call func(context.Context, *wire.ServerInfo) error,
) (result pollResult) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startedAt, finished, failures := time.Now(), make(chan int), make([]error, len(peers))
	for i, peer := range peers {
		go func() {
			failures[i] = call(ctx, peer)
			finished <- i
		}()
	}
	for range peers {
		if i := <-finished; failures[i] != nil {
			result.failures = append(result.failures, fmt.Errorf("%s: %w", peers[i].Name, failures[i]))
		} else if result.confirmed = append(result.confirmed, peers[i]); len(result.confirmed) == sufficientCount {
			time.AfterFunc(getGracePeriod(time.Since(startedAt)), cancel)
		}
	}
	return result
}

// exchangeWithPeers merges catalogs with peers in both directions, until sufficientCount have confirmed.
func (r *Registry) exchangeWithPeers(ctx context.Context, peers []*wire.ServerInfo, sufficientCount int) pollResult {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return pollPeers(ctx, peers, sufficientCount, func(time.Duration) time.Duration { return 0 }, r.exchangeWithPeer)
}

// exchangeWithPeer first sends only the catalog's digest, and then the entries if peer lacks some.
func (r *Registry) exchangeWithPeer(ctx context.Context, peer *wire.ServerInfo) error {
	peerDigest, err := r.sendCatalog(ctx, peer, &wire.FunctionCatalog{Digest: r.catalog.state.Load().Digest})
	if state := r.catalog.state.Load(); err == nil && !slices.Equal(peerDigest, state.Digest) {
		_, err = r.sendCatalog(ctx, peer, state)
	}
	return err
}

// sendCatalog merges peer's response to sent, and returns the digest of peer's catalog.
func (r *Registry) sendCatalog(ctx context.Context, peer *wire.ServerInfo, sent *wire.FunctionCatalog) ([]byte, error) {
	request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_Exchange{Exchange: sent}}
	response, err := r.config.CallPeer(ctx, peer, request)
	if err != nil {
		return nil, err
	}
	return response.GetCatalog().GetDigest(), r.mergeEntries(response.GetCatalog().GetEntries())
}

func (r *Registry) handleExchange(received *wire.FunctionCatalog) (*wire.FunctionResponse, error) {
	err := r.mergeEntries(received.GetEntries())
	state := r.catalog.state.Load()
	if slices.Equal(state.Digest, received.GetDigest()) {
		state = &wire.FunctionCatalog{Digest: state.Digest}
	}
	return &wire.FunctionResponse{Catalog: state}, err
}

// fetchModule gets the module with digest from any server. It asks a quorum of the fastest ones first.
func (r *Registry) fetchModule(digest string) ([]byte, error) {
	peers := r.listPeers()
	fastest := r.exchangeWithPeers(r.lifetime, peers, computeReadQuorum(peers)).confirmed
	others := slices.DeleteFunc(peers, func(peer *wire.ServerInfo) bool { return slices.Contains(fastest, peer) })
	return r.fetchModuleFrom(slices.Concat(fastest, others), digest)
}

func (r *Registry) fetchModuleFrom(peers []*wire.ServerInfo, digest string) ([]byte, error) {
	request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_GetModule{GetModule: digest}}
	var lastError error
	for _, peer := range peers {
		ctx, cancel := context.WithTimeout(r.lifetime, fetchTimeout)
		response, err := r.config.CallPeer(ctx, peer, request)
		if cancel(); err == nil && computeDigest(response.GetModule()) == digest {
			return response.Module, nil
		}
		lastError = err
	}
	return nil, errors.Join(errors.New("no reachable server has it"), lastError)
}
