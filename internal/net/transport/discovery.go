package transport

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// While a server cannot dial a peer, it sends address queries to a few of its seeds and known addresses. A query
// is a PeerHello without a target. It declares the sender's address, and any server of the cluster answers with
// the addresses that it knows. So all servers find each other if their seeds and old addresses connect them at all.

const (
	// The delay between rounds of queries doubles while they find no new address.
	minDiscoveryDelay = 250 * time.Millisecond
	maxDiscoveryDelay = 2 * time.Second
	// A round queries up to discoveryFanout seeds, and as many addresses of peers.
	discoveryFanout = 4
	queryTimeout    = 2 * time.Second
)

// runDiscovery runs a round of queries after dials have failed, until the Mesh closes.
func (m *Mesh) runDiscovery() {
	for delay := minDiscoveryDelay; ; {
		select {
		case <-m.dialFailed:
		case <-m.ctx.Done():
			return
		}
		select {
		case <-time.After(delay): // also keeps the queries out of the failover that follows a crash
		case <-m.ctx.Done():
			return
		}
		delay = min(2*delay, maxDiscoveryDelay)
		if m.runDiscoveryRound() {
			delay = minDiscoveryDelay
		}
	}
}

func (m *Mesh) runDiscoveryRound() (hasNewAddress bool) {
	peerAddresses := slices.Collect(maps.Values(m.addresses.copyLatestAddresses()))
	targets := slices.Concat(sampleAddresses(m.config.SeedAddresses), sampleAddresses(peerAddresses))
	reported, hasNewAddress := m.queryAddresses(targets)
	_, hasConfirmedAddress := m.queryAddresses(reported)
	return hasNewAddress || hasConfirmedAddress
}

func sampleAddresses(addresses []string) []string {
	sample := slices.Clone(addresses)
	rand.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	return sample[:min(len(sample), discoveryFanout)]
}

// queryAddresses records the address that each server at targets declares for itself. It returns the unknown
// addresses that they report for other servers, which may be outdated.
func (m *Mesh) queryAddresses(targets []string) (reported []string, hasNewAddress bool) {
	ctx, cancel := context.WithTimeout(m.ctx, queryTimeout)
	defer cancel()
	known := m.addresses.copyLatestAddresses()
	var mutex sync.Mutex
	_ = visitEndpoints(ctx, targets, func(ctx context.Context, address, endpoint string) error {
		answer := m.sendQuery(ctx, address, endpoint)
		mutex.Lock()
		defer mutex.Unlock()
		for server, serverAddress := range answer.GetServerAddresses() {
			switch {
			case server == m.config.Server:
			case server == answer.Server:
				hasNewAddress = m.addresses.recordAddress(server, serverAddress) || hasNewAddress
			case serverAddress != known[server] && !slices.Contains(reported, serverAddress):
				reported = append(reported, serverAddress)
			}
		}
		return nil
	})
	return reported, hasNewAddress
}

// sendQuery returns nil unless a server of this cluster answers.
func (m *Mesh) sendQuery(ctx context.Context, address, endpoint string) *wire.Welcome {
	socket, err := openSocket(ctx, endpoint)
	if err != nil {
		return nil
	}
	conn, answer, err := sendHello(ctx, socket, address, m.newHello(0), m.config.Options)
	if err != nil {
		return nil
	}
	conn.Close()
	return answer
}

func (m *Mesh) answerQuery(conn *Conn) {
	addresses := m.addresses.copyLatestAddresses()
	delete(addresses, m.config.Server)
	if m.config.IsAddressDeclared {
		addresses[m.config.Server] = m.config.Address
	}
	// SendWelcome fails only if the connection is closed already.
	_ = conn.SendWelcome(&wire.Welcome{Server: m.config.Server, ServerAddresses: addresses})
	conn.FlushAndClose()
}
