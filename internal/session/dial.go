package session

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
	"unique"

	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// A paused server accepts connections and then stays silent, so another address is dialed in
	// parallel after dialStagger. The delay doubles up to maxDialStagger, which keeps busy servers from
	// being flooded.
	dialStagger    = 100 * time.Millisecond
	maxDialStagger = 400 * time.Millisecond
	// redialDelay is the most that a client waits before it dials again after all addresses failed.
	redialDelay = 200 * time.Millisecond
	// reconnectPeriod is how long calls wait for a lost or silent connection before they fail.
	reconnectPeriod = 2 * time.Second
	// maxSearchWait is how long a search may keep calls waiting. One among silent servers takes a
	// handshake timeout or several, and goes on without them. One whose dials are refused ends earlier.
	maxSearchWait = reconnectPeriod + 2*redialDelay
	minSearchWait = 500 * time.Millisecond
	// A client whose home server still answers tries this many others at a time, and at least
	// once per maxMoveDelay if that server is an unhealthy home.
	maxMoveCandidates = 5
	maxMoveDelay      = 5 * time.Second
	// maxQueueBytes is generous, because the callers hold the queued requests in memory anyway.
	maxQueueBytes = 1 << 30
)

// dialRound is one search for a home server.
type dialRound struct {
	done               chan struct{}
	overdue            chan struct{} // closed after getSearchWaitLocked; nil in Connect, which waits for the result
	err                error
	startedAt, endedAt time.Duration
}

func (r *dialRound) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-r.overdue:
		return fmt.Errorf("%w: no server is reachable: none has answered for %v", txn.ErrUnavailable, reconnectPeriod)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// dialTarget says which servers a search accepts.
type dialTarget struct {
	clusterID            uint64
	rejectsUnhealthyHome bool
}

type dialResult struct {
	address   string
	conn      *transport.Conn
	welcome   *wire.Welcome
	roundTrip time.Duration
	err       error
}

// startDialLocked returns the search in progress, or starts one. leaving is the open connection to
// replace, or nil.
func (s *Session) startDialLocked(leaving *connection) *dialRound {
	if s.dial != nil {
		return s.dial
	}
	if last := s.lastDial; leaving == nil && last != nil && s.GetMonotonicTime()-last.endedAt < redialDelay {
		return last
	}
	round := &dialRound{done: make(chan struct{}), startedAt: s.GetMonotonicTime()}
	if s.lifetime.Err() != nil {
		round.err = txn.ErrClosed
		close(round.done)
		return round
	}
	s.dial = round
	// Only a client that has just lost its connection waits for servers to return.
	period := time.Duration(0)
	if leaving == nil && s.clusterID != 0 && s.lastDial == nil {
		period = reconnectPeriod
	}
	addresses, clusterID := s.listAddressesLocked(leaving), s.clusterID
	if s.lastDial != nil {
		// The cluster is gone. A configured address may lead to its successor, as after a restore.
		clusterID = 0
	}
	// A home server that answers is left only for a good one.
	target := dialTarget{clusterID: clusterID, rejectsUnhealthyHome: leaving != nil && !leaving.isSilent()}
	if target.rejectsUnhealthyHome {
		addresses = addresses[:min(len(addresses), maxMoveCandidates)]
	}
	if s.clusterID != 0 {
		round.overdue = make(chan struct{})
	}
	searchWait := s.getSearchWaitLocked()
	s.goroutines.Go(func() {
		if round.overdue != nil {
			defer time.AfterFunc(searchWait, func() { close(round.overdue) }).Stop()
		}
		s.finishDial(round, leaving, s.searchHome(addresses, target, period))
	})
	return round
}

// getSearchWaitLocked returns how long calls wait for a new search. If the last connection was
// short-lived, they may have waited for that one too, as when servers fail again during a restart.
func (s *Session) getSearchWaitLocked() time.Duration {
	if last := s.homeDial; last != nil && s.GetMonotonicTime()-last.endedAt < reconnectPeriod {
		return max(maxSearchWait-(last.endedAt-last.startedAt), minSearchWait)
	}
	return maxSearchWait
}

