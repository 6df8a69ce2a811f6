package revocation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	gossipInterval  = time.Second
	gossipPeerCount = 2
	// catchUpInterval replaces gossipInterval until a server that has started has reached a majority.
	catchUpInterval = 100 * time.Millisecond
	// exchangeTimeout is how long a silent server delays an exchange.
	exchangeTimeout = 2 * time.Second
)

// ErrNotReserved reports a revoke that a majority has stored with a generation that is not reserved.
var ErrNotReserved = errors.New("no majority answered at first, so an earlier unrevoke may undo the change; repeat the command")

// Replicator exchanges a server's List with the other servers. Its methods are safe for concurrent use.
type Replicator struct {
	List       *List
	ServerName string
	// GetLayout returns nil while the server has no cluster.
	GetLayout func() *wire.Layout
	// ListFileNames returns the names that the server's CA file revokes.
	ListFileNames func() []string
	CallAdmin     func(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error)
	Logger        *slog.Logger
	// GetDeclaredAddress, if set, returns "" or the address that a server has announced. The layout cannot record it while shard 0 is down.
	GetDeclaredAddress func(server uint32) string

	hasReachedMajority atomic.Bool
	// receivedListCount counts the exchanges that a peer has started, and that have left this server with all of its list.
	receivedListCount atomic.Uint64
}

// CatchUp fetches the changes that the server missed while it was down. It returns once it has the
// lists of half of the servers besides its own, which may have been lost, or once all others have failed.
func (r *Replicator) CatchUp(ctx context.Context) {
	_ = r.exchangeWithMajority(ctx) // Run repeats it
}

// exchangeWithMajority is CatchUp, and fails unless a majority of the servers, including this one, has taken part.
func (r *Replicator) exchangeWithMajority(ctx context.Context) error {
	peers := r.listPeers()
	if failures := r.exchangeWithPeers(ctx, peers, len(peers)/2+1); 2*len(failures) > len(peers) {
		return fmt.Errorf("only %d of %d servers have answered: %w", len(peers)+1-len(failures), len(peers)+1, errors.Join(failures...))
	}
	r.hasReachedMajority.Store(true)
	return nil
}

// FetchChanges reports whether it has merged the lists of F peers, where F is the cluster's fault tolerance. At most F
// servers miss a change, so this server or one of those has each. A healthy shard has enough servers for that.
func (r *Replicator) FetchChanges(ctx context.Context) bool {
	_, isComplete := r.fetchLists(ctx)
	return isComplete
}

