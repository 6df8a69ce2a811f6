package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 200 * time.Millisecond
	// After a silent partition, either the old connection retransmits (at most a second apart before
	// peerUserTimeout closes it) or a new dial sends a SYN (peerConnectTimeout plus maxRedialDelay apart).
	peerUserTimeout    = 2 * time.Second
	peerConnectTimeout = 750 * time.Millisecond
	// reportedFailureCount refused dials take about a second.
	reportedFailureCount = 10
)

var errReplaced = errors.New("the peer opened a new connection")

// peer is the link to one other server. One goroutine dials, reads and calls the callbacks, so
// batches of successive connections cannot overtake each other or the reset between them.
//
// When both sides dial at once, the dial of the lower server ID wins: that server refuses offers
// while it dials, and the other answers an offer only after its own dial has ended. So neither side
// ever uses the losing connection, and an offer during a connection means that it is broken.
type peer struct {
	mesh   *Mesh
	server uint32
	wakeup chan struct{}

	// Used only by the goroutine.
	redialDelay   time.Duration
	nextDial      time.Time
	failedAddress string // of the last dial that failed
	failureCount  int    // since the last received batch
	isReported    bool   // the current outage has been logged

	mutex          sync.Mutex
	conn           *Conn
	binaryVersion  uint32            // of the process at the other end of conn
	offered        *Conn             // accepted, and waiting for its Welcome
	offeredVersion uint32            // binaryVersion for offered
	pending        []*wire.PeerBatch // waiting for a connection
	pendingBytes   int
	isDialing      bool
	isStopped      bool
}

func (p *peer) send(batch *wire.PeerBatch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conn != nil {
		_ = p.conn.Send(batch) // an error has closed the connection, which run reports
	} else if !p.isStopped && !p.isOverflowingLocked() {
		p.pending = append(p.pending, batch.CloneVT())
		p.pendingBytes += batch.SizeVT() + queuedFrameOverheadBytes
		signal(p.wakeup)
	}
}

func (p *peer) isOverflowingLocked() bool {
	return p.pendingBytes >= p.mesh.config.Options.MaxQueueBytes
}

func (p *peer) offer(conn *Conn, binaryVersion uint32) *wire.Failure {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped {
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %d is stopping", p.mesh.config.Server)
	}
	if p.isDialing && p.mesh.config.Server < p.server {
		return wire.NewFailure(wire.Code_CODE_RETRY, "server %d is dialling server %d", p.mesh.config.Server, p.server)
	}
	p.closeOfferedLocked()
	p.offered, p.offeredVersion = conn, binaryVersion
	if p.conn != nil {
		_ = p.conn.fail(errReplaced)
	}
	signal(p.wakeup)
	return nil
}

func (p *peer) closeOfferedLocked() {
	if p.offered != nil {
		p.offered.Close()
		p.offered = nil
	}
}

func (p *peer) run() {
	ctx := p.mesh.ctx
	for {
		conn, err := p.connect(ctx)
		if err == nil {
			err = p.receiveBatches(ctx, conn)
		}
		p.mutex.Lock()
		p.conn, p.pending, p.pendingBytes = nil, nil, 0
		if ctx.Err() != nil {
			p.isStopped = true
			p.closeOfferedLocked()
			p.mutex.Unlock()
			return
		}
		p.mutex.Unlock()
		p.nextDial = time.Now().Add(p.redialDelay - rand.N(p.redialDelay/2+1))
		p.redialDelay = min(max(2*p.redialDelay, minRedialDelay), maxRedialDelay)
		p.mesh.config.Options.Counters.Resets.Add(1)
		p.mesh.config.HandleReset(p.server)
		p.logOutage(conn != nil, err)
	}
}

// logOutage warns once per outage: when a connection breaks, or when dials have failed for a while.
// Servers that start together refuse each other's first dials.
func (p *peer) logOutage(wasConnected bool, cause error) {
	level := slog.LevelDebug
	if p.failureCount++; !p.isReported && (wasConnected || p.failureCount >= reportedFailureCount) {
		level, p.isReported = slog.LevelWarn, true
	}
	p.mesh.config.Logger.Log(p.mesh.ctx, level, "peer is unreachable", "peer", p.server, "error", cause)
}

