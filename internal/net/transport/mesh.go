package transport

import (
	"cmp"
	"context"
	"log/slog"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxPeerCount bounds the peer table against handshakes that name ever new servers.
const maxPeerCount = 16384

// defaultMaxPeerFrameBytes is large because a batch joins the messages of many shards, each with its own limit.
const defaultMaxPeerFrameBytes = 1 << 30

// MeshConfig describes one server's side of a Mesh.
type MeshConfig struct {
	Server      uint32
	Incarnation uint64
	Address     string       // lets a peer whose layout lacks this server dial it
	Token       string       // sent in each Hello; may be empty
	Layout      *wire.Layout // the cluster ID and the first addresses
	Options     Options      // Options.TLS is the dialling side's configuration
	Logger      *slog.Logger // nil discards

	// IsAddressDeclared tells peers to dial Address even if their layout has another one for this server.
	IsAddressDeclared bool
	// SeedAddresses are asked for the addresses of peers that cannot be dialed.
	SeedAddresses []string

	// HandleBatch receives each batch. HandleReset follows whenever batches to or from server may have
	// been lost: a connection broke, a dial failed or a queue overflowed. The calls for one server come
	// from one goroutine, in order, and never from inside Send. Blocking in them stops reading from
	// that server; they must return for Close to return.
	HandleBatch func(from uint32, batch *wire.PeerBatch)
	HandleReset func(server uint32)

	// Poller may be nil. Otherwise Poller.Deliver passes all batches but the first of each connection to
	// HandlePolledBatch, which borrows batch and batch.Messages, and may keep the other fields.
	Poller            *Poller
	HandlePolledBatch func(from uint32, batch *wire.PeerBatch)
	// HandlePolledProgress, unless nil, is called by Poller.Deliver or Poll when a part of a frame has arrived.
	HandlePolledProgress func(from uint32)
}

// Mesh keeps at most one connection to each other server, which either side dials when it has
// something to send. It delivers a batch at most once and in order, and never resends one.
type Mesh struct {
	config      MeshConfig
	ctx         context.Context
	cancel      context.CancelFunc
	waitGroup   sync.WaitGroup
	polledBatch wire.PeerBatch // reused by Poller.Deliver
	addresses   *addressBook
	dialFailed  chan struct{}

	mutex sync.RWMutex
	peers map[uint32]*peer
}

// NewMesh returns a Mesh without connections. The caller listens, and passes connections from other
// servers to AcceptPeer.
func NewMesh(config MeshConfig) *Mesh {
	config.Options.MaxFrameBytes = cmp.Or(config.Options.MaxFrameBytes, defaultMaxPeerFrameBytes)
	config.Options = config.Options.applyDefaults()
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	ctx, cancel := context.WithCancel(context.Background())
	m := &Mesh{
		config: config, ctx: ctx, cancel: cancel, peers: map[uint32]*peer{},
		addresses:  &addressBook{layout: config.Layout, declared: map[uint32]string{}},
		dialFailed: make(chan struct{}, 1),
	}
	m.waitGroup.Go(m.runDiscovery)
	return m
}

// GetDeclaredAddress returns the address that server has declared and that the layout lacks, or "".
func (m *Mesh) GetDeclaredAddress(server uint32) string {
	m.addresses.mutex.Lock()
	defer m.addresses.mutex.Unlock()
	return m.addresses.declared[server]
}

// SetLayout replaces the addresses for later dials, and disconnects the peers whose binary is too old for layout.
func (m *Mesh) SetLayout(layout *wire.Layout) {
	m.addresses.setLayout(layout)
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, peer := range m.peers {
		peer.mutex.Lock()
		peer.disconnectOldBinaryLocked()
		peer.mutex.Unlock()
	}
}

// Send sends or queues batch for another server. It never blocks, and does not keep batch.
func (m *Mesh) Send(server uint32, batch *wire.PeerBatch) {
	if m.config.Options.Injector.dropsTo(server) {
		return
	}
	if peer := m.getPeer(server); peer != nil {
		peer.send(batch)
	}
}

// AcceptPeer takes over a connection from Accept whose Hello came from a server, and answers that
// Hello. The caller has authenticated the connection.
func (m *Mesh) AcceptPeer(conn *Conn, hello *wire.PeerHello) {
	if failure := m.offerConnection(conn, hello); failure != nil {
		conn.Refuse(failure)
	}
}

func (m *Mesh) offerConnection(conn *Conn, hello *wire.PeerHello) *wire.Failure {
	switch clusterID := m.config.Layout.ClusterId; {
	case hello.ClusterId != clusterID:
		return wire.NewFailure(wire.Code_CODE_INVALID, "this server belongs to cluster %016x, not %016x", clusterID, hello.ClusterId)
	case hello.TargetServer != m.config.Server && hello.TargetServer != 0:
		return wire.NewFailure(wire.Code_CODE_INVALID, "this is server %d, not server %d", m.config.Server, hello.TargetServer)
	case hello.Server == 0 || hello.Server == m.config.Server:
		return wire.NewFailure(wire.Code_CODE_INVALID, "server ID %d is not valid for a peer of server %d", hello.Server, m.config.Server)
	}
	layout := m.addresses.getLayout()
	if err := layout.CheckBinaryVersion(hello.BinaryVersion); err != nil {
		return wire.NewFailure(wire.Code_CODE_INVALID, "server %d: %v", hello.Server, err)
	}
	if hello.IsAddressDeclared || layout.FindServer(hello.Server) == nil {
		m.addresses.recordAddress(hello.Server, hello.Address)
	}
	if hello.TargetServer == 0 {
		m.answerQuery(conn)
		return nil
	}
	peer := m.getPeer(hello.Server)
	if peer == nil {
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %d is stopping or has %d peers", m.config.Server, maxPeerCount)
	}
	conn.mutex.Lock()
	conn.options = m.config.Options // Accept could not know that the peer limits apply
	conn.mutex.Unlock()
	return peer.offer(conn, hello.BinaryVersion)
}

// Close closes all connections. No callback runs after it returns.
func (m *Mesh) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.waitGroup.Wait()
}

// getPeer returns nil if the peer is new and the Mesh is closed or full.
func (m *Mesh) getPeer(server uint32) *peer {
	m.mutex.RLock()
	found := m.peers[server]
	m.mutex.RUnlock()
	if found != nil {
		return found
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.peers[server] == nil && m.ctx.Err() == nil && len(m.peers) < maxPeerCount {
		m.peers[server] = &peer{mesh: m, server: server, wakeup: make(chan struct{}, 1)}
		m.waitGroup.Go(m.peers[server].run)
	}
	return m.peers[server]
}

// newHello returns the Hello for the server with ID target, or an address query if target is 0.
func (m *Mesh) newHello(target uint32) *wire.Hello {
	config := &m.config
	return &wire.Hello{
		ProtocolVersion: wire.ProtocolVersion,
		Token:           config.Token,
		Peer: &wire.PeerHello{
			ClusterId:         config.Layout.ClusterId,
			Server:            config.Server,
			Incarnation:       config.Incarnation,
			Address:           config.Address,
			IsAddressDeclared: config.IsAddressDeclared,
			TargetServer:      target,
			BinaryVersion:     wire.BinaryVersion,
		},
	}
}
