package deployment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	stagingTimeout = 3 * time.Minute
	// maxEntryCount bounds the names in the catalog, those of removed functions included.
	maxEntryCount = 10_000
)

// deploy installs a module in two phases. All reachable servers first compile and store it, and only then does
// the catalog name it. So a module that a server refuses changes nothing, and no call waits for a compilation.
func (r *Registry) deploy(ctx context.Context, request *wire.FunctionDeployment, sequence uint64) (*wire.FunctionResponse, error) {
	module := slices.Clone(request.GetModule()) // the load may outlast the request's frame
	if len(module) > maxModuleBytes {
		return nil, fmt.Errorf("the compressed module has %d bytes; the limit is %d", len(module), maxModuleBytes)
	}
	reachable, err := r.findReachablePeers(ctx)
	if err != nil {
		return nil, err
	}
	digest := computeDigest(module)
	slot := r.modules.startLoad(digest, stagingRetention, func() ([]byte, error) { return module, nil })
	if err := r.modules.writeFile(digest, module); err != nil { // the peers fetch it while it is compiled here
		return nil, err
	}
	stagingError := r.stageOnPeers(ctx, reachable, digest)
	if err := cmp.Or(slot.waitUntilLoaded(ctx), stagingError); err != nil {
		return nil, err
	}
	names, err := r.selectNames(slot.module.ListNames(), request.Names, digest)
	if err != nil {
		return nil, err
	}
	version := max(r.catalog.getHighestVersion()+1, request.MinVersion)
	entries := make([]*wire.FunctionEntry, len(names))
	for i, name := range names {
		entries[i] = &wire.FunctionEntry{
			Name: name, Version: version, ModuleDigest: digest, ImportPath: request.ImportPath, DeployedAt: time.Now().Unix(),
		}
	}
	return r.publishChange(ctx, entries, sequence)
}

// reserveSequence returns a sequence once a majority has stored it, so that each later reservation exceeds it.
func (r *Registry) reserveSequence(ctx context.Context) (*wire.FunctionResponse, error) {
	if _, err := r.findReachablePeers(ctx); err != nil {
		return nil, err
	}
	reservation := &wire.FunctionEntry{Name: reservationName, Sequence: r.catalog.getHighestSequence() + 1}
	if err := r.mergeEntries([]*wire.FunctionEntry{reservation}); err != nil {
		return nil, err
	}
	_, err := r.findReachablePeers(ctx)
	return &wire.FunctionResponse{Sequence: reservation.Sequence}, err
}

// publishChange is publishEntries with the sequence of a wire.FunctionRequest. A later change that this server has missed
// prevails when the catalogs are merged.
func (r *Registry) publishChange(ctx context.Context, entries []*wire.FunctionEntry, sequence uint64) (*wire.FunctionResponse, error) {
	sequence = cmp.Or(sequence, r.catalog.getHighestSequence()+1)
	for _, entry := range entries {
		entry.Sequence = sequence
		current := r.catalog.findEntry(entry.Name)
		if getSequence(current) > sequence || getSequence(current) == sequence && current.ModuleDigest != entry.ModuleDigest {
			return nil, fmt.Errorf("another deployment or removal has changed the function %q since this one began", entry.Name)
		}
	}
	return r.publishEntries(ctx, entries)
}

// selectNames returns the names that a deployment of the module with digest installs, if they are within the limits.
func (r *Registry) selectNames(registered, requested []string, digest string) ([]string, error) {
	names := registered
	if len(requested) > 0 {
		names = requested
	}
	for _, name := range requested {
		if !slices.Contains(registered, name) {
			return nil, fmt.Errorf("the module does not register the function %q", name)
		}
	}
	if digests := r.catalog.collectModuleDigests(names...); len(digests) >= maxModuleCount && !digests[digest] {
		return nil, fmt.Errorf("the deployed functions use %d modules, which is the limit; remove some", len(digests))
	}
	if count := len(r.catalog.state.Load().Entries) + len(names); count > maxEntryCount {
		return nil, fmt.Errorf("the cluster could have %d names of functions; the limit is %d", count, maxEntryCount)
	}
	return names, nil
}

func (r *Registry) remove(ctx context.Context, name string, sequence uint64) (*wire.FunctionResponse, error) {
	if _, err := r.findReachablePeers(ctx); err != nil {
		return nil, err
	}
	// A removed function is removed again, so that repeating an interrupted command completes it.
	if name == reservationName || r.catalog.findEntry(name) == nil {
		return nil, newUnknownFunctionError(name)
	}
	entry := &wire.FunctionEntry{Name: name, Version: r.catalog.getHighestVersion() + 1, DeployedAt: time.Now().Unix()}
	return r.publishChange(ctx, []*wire.FunctionEntry{entry}, sequence)
}

// findReachablePeers fails without a majority. Afterwards, the catalog has the version of every confirmed change.
func (r *Registry) findReachablePeers(ctx context.Context) ([]*wire.ServerInfo, error) {
	peers := r.listPeers()
	result := r.exchangeWithPeers(ctx, peers, len(peers))
	return result.confirmed, r.requireMajority(result, peers, "answer")
}

// stageOnPeers returns nil if a majority has stored the module with digest, and none of peers has refused it.
func (r *Registry) stageOnPeers(ctx context.Context, peers []*wire.ServerInfo, digest string) error {
	ctx, cancel := context.WithTimeout(ctx, stagingTimeout)
	defer cancel()
	source := &wire.ModuleSource{Digest: digest, ServerName: r.config.ServerName}
	request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_Stage{Stage: source}}
	quorum := computeWriteQuorum(r.listPeers())
	result := pollPeers(ctx, peers, quorum,
		func(elapsed time.Duration) time.Duration { return 2*elapsed + exchangeTimeout },
		func(ctx context.Context, peer *wire.ServerInfo) error {
			_, err := r.config.CallPeer(ctx, peer, request)
			return err
		})
	for _, err := range result.failures {
		if errors.Is(err, txn.ErrInvalid) {
			return err
		}
	}
	return result.requireCount(quorum, "store the module")
}

func (r *Registry) handleStage(ctx context.Context, source *wire.ModuleSource) error {
	peers := slices.DeleteFunc(r.listPeers(), func(peer *wire.ServerInfo) bool {
		return peer.Name != source.GetServerName()
	})
	digest := strings.Clone(source.GetDigest())
	fetch := func() ([]byte, error) { return r.fetchModuleFrom(peers, digest) }
	return r.modules.startLoad(digest, stagingRetention, fetch).waitUntilLoaded(ctx)
}

// publishEntries returns once a majority has stored entries, which have one version, and every other server has too
// or has failed to answer.
func (r *Registry) publishEntries(ctx context.Context, entries []*wire.FunctionEntry) (*wire.FunctionResponse, error) {
	if err := r.mergeEntries(entries); err != nil {
		return nil, err
	}
	peers := r.listPeers()
	result := r.exchangeWithPeers(ctx, peers, len(peers))
	if err := r.requireMajority(result, peers, "store the change"); err != nil {
		return nil, fmt.Errorf("%w; it may still take effect", err)
	}
	return &wire.FunctionResponse{
		Catalog: r.catalog.state.Load(), Version: entries[0].Version, UnconfirmedServers: result.describeFailures(),
	}, ctx.Err()
}