// connect waits until a connection is offered, or until there is a batch to send and a dial ends.
func (p *peer) connect(ctx context.Context) (*Conn, error) {
	for ctx.Err() == nil {
		var redial <-chan time.Time
		p.mutex.Lock()
		switch conn := p.offered; {
		case p.isOverflowingLocked():
			p.mutex.Unlock()
			return nil, ErrQueueFull
		case conn != nil:
			p.offered = nil
			welcome := &wire.Welcome{ClusterId: p.mesh.config.Layout.ClusterId, BinaryVersion: wire.BinaryVersion}
			p.adoptLocked(conn, p.offeredVersion, welcome)
			p.mutex.Unlock()
			return conn, nil
		case len(p.pending) > 0 && !time.Now().Before(p.nextDial):
			p.isDialing = true
			p.mutex.Unlock()
			if conn, err := p.finishDial(p.dial(ctx)); conn != nil || err != nil {
				return conn, err
			}
			continue
		case len(p.pending) > 0:
			redial = time.After(time.Until(p.nextDial))
		}
		p.mutex.Unlock()
		select {
		case <-p.wakeup:
		case <-redial:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// dial uses the same address as the last time if that succeeded, and otherwise the peer's other address.
func (p *peer) dial(ctx context.Context) (*Conn, *wire.Welcome, error) {
	addresses := p.mesh.addresses.listAddresses(p.server)
	if len(addresses) == 0 {
		return nil, nil, fmt.Errorf("the layout has no address for server %d", p.server)
	}
	if addresses[0] == p.failedAddress {
		slices.Reverse(addresses)
	}
	conn, welcome, err := p.dialAddress(ctx, addresses[0])
	if err != nil && !isCrossedDial(err) {
		p.failedAddress = addresses[0]
		signal(p.mesh.dialFailed)
	}
	return conn, welcome, err
}

// dialAddress sends a Hello on only the first socket that connects. All IP addresses of a peer's host name lead to
// that peer, where a second Hello would replace the first connection.
func (p *peer) dialAddress(ctx context.Context, address string) (*Conn, *wire.Welcome, error) {
	connectCtx, cancel := context.WithTimeout(ctx, peerConnectTimeout)
	defer cancel()
	endpoints, err := resolveEndpoints(connectCtx, address)
	if err != nil {
		return nil, nil, err
	}
	socket, failures := RaceAddresses(connectCtx, endpoints, DefaultStagger, openSocket, func(unused net.Conn) { _ = unused.Close() })
	if failures != nil {
		return nil, nil, errors.Join(failures...)
	}
	return sendHello(ctx, socket, address, p.mesh.newHello(p.server), p.mesh.config.Options)
}

// isCrossedDial reports whether the peer has refused a dial because it is dialing this server.
func isCrossedDial(err error) bool {
	refused, isRefused := errors.AsType[*RefusedError](err)
	return isRefused && refused.Failure.Code == wire.Code_CODE_RETRY
}

// disconnectOldBinaryLocked closes the connection if the peer's binary is below the cluster version.
func (p *peer) disconnectOldBinaryLocked() {
	if p.conn == nil {
		return
	}
	if err := p.mesh.addresses.getLayout().CheckBinaryVersion(p.binaryVersion); err != nil {
		_ = p.conn.fail(err)
	}
}

// finishDial adopts the result of a dial. It returns nil twice if the peer's own dial is to be used.
func (p *peer) finishDial(conn *Conn, welcome *wire.Welcome, err error) (*Conn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDialing = false
	switch {
	case err == nil && p.isOverflowingLocked():
		conn.Close()
		return nil, ErrQueueFull
	case err == nil:
		p.closeOfferedLocked() // the peer accepted this dial, so it has given up its own
		p.adoptLocked(conn, welcome.BinaryVersion, nil)
		return conn, nil
	case p.offered != nil:
		return nil, nil
	case isCrossedDial(err):
		p.nextDial = time.Now().Add(2 * minRedialDelay)
		return nil, nil
	}
	return nil, err
}

// adoptLocked makes conn the connection. An error of Send surfaces in receiveBatches.
func (p *peer) adoptLocked(conn *Conn, binaryVersion uint32, welcome *wire.Welcome) {
	setUserTimeout(conn.socket, peerUserTimeout)
	if injector := p.mesh.config.Options.Injector; injector != nil {
		injector.attachPeer(conn)
	}
	if poller := p.mesh.config.Poller; poller != nil {
		conn.Attach(poller, p.newPayloadHandler())
		if polled := conn.polled.Load(); polled != nil {
			polled.setProgressHandler(p.reportProgress)
		}
	}
	p.conn, p.binaryVersion = conn, binaryVersion
	p.disconnectOldBinaryLocked()
	if welcome != nil {
		_ = conn.SendWelcome(welcome)
	}
	for _, batch := range p.pending {
		_ = conn.Send(batch)
	}
	p.pending, p.pendingBytes = nil, 0
}

// newPayloadHandler returns the handler of one attached connection. It leaves the first batch to
// receiveBatches, which ends the outage, and so it does an undecodable one.
func (p *peer) newPayloadHandler() func(payload []byte) bool {
	config, batch, isFirst := &p.mesh.config, &p.mesh.polledBatch, true
	return func(payload []byte) bool {
		if isFirst || batch.DecodeBorrowed(payload) != nil {
			isFirst = false
			return false
		}
		if !config.Options.Injector.dropsFrom(p.server) {
			config.HandlePolledBatch(p.server, batch)
		}
		return true
	}
}

func (p *peer) reportProgress() {
	if config := &p.mesh.config; config.HandlePolledProgress != nil && !config.Options.Injector.dropsFrom(p.server) {
		config.HandlePolledProgress(p.server)
	}
}

func (p *peer) receiveBatches(ctx context.Context, conn *Conn) error {
	defer context.AfterFunc(ctx, conn.Close)()
	config := &p.mesh.config
	for {
		batch := new(wire.PeerBatch)
		if err := conn.Receive(batch); err != nil {
			return err
		}
		if p.isReported {
			config.Logger.Info("peer is reachable", "peer", p.server)
		}
		p.redialDelay, p.failureCount, p.isReported = 0, 0, false
		if !config.Options.Injector.dropsFrom(p.server) {
			config.HandleBatch(p.server, batch)
		}
	}
}
