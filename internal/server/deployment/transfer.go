package deployment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
)

const (
	stagingTimeout = 3 * time.Minute
	// probeInterval separates the checks that a peer which compiles a module still answers.
	probeInterval = 500 * time.Millisecond
	fetchTimeout  = 20 * time.Second
	// shardFetchDelay is how long a server asks only its peers for a module, which spares the metadata's shard.
	shardFetchDelay = time.Second
)

// errNoCopy reports that every peer has answered, and none has an intact copy of a module.
var errNoCopy = errors.New("no other server has it")

// stageModule returns the names that module registers, once this server and every peer that answers has compiled it.
func (r *Registry) stageModule(ctx context.Context, digest string, module []byte) ([]string, error) {
	slot := r.modules.startLoad(digest, stagingRetention, func() ([]byte, error) { return module, nil })
	if err := r.modules.writeFile(digest, module); err != nil { // the peers fetch it while it is compiled here
		return nil, err
	}
	source := &wire.ModuleSource{Digest: digest, ServerName: r.Metadata.ServerName}
	request, peers := &wire.FunctionRequest{Operation: &wire.FunctionRequest_Stage{Stage: source}}, r.Metadata.ListPeers()
	failures := metadatacache.RunForPeers(ctx, stagingTimeout, peers, len(peers), func(ctx context.Context, peer *wire.ServerInfo) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go r.cancelIfUnresponsive(ctx, cancel, peer)
		_, err := r.callPeer(ctx, peer, request)
		return err
	})
	if err := slot.waitUntilLoaded(ctx); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(failures, metadatacache.IsRefusedAsInvalid); index >= 0 {
		return nil, failures[index]
	}
	return slot.module.ListNames(), nil
}

// cancelIfUnresponsive calls cancel once peer fails to answer a request that needs no work, or ctx ends.
func (r *Registry) cancelIfUnresponsive(ctx context.Context, cancel context.CancelFunc, peer *wire.ServerInfo) {
	defer cancel()
	probe := &wire.AdminRequest{ExchangeMetadata: &wire.MetadataExchange{ClusterId: r.Metadata.GetLayout().ClusterId, KnownVersion: math.MaxUint64}}
	for ctx.Err() == nil {
		probeCtx, cancelProbe := context.WithTimeout(ctx, metadatacache.ExchangeTimeout)
		_, err := r.Metadata.CallPeer(probeCtx, peer, probe)
		cancelProbe()
		if err != nil {
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(probeInterval):
		}
	}
}

func (r *Registry) handleStage(ctx context.Context, source *wire.ModuleSource) error {
	sender := slices.DeleteFunc(r.Metadata.ListPeers(), func(peer *wire.ServerInfo) bool { return peer.Name != source.GetServerName() })
	digest := strings.Clone(source.GetDigest())
	fetch := func() ([]byte, error) { return r.fetchModuleFromPeers(r.lifetime, sender, digest) }
	return r.modules.startLoad(digest, stagingRetention, fetch).waitUntilLoaded(ctx)
}

func (r *Registry) callPeer(ctx context.Context, peer *wire.ServerInfo, request *wire.FunctionRequest) (*wire.FunctionResponse, error) {
	response, err := r.Metadata.CallPeer(ctx, peer, &wire.AdminRequest{Functions: request})
	return response.GetFunctions(), err
}

// findModule is fetchModule, unless the server has the module's file.
func (r *Registry) findModule(ctx context.Context, digest string) ([]byte, error) {
	if module, err := r.modules.readFile(digest); err == nil {
		return module, nil
	}
	return r.fetchModule(ctx, digest)
}

// fetchModule takes a module from the peers' files or from its objects. Either may be the only one that is available.
func (r *Registry) fetchModule(ctx context.Context, digest string) ([]byte, error) {
	const peerSource, shardSource = "peers", "shard"
	module, failures := transport.RaceAddresses(ctx, []string{peerSource, shardSource}, shardFetchDelay,
		func(ctx context.Context, source string) (module []byte, err error) {
			if source == peerSource {
				return r.fetchModuleFromPeers(ctx, r.Metadata.ListPeers(), digest)
			}
			ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
			defer cancel()
			err = r.Store.RunTransaction(ctx, func(tx functionstore.Tx) (err error) {
				module, err = functionstore.GetModule(tx, digest)
				return err
			})
			return module, err
		}, func([]byte) {})
	return module, errors.Join(failures...)
}

// fetchModuleFromPeers shuffles peers, and asks one at a time.
func (r *Registry) fetchModuleFromPeers(ctx context.Context, peers []*wire.ServerInfo, digest string) ([]byte, error) {
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_GetModule{GetModule: digest}}
	var unanswered error
	for _, peer := range peers {
		peerCtx, cancel := context.WithTimeout(ctx, fetchTimeout)
		response, err := r.callPeer(peerCtx, peer, request)
		cancel()
		if err == nil && functionstore.ComputeDigest(response.GetModule()) == digest {
			return response.Module, nil
		}
		if _, isRefused := errors.AsType[*transport.RefusedError](err); !isRefused {
			unanswered = fmt.Errorf("no reachable server has it; %s: %w", peer.Name, cmp.Or(err, errors.New("its copy is damaged")))
		}
	}
	return nil, cmp.Or(unanswered, errNoCopy)
}