// ExchangeWithAnyPeer is FetchChanges, but one peer's list suffices. If none answers, it waits up to gossipInterval
// for an exchange that a peer starts.
func (r *Replicator) ExchangeWithAnyPeer(ctx context.Context) bool {
	previousCount := r.receivedListCount.Load()
	if listCount, isComplete := r.fetchLists(ctx); isComplete || listCount > 0 {
		return true
	}
	for deadline := time.Now().Add(gossipInterval); r.receivedListCount.Load() == previousCount; time.Sleep(freshnessInterval) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// fetchLists counts the peers that have given their lists, or run an older release that has none. isComplete is the result of FetchChanges.
func (r *Replicator) fetchLists(ctx context.Context) (listCount int, isComplete bool) {
	peers := r.listPeers()
	requiredCount := min(int(r.GetLayout().GetFaultTolerance()), len(peers))
	failures := slices.DeleteFunc(r.exchangeWithPeers(ctx, peers, max(requiredCount, 1)), isRefusedAsInvalid)
	listCount = len(peers) - len(failures)
	return listCount, listCount >= requiredCount
}

// isRefusedAsInvalid reports whether a peer knows no exchange, or has given its list and cannot store this server's.
func isRefusedAsInvalid(err error) bool {
	refusal, found := errors.AsType[*transport.RefusedError](err)
	return found && refusal.Failure.Code == wire.Code_CODE_INVALID
}

// Run adds the names of the CA file to the list, and exchanges it with random servers, until ctx ends.
func (r *Replicator) Run(ctx context.Context) {
	for {
		interval := catchUpInterval
		if r.hasReachedMajority.Load() {
			interval = gossipInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		if r.GetLayout() == nil {
			continue
		}
		if err := r.merge(nil); err != nil {
			r.Logger.Error("cannot add the revocations of the CA file to the cluster's list", "error", err)
		}
		if !r.hasReachedMajority.Load() {
			r.CatchUp(ctx)
			continue
		}
		peers := r.listPeers()
		rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		r.exchangeWithPeers(ctx, peers[:min(len(peers), gossipPeerCount)], gossipPeerCount)
	}
}

// HandleExchange answers AdminRequest.exchange_revocations.
func (r *Replicator) HandleExchange(request *wire.Revocations) (*wire.Revocations, *wire.Failure) {
	if clusterID := r.GetLayout().GetClusterId(); clusterID == 0 || clusterID != request.ClusterId {
		return nil, wire.NewFailure(wire.Code_CODE_UNAVAILABLE,
			"server %s is not a member of cluster %016x", r.ServerName, request.ClusterId)
	}
	if err := r.merge(request); err != nil {
		return nil, wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	state := r.List.state.Load()
	if slices.Equal(state.Digest, request.Digest) {
		r.receivedListCount.Add(1)
		return &wire.Revocations{Digest: state.Digest}, nil
	}
	return state, nil
}

// HandleQuery reserves a generation for change at a majority, so that it exceeds that of every earlier change, even of one that
// failed or is delayed. Without a majority it refuses an unrevoke. A revoke then gets a generation that is not reserved,
// with which it takes effect on the servers that it reaches, but may lose against an earlier unrevoke.
func (r *Replicator) HandleQuery(ctx context.Context, change *wire.RevocationChange) (generation uint64, isReserved bool, _ *wire.Failure) {
	if failure := r.checkChange(change); failure != nil {
		return 0, false, failure
	}
	err := r.exchangeWithMajority(ctx)
	generation = getBaseGeneration(r.List.state.Load(), change.Name)
	if err == nil {
		reserved := generation + 2
		if err := r.List.merge(&wire.Revocations{Reservations: map[string]uint64{change.Name: reserved}}); err != nil {
			return 0, false, wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
		}
		if err = r.exchangeWithMajority(ctx); err == nil {
			return reserved, true, nil
		}
	}
	if !change.IsRevoked {
		return 0, false, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return generation, false, nil
}

// storeChange takes a generation from HandleQuery. Of concurrent changes with the same one, the revoke wins.
func (r *Replicator) storeChange(change *wire.RevocationChange, generation uint64) *wire.Failure {
	if isRevokedGeneration(generation) != change.IsRevoked {
		generation++
	}
	if err := r.List.merge(&wire.Revocations{Generations: map[string]uint64{change.Name: generation}}); err != nil {
		return wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	return nil
}

// HandleChange answers AdminRequest.change_revocation. It succeeds if a majority of the servers has
// stored the change and none has refused it, and describes the servers that did not answer. It fails before
// cluster version 2, when any server may restart with a release that has no list. After a failure, the servers
// that have the change still spread it.
func (r *Replicator) HandleChange(ctx context.Context, change *wire.RevocationChange) ([]string, *wire.Failure) {
	generation, isReserved, failure := change.GetExpectedGeneration(), true, r.checkChange(change)
	if change.ExpectedGeneration == nil {
		generation, isReserved, failure = r.HandleQuery(ctx, change)
	}
	if failure == nil {
		failure = r.storeChange(change, generation)
	}
	if failure != nil {
		return nil, failure
	}
	peers := r.listPeers()
	var unconfirmed []string
	isRefused := false
	for _, err := range r.exchangeWithPeers(ctx, peers, len(peers)) {
		unconfirmed = append(unconfirmed, err.Error())
		isRefused = isRefused || isRefusedAsInvalid(err)
	}
	slices.Sort(unconfirmed)
	serverCount, causes := len(peers)+1, strings.Join(unconfirmed, "; ")
	switch confirmedCount := serverCount - len(unconfirmed); {
	case !change.IsRevoked && r.List.IsRevoked(change.Name):
		return nil, wire.NewFailure(wire.Code_CODE_INVALID,
			"%q is still revoked, because the CA file of a server lists it, or a concurrent command has revoked it", change.Name)
	case change.IsRevoked && !r.List.IsRevoked(change.Name):
		return nil, wire.NewFailure(wire.Code_CODE_RETRY, "a concurrent command undid the revocation of %q", change.Name)
	case isRefused:
		return nil, wire.NewFailure(wire.Code_CODE_INVALID,
			"%d of %d servers have applied the change, but another refused it; one of an older release needs a copy of the CA file: %s",
			confirmedCount, serverCount, causes)
	case confirmedCount <= serverCount/2:
		return nil, wire.NewFailure(wire.Code_CODE_UNAVAILABLE,
			"only %d of %d servers have applied the change so far, so repeat the command: %s", confirmedCount, serverCount, causes)
	case !r.GetLayout().HasVersion(wire.Version2):
		return nil, wire.NewFailure(wire.Code_CODE_UNAVAILABLE,
			"%d of %d servers have applied the change, but the upgrade is unfinished, and a server that restarts with the older release "+
				"needs a copy of the CA file; servers that did not answer: %s", confirmedCount, serverCount, cmp.Or(causes, "none"))
	case !isReserved:
		return nil, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%v", ErrNotReserved)
	}
	return unconfirmed, nil
}

func (r *Replicator) checkChange(change *wire.RevocationChange) *wire.Failure {
	switch err := auth.CheckName(change.Name); {
	case err != nil:
		return wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	case r.GetLayout() == nil:
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s has no cluster yet", r.ServerName)
	case !change.IsRevoked && slices.Contains(r.ListFileNames(), change.Name):
		return wire.NewFailure(wire.Code_CODE_INVALID, "the CA file of server %s lists %q", r.ServerName, change.Name)
	}
	return nil
}

// merge adopts received, and then revokes the names of the CA file, which no command can override.
func (r *Replicator) merge(received *wire.Revocations) error {
	return errors.Join(r.List.merge(received), r.List.setRevoked(true, r.ListFileNames()...))
}

func (r *Replicator) listPeers() []*wire.ServerInfo {
	layout := r.GetLayout()
	return slices.DeleteFunc(slices.Clone(layout.GetServers()), func(server *wire.ServerInfo) bool {
		return server.Name == r.ServerName || layout.IsForgotten(server.Id)
	})
}

// exchangeWithPeers exchanges the list with peers concurrently, and returns an error for each exchange
// that failed. Once sufficientCount have succeeded, it cancels the others.
func (r *Replicator) exchangeWithPeers(ctx context.Context, peers []*wire.ServerInfo, sufficientCount int) []error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	results := make(chan error)
	for _, peer := range peers {
		go func() {
			err := r.exchangeAtEitherAddress(ctx, peer)
			if err != nil {
				err = fmt.Errorf("%s: %w", peer.Name, err)
			}
			results <- err
		}()
	}
	var failures []error
	for index := range peers {
		if err := <-results; err != nil {
			failures = append(failures, err)
		} else if index+1-len(failures) == sufficientCount {
			cancel()
		}
	}
	return failures
}

// exchangeAtEitherAddress tries the layout's address of peer and its declared one at once, because either may be obsolete.
func (r *Replicator) exchangeAtEitherAddress(ctx context.Context, peer *wire.ServerInfo) error {
	declared := &wire.ServerInfo{Name: peer.Name}
	if r.GetDeclaredAddress != nil {
		declared.Address = r.GetDeclaredAddress(peer.Id)
	}
	if declared.Address == "" || declared.Address == peer.Address {
		return r.exchangeWithPeer(ctx, peer)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error)
	for _, target := range []*wire.ServerInfo{peer, declared} {
		go func() { results <- r.exchangeWithPeer(ctx, target) }()
	}
	first := <-results
	if first == nil {
		cancel()
	}
	if second := <-results; first != nil && (second == nil || !isRefusedAsInvalid(first)) {
		return second
	}
	return first
}

// exchangeWithPeer first sends only the list's digest, and then the entries if peer lacks some.
func (r *Replicator) exchangeWithPeer(ctx context.Context, peer *wire.ServerInfo) error {
	peerDigest, err := r.callPeer(ctx, peer, &wire.Revocations{Digest: r.List.state.Load().Digest})
	if state := r.List.state.Load(); err == nil && !slices.Equal(peerDigest, state.Digest) {
		_, err = r.callPeer(ctx, peer, &wire.Revocations{Digest: state.Digest, Generations: state.Generations, Reservations: state.Reservations})
	}
	return err
}

// callPeer sends request, merges the response, and returns the digest of peer's list.
func (r *Replicator) callPeer(ctx context.Context, peer *wire.ServerInfo, request *wire.Revocations) ([]byte, error) {
	request.ClusterId = r.GetLayout().ClusterId
	response, err := r.CallAdmin(ctx, peer.Address, &wire.AdminRequest{ExchangeRevocations: request})
	if err != nil {
		return nil, err
	}
	if err := r.merge(response.Revocations); err != nil {
		return nil, err
	}
	if response.ServerName != peer.Name {
		return nil, fmt.Errorf("%s answers as server %s", peer.Address, response.ServerName)
	}
	return response.Revocations.GetDigest(), nil
}