// listAddressesLocked returns the addresses in random order, with a witness first, and the last home
// server last, or omitted if it is still connected.
func (s *Session) listAddressesLocked(leaving *connection) []string {
	addresses := slices.Concat(s.config.Addresses, s.discovered)
	slices.Sort(addresses)
	addresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == s.lastAddress })
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	if index := slices.Index(addresses, s.witnessAddress); index >= 0 {
		addresses[0], addresses[index] = addresses[index], addresses[0]
	}
	if leaving == nil && s.lastAddress != "" {
		addresses = append(addresses, s.lastAddress)
	}
	return addresses
}

// searchHome dials addresses until one succeeds, repeatedly during period.
func (s *Session) searchHome(addresses []string, target dialTarget, period time.Duration) dialResult {
	for deadline := s.GetMonotonicTime() + period; ; {
		result := s.dialAny(addresses, target)
		if result.err == nil || s.GetMonotonicTime() >= deadline || s.Sleep(s.lifetime, rand.N(redialDelay), nil) != nil {
			return result
		}
	}
}

// dialAny returns the first connection that succeeds, or the most informative error.
func (s *Session) dialAny(addresses []string, target dialTarget) dialResult {
	ctx, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	results := make(chan dialResult)
	failed := dialResult{err: errors.New("no other address is known")}
	for activeCount, stagger := 0, dialStagger; activeCount > 0 || len(addresses) > 0; {
		var staggered <-chan time.Time
		if len(addresses) > 0 {
			address := addresses[0]
			addresses, activeCount, staggered = addresses[1:], activeCount+1, time.After(stagger)
			s.goroutines.Go(func() { deliverResult(ctx, results, s.dialAddress(ctx, address, target)) })
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result
			}
			if activeCount--; !isDenied(failed.err) {
				failed = result
			}
		case <-staggered:
			stagger = min(2*stagger, maxDialStagger)
		case <-ctx.Done():
			return dialResult{err: txn.ErrClosed}
		}
	}
	return failed
}

func deliverResult(ctx context.Context, results chan<- dialResult, result dialResult) {
	select {
	case results <- result:
	case <-ctx.Done():
		if result.err == nil {
			result.conn.Close()
		}
	}
}

func (s *Session) openConn(ctx context.Context, address string) (*transport.Conn, *wire.Welcome, error) {
	if s.config.Dial != nil {
		return s.config.Dial(ctx)
	}
	return transport.Dial(ctx, address, s.config.Token, transport.Options{TLS: s.config.TLS, MaxQueueBytes: maxQueueBytes})
}

func isDenied(err error) bool { return errors.Is(err, txn.ErrPermissionDenied) }

// dialAddress accepts a server of the given cluster. With clusterID 0 it accepts any cluster at a
// configured address, and the previous cluster anywhere.
func (s *Session) dialAddress(ctx context.Context, address string, target dialTarget) dialResult {
	clusterID, startedAt := target.clusterID, s.GetMonotonicTime()
	conn, welcome, err := s.openConn(ctx, address)
	if refused, isRefused := errors.AsType[*transport.RefusedError](err); isRefused && refused.Failure.Code == wire.Code_CODE_PERMISSION_DENIED {
		err = fmt.Errorf("%w: %w", txn.ErrPermissionDenied, err)
	} else if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		err = fmt.Errorf("%w: %w", txn.ErrPermissionDenied, err)
	}
	if err != nil {
		return dialResult{err: err}
	}
	if clusterID == 0 && !slices.Contains(s.config.Addresses, address) {
		s.mutex.Lock()
		clusterID = s.clusterID
		s.mutex.Unlock()
	}
	switch {
	case welcome.ClusterId == 0 || welcome.ShardCount == 0:
		err = fmt.Errorf("server %s has no cluster yet; run qgraph init", address)
	case welcome.ClusterId != cmp.Or(clusterID, welcome.ClusterId):
		err = fmt.Errorf("server %s belongs to cluster %016x, expected %016x", address, welcome.ClusterId, clusterID)
	case welcome.IsUnhealthyHome && target.rejectsUnhealthyHome:
		err = fmt.Errorf("server %s is cut off, distant or stopping", address)
	default:
		// The TCP handshake and the Hello take a round trip each.
		return dialResult{address: address, conn: conn, welcome: welcome, roundTrip: (s.GetMonotonicTime() - startedAt) / 2}
	}
	conn.Close()
	return dialResult{err: err}
}

