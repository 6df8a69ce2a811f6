// Package session connects a client to a home server, and to another when that one fails. It is
// the txn.Runtime of production clients.
package session

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Config configures a Session. Package qgraph documents the fields.
type Config struct {
	Addresses        []string
	TLS              *tls.Config
	Token            string
	CacheBytes       int // 0: no cache
	DisableDiscovery bool
	// Dial, if set, replaces the network, for a session inside a server.
	Dial func(ctx context.Context) (*transport.Conn, *wire.Welcome, error)
	// WrapRuntime, if set, returns the runtime that Engine uses instead of the session itself.
	WrapRuntime func(txn.Runtime) txn.Runtime
}

const (
	// A client may leave homeChangeBurst home servers that report a shard unavailable, and one more
	// per homeChangeInterval. So it escapes from two isolated servers at once, and a shard that is
	// really down does not make it discard its cache continuously.
	homeChangeBurst    = 2
	homeChangeInterval = 15 * time.Second
)

// Session implements txn.Runtime over the network. It is safe for concurrent use.
type Session struct {
	// Engine runs transactions on this session.
	Engine *txn.Engine

	config     Config
	startedAt  time.Time
	lifetime   context.Context // ends at Close
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	current    atomic.Pointer[connection] // written under mutex; nil while disconnected
	timeOffset atomic.Int64               // cluster time minus monotonic time, in microseconds

	router
	// directCommits maps the nonce of a commit that a direct connection has reported to that
	// connection, until it is acknowledged: a server accepts that only from the committing session.
	directCommits sync.Map

	mutex          sync.Mutex
	connections    []*connection // the current one, and former ones that wait for responses
	directServers  map[string]*directServer
	dial           *dialRound // nil unless a new home server is being sought
	lastDial       *dialRound // the last round that failed, if none has succeeded since
	homeDial       *dialRound // the round that found the last home server
	clusterID      uint64
	discovered     []string
	lastAddress    string
	witnessAddress string        // of the server that last reported the home server unresponsive
	homeChangeDebt time.Duration // the time at which the whole homeChangeBurst is available again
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
	config.Addresses = slices.Clone(config.Addresses)
	s := &Session{config: config, startedAt: time.Now(), directServers: map[string]*directServer{}}
	var runtime txn.Runtime = s
	if config.WrapRuntime != nil {
		runtime = config.WrapRuntime(s)
	}
	s.Engine = txn.NewEngine(runtime)
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	if _, err := s.getConnection(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close sends the queued acknowledgements, ends all calls and waits for the session's goroutines.
func (s *Session) Close() {
	s.mutex.Lock()
	s.cancel()
	connections := slices.Clone(s.connections)
	s.current.Store(nil)
	s.mutex.Unlock()
	for _, c := range connections {
		c.flushAndClose()
	}
	s.goroutines.Wait()
}

// GetAddress returns the address of the home server, or "" while there is none.
func (s *Session) GetAddress() string {
	if c := s.current.Load(); c != nil {
		return c.address
	}
	return ""
}

func (s *Session) getConnection(ctx context.Context) (*connection, error) {
	for {
		if c := s.current.Load(); c != nil {
			return c, nil
		}
		s.mutex.Lock()
		if s.current.Load() != nil {
			s.mutex.Unlock()
			continue
		}
		round := s.startDialLocked(nil)
		s.mutex.Unlock()
		if err := round.wait(ctx); err != nil {
			return nil, err
		}
	}
}

// GetHome implements txn.Runtime.
func (s *Session) GetHome(ctx context.Context) (*txn.Home, error) {
	c, err := s.getConnection(ctx)
	if err != nil {
		return nil, err
	}
	return &c.home, nil
}

// ChangeHome implements txn.Runtime. Requests in flight finish on the former connection.
func (s *Session) ChangeHome(ctx context.Context, sentAt time.Duration) bool {
	s.mutex.Lock()
	c, round, now := s.current.Load(), s.dial, s.GetMonotonicTime()
	if c == nil || c.connectedAt > sentAt {
		s.mutex.Unlock()
		return true
	}
	if round == nil && s.homeChangeDebt-now <= (homeChangeBurst-1)*homeChangeInterval {
		s.homeChangeDebt = max(s.homeChangeDebt, now) + homeChangeInterval
		c.isSuspected = true
		round = s.startDialLocked(c)
	}
	s.mutex.Unlock()
	return round != nil && round.wait(ctx) == nil
}

// Call implements txn.Runtime.
func (s *Session) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (response *wire.Response, sent bool, err error) {
	if err := ctx.Err(); err != nil {
		return nil, false, err
	}
	c, err := s.getConnection(ctx)
	if err != nil {
		return nil, false, err
	}
	if c.home.ClusterID != options.ClusterID {
		return nil, false, txn.NewClusterChangedError(options.ClusterID, c.home.ClusterID)
	}
	return s.routeCall(ctx, c, request, options)
}

// CallRaw sends one request to the home server, without retries. The caller checks Response.Failure.
func (s *Session) CallRaw(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	c, err := s.getConnection(ctx)
	if err != nil {
		return nil, err
	}
	response, _, err := c.call(ctx, request, nil)
	return response, err
}

// PostAcknowledgement implements txn.Runtime.
func (s *Session) PostAcknowledgement(acknowledgement *wire.Acknowledge) {
	if direct, found := s.directCommits.LoadAndDelete(acknowledgement.AttemptNonce); found {
		direct.(*connection).postAcknowledgement(acknowledgement)
	} else if c := s.current.Load(); c != nil {
		c.postAcknowledgement(acknowledgement)
	}
}

// PostRelease implements txn.Runtime.
func (s *Session) PostRelease(release *wire.Release) {
	if c := s.current.Load(); c != nil {
		c.postRelease(release)
	}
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

// GetMonotonicTime implements txn.Runtime.
func (s *Session) GetMonotonicTime() time.Duration { return time.Since(s.startedAt) }

// GetClusterTime implements txn.Runtime.
func (s *Session) GetClusterTime() uint64 {
	return uint64(max(s.timeOffset.Load()+s.GetMonotonicTime().Microseconds(), 1))
}

// setClusterTime may move the estimate backwards, because cluster time stops while a cluster is down.
func (s *Session) setClusterTime(clusterTime uint64) {
	s.timeOffset.Store(int64(clusterTime) - s.GetMonotonicTime().Microseconds())
}

// DrawRandom implements txn.Runtime.
func (*Session) DrawRandom() uint64 { return rand.Uint64() }
