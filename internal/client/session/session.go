// Package session is the txn.Runtime of production clients. It runs package connpool on sockets, goroutines and
// the system's clock.
package session

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/connpool"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// Config configures a Session. Package qgraph documents the fields.
type Config struct {
	Addresses        []string
	TLS              *tls.Config
	Token            string
	TokenSource      func(context.Context) (string, error)
	CacheBytes       int // 0: no cache
	DisableDiscovery bool
	// ReloadTLS, if set, returns the configuration for a new connection. If it fails, the connection uses TLS.
	ReloadTLS func() (*tls.Config, error)
	// OnDial is transport.Options.OnDial.
	OnDial func(*transport.Conn)
	// ClusterID, unless 0, is the only cluster that the session connects to.
	ClusterID uint64
	// IsMaintenance asks to be served during a restore, which needs the admin right.
	IsMaintenance bool
	// Dial, if set, replaces the network, for a session inside a server.
	Dial func(ctx context.Context) (*transport.Conn, *wire.Welcome, error)
	// WrapRuntime, if set, returns the runtime that Engine uses instead of the session itself.
	WrapRuntime func(txn.Runtime) txn.Runtime
}

// Session implements txn.Runtime over the network. It is safe for concurrent use.
type Session struct {
	*connpool.Pool
	// Engine runs transactions on this session.
	Engine *txn.Engine

	config     Config
	startedAt  time.Time
	lifetime   context.Context // ends at Close
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Connect returns a Session that is connected to one of config.Addresses.
func Connect(ctx context.Context, config Config) (*Session, error) {
	if len(config.Addresses) == 0 {
		return nil, fmt.Errorf("%w: Config.Addresses is empty", txn.ErrInvalid)
	}
	for _, address := range config.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("%w: Config.Addresses has %q, expected HOST:PORT", txn.ErrInvalid, address)
		}
	}
	if config.Token != "" && config.TokenSource != nil {
		return nil, fmt.Errorf("%w: Config has both Token and TokenSource", txn.ErrInvalid)
	}
	if clusterID, isMaintenance := ctx.Value(maintenanceKey{}).(uint64); isMaintenance {
		config.IsMaintenance, config.ClusterID = true, clusterID
	}
	s := &Session{config: config, startedAt: time.Now()}
	s.Pool = connpool.New(connpool.Config{
		Addresses: config.Addresses, CacheBytes: config.CacheBytes,
		DisableDiscovery: config.DisableDiscovery, ClusterID: config.ClusterID,
	}, environment{s})
	var runtime txn.Runtime = s
	if config.WrapRuntime != nil {
		runtime = config.WrapRuntime(s)
	}
	s.Engine = txn.NewEngine(runtime)
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	sessionServer, err := s.GetSessionServerConnection(ctx)
	if err == nil && config.ClusterID == 0 && config.Dial == nil {
		err = cmp.Or(s.selectCluster(ctx, sessionServer), ctx.Err())
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	s.WaitForPreferredZone(ctx)
	return s, nil
}

// selectCluster ends with a connection to the cluster that the configured addresses stand for, which need not be that of first.
func (s *Session) selectCluster(ctx context.Context, first *connpool.Connection) error {
	dialer, err := s.newDialer(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", txn.ErrUnavailable, err)
	}
	clusterID, err := dialer.SelectCluster(ctx, first.GetStream().(*stream).handshake, s.config.Addresses)
	switch {
	case errors.Is(err, transport.ErrDifferentClusters):
		return fmt.Errorf("%w: %w", txn.ErrInvalid, err)
	case err != nil:
		return fmt.Errorf("%w: %w", txn.ErrUnavailable, err)
	}
	s.SelectCluster(clusterID)
	_, err = s.GetSessionServerConnection(ctx)
	return err
}

// Close sends the queued acknowledgements, ends all calls and waits for the session's goroutines.
func (s *Session) Close() {
	s.cancel()
	s.Pool.Close()
	s.goroutines.Wait()
}

// Sleep implements txn.Runtime.
func (s *Session) Sleep(ctx context.Context, duration time.Duration, wake <-chan struct{}) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wake:
	case <-ctx.Done():
		return ctx.Err()
	case <-s.lifetime.Done():
		return txn.ErrClosed
	}
	return nil
}

// WithTimeout implements txn.Runtime.
func (*Session) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

// GetRemainingTime implements txn.Runtime.
func (*Session) GetRemainingTime(ctx context.Context) (remaining time.Duration, hasDeadline bool) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return time.Until(deadline), true
	}
	return 0, false
}

// GetMonotonicTime implements txn.Runtime.
func (s *Session) GetMonotonicTime() time.Duration { return time.Since(s.startedAt) }

// DrawRandom implements txn.Runtime.
func (*Session) DrawRandom() uint64 { return rand.Uint64() }