// finishDial ends round, and makes its connection the current one.
func (s *Session) finishDial(round *dialRound, leaving *connection, result dialResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer close(round.done)
	s.dial, round.endedAt = nil, s.GetMonotonicTime()
	previous := s.current.Load()
	switch {
	case s.lifetime.Err() != nil:
		round.err = txn.ErrClosed
	case result.err != nil && leaving != nil && previous == nil:
		// The connection broke meanwhile. Its address was not tried, so the waiters start a full search.
	case result.err != nil:
		if round.err = result.err; !isDenied(round.err) {
			// The cause is not wrapped: a handshake's timeout must not match the error of a caller's context.
			round.err = fmt.Errorf("%w: no server is reachable: %s", txn.ErrUnavailable, result.err.Error())
		}
		if leaving == nil {
			s.lastDial = round
		}
	case previous != nil && !previous.isSuspected && !previous.isSilent() && !previous.isUnhealthyHome.Load():
		// The home server answered again, and keeping it keeps the cache.
	default:
		s.homeDial = round
		s.adoptConnectionLocked(result)
		if previous != nil {
			previous.retire()
		}
		return
	}
	if result.conn != nil {
		result.conn.Close()
	}
}

func (s *Session) adoptConnectionLocked(result dialResult) {
	s.lastDial, s.lastAddress, s.witnessAddress, s.clusterID = nil, result.address, "", result.welcome.ClusterId
	if !s.config.DisableDiscovery {
		s.discovered = make([]string, len(result.welcome.Addresses))
		for i, address := range result.welcome.Addresses {
			s.discovered[i] = unique.Make(address).Value() // does not pin the frame, in each of many clients
		}
	}
	s.setClusterTime(result.welcome.Time)
	c := newConnection(s, result, s.config.CacheBytes)
	s.connections = append(s.connections, c)
	s.current.Store(c)
	s.goroutines.Go(c.receiveBatches)
}

// handleSilence is called on each tick for which c has been silent too long.
func (s *Session) handleSilence(c *connection, silence time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current.Load() != c || silence > reconnectPeriod {
		c.conn.Close()
	} else if c.nextDialAt <= s.GetMonotonicTime() {
		c.nextDialAt = s.GetMonotonicTime() + redialDelay + rand.N(redialDelay)
		s.startDialLocked(c)
	}
}

// leaveUnhealthyHome is called for each batch in which c's server advises its clients to move.
func (s *Session) leaveUnhealthyHome(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := s.GetMonotonicTime(); s.current.Load() != c {
		c.conn.Close() // its calls would wait for leaders that the server cannot reach
	} else if c.nextDialAt <= now {
		c.moveDelay = min(max(2*c.moveDelay, redialDelay), maxMoveDelay)
		c.nextDialAt = now + c.moveDelay/2 + rand.N(c.moveDelay/2)
		s.startDialLocked(c)
	}
}

// removeConnection is called when c has closed. The next call reconnects, so idle clients do not
// join a stampede.
func (s *Session) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections = slices.DeleteFunc(s.connections, func(other *connection) bool { return other == c })
	s.current.CompareAndSwap(c, nil)
}
