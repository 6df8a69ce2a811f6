package metadatacache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// Peers sends administrative requests to the other members of a server's cluster.
type Peers struct {
	ServerName string
	// GetLayout returns nil while the server has no cluster.
	GetLayout func() *wire.Layout
	// GetDeclaredAddress returns "" or the address that a server has announced. The layout cannot record it while shard 0 is down.
	GetDeclaredAddress func(server uint32) string
	// CallAdmin fails for a server of another cluster.
	CallAdmin func(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error)
}

// ListPeers returns the other servers that are not forgotten.
func (p Peers) ListPeers() []*wire.ServerInfo {
	layout := p.GetLayout()
	return slices.DeleteFunc(slices.Clone(layout.GetServers()), func(server *wire.ServerInfo) bool {
		return server.Name == p.ServerName || layout.IsForgotten(server.Id)
	})
}

// CallPeer tries the layout's address of peer and its declared one at once, because either may be obsolete.
func (p Peers) CallPeer(ctx context.Context, peer *wire.ServerInfo, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	addresses := []string{peer.Address}
	if declared := p.GetDeclaredAddress(peer.Id); declared != "" && declared != peer.Address {
		addresses = append(addresses, declared)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses, failures := make([]*wire.AdminResponse, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			switch response, err := p.CallAdmin(ctx, address, request); {
			case err != nil:
				failures[index] = err
			case response.ServerName != peer.Name:
				failures[index] = fmt.Errorf("%s answers as server %s", address, response.ServerName)
			default:
				responses[index] = response
				cancel()
			}
		})
	}
	calls.Wait()
	if index := slices.IndexFunc(responses, func(response *wire.AdminResponse) bool { return response != nil }); index >= 0 {
		return responses[index], nil
	}
	if index := slices.IndexFunc(failures, IsRefusedAsInvalid); index >= 0 {
		return nil, failures[index]
	}
	return nil, errors.Join(failures...)
}

// IsRefusedAsInvalid reports whether a peer has answered that it will never accept a request.
func IsRefusedAsInvalid(err error) bool {
	refusal, found := errors.AsType[*transport.RefusedError](err)
	return found && refusal.Failure.Code == wire.Code_CODE_INVALID
}

// CallPeers sends request to all peers. It returns the responses by server ID, and an error that names each other peer.
func (p Peers) CallPeers(
	ctx context.Context, timeout time.Duration, request *wire.AdminRequest,
) (responses map[uint32]*wire.AdminResponse, failures []error) {
	return p.callEach(ctx, timeout, p.ListPeers(), request)
}

func (p Peers) callEach(
	ctx context.Context, timeout time.Duration, peers []*wire.ServerInfo, request *wire.AdminRequest,
) (responses map[uint32]*wire.AdminResponse, failures []error) {
	var mutex sync.Mutex
	responses = map[uint32]*wire.AdminResponse{}
	failures = RunForPeers(ctx, timeout, peers, len(peers), func(ctx context.Context, peer *wire.ServerInfo) error {
		response, err := p.CallPeer(ctx, peer, request)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			responses[peer.Id] = response
		}
		return err
	})
	return responses, failures
}

// RunForPeers runs exchange for all of peers at once, and returns an error for each one that failed, in their order.
// Once sufficientCount have succeeded, it cancels the others.
func RunForPeers(
	ctx context.Context, timeout time.Duration, peers []*wire.ServerInfo, sufficientCount int,
	exchange func(context.Context, *wire.ServerInfo) error,
) []error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	failures, outcomes := make([]error, len(peers)), make(chan bool)
	for index, peer := range peers {
		go func() {
			if err := exchange(ctx, peer); err != nil {
				failures[index] = fmt.Errorf("%s: %w", peer.Name, err)
			}
			outcomes <- failures[index] == nil
		}()
	}
	for range peers {
		if <-outcomes {
			sufficientCount--
		}
		if sufficientCount <= 0 {
			cancel()
		}
	}
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}
