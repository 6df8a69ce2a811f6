package connpool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	// maxMoveCandidates is how many other servers a search tries while the session server still answers.
	maxMoveCandidates = 5
	// Up to maxSpareAddresses at which no process listens do not count, because their dials cost no handshake.
	maxSpareAddresses = 10
	// These bound the limit of a search's unanswered dials. After two servers have failed, minDialLimit dials reach another.
	// After a third have, maxDialLimit dials do so for 99% of the clients.
	minDialLimit, maxDialLimit = 2, 4
)

var errNoAnswer = fmt.Errorf("none has answered for %v", timeouts.Outage)

// search dials addresses in order until a server accepts. A dial starts when another has failed, or after stagger,
// because a paused server accepts connections and then stays silent.
type search struct {
	leaving        *Connection // the open connection to replace, or nil
	addresses      []string
	spareAddresses []string
	target         dialTarget

	startedAt, endedAt time.Duration
	repeatsUntil       time.Duration // a pass over addresses that fails earlier is followed by another
	overdueAt          time.Duration // calls stop waiting then, and the search goes on without them

	passStartedAt time.Duration
	dialCount     int // of this pass
	stagger       time.Duration
	stepNumber    int // timers of earlier steps are ignored

	err error // the most informative so far; after the end, the result
}

// startSearchLocked starts a search for a session server. leaving is the open connection to replace, or nil.
func (p *Pool) startSearchLocked(leaving *Connection) {
	p.startSearchAmongLocked(leaving, p.listAddressesLocked(leaving))
}

func (p *Pool) startSearchAmongLocked(leaving *Connection, addresses []string) {
	now := p.environment.GetMonotonicTime()
	s := &search{
		leaving: leaving, addresses: addresses, target: p.newDialTargetLocked(leaving),
		startedAt: now, overdueAt: math.MaxInt64 / 2,
	}
	if s.target.rejectsUnhealthySessionServer {
		count := min(len(addresses), maxMoveCandidates)
		s.addresses, s.spareAddresses = addresses[:count:count], addresses[count:min(len(addresses), count+maxSpareAddresses)]
	}
	if last := p.sessionServerSearch; last != nil {
		if leaving == nil && p.failedSearch == nil { // only then does a client wait for servers to return
			s.repeatsUntil = now + timeouts.Outage
		}
		s.overdueAt = now + timeouts.Outage + transport.MaxStagger
		if now-last.endedAt < timeouts.Outage { // the same calls may have waited for that search too
			s.overdueAt -= min(last.endedAt-last.startedAt, timeouts.Outage)
		}
	}
	p.search = s
	p.startPassLocked()
}

// widenSearchLocked follows the failure of the server that the search in progress is leaving: any other is better now.
// The dials in progress continue, and their addresses come last.
func (p *Pool) widenSearchLocked() {
	s := p.search
	addresses := p.listAddressesLocked(s.leaving)
	dialed := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return !p.isDialingLocked(address) })
	s.addresses = append(slices.DeleteFunc(addresses, p.isDialingLocked), dialed...)
	s.spareAddresses, s.target.rejectsUnhealthySessionServer = nil, false
	p.startPassLocked()
}

// listAddressesLocked returns the addresses in random order, with reporterAddress or one of the preferred zone first, and the
// last session server last. If that is still connected, its address is repeated if it may be a load balancer's.
func (p *Pool) listAddressesLocked(leaving *Connection) []string {
	addresses := slices.Concat(p.config.Addresses, p.discovered)
	slices.Sort(addresses)
	addresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == p.lastAddress })
	p.random.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	for _, first := range []string{p.drawPreferredAddressLocked(), p.reporterAddress} {
		if index := slices.Index(addresses, first); index >= 0 {
			addresses[0], addresses[index] = addresses[index], addresses[0]
		}
	}
	if leaving != nil && leaving.server != 0 && !leaving.isAddressAdvertised && slices.Contains(p.config.Addresses, p.lastAddress) {
		return append(addresses, slices.Repeat([]string{p.lastAddress}, maxMoveCandidates)...)
	}
	if leaving == nil && p.lastAddress != "" {
		addresses = append(addresses, p.lastAddress)
	}
	return addresses
}

func (p *Pool) startPassLocked() {
	s := p.search
	s.passStartedAt, s.dialCount, s.stagger = p.environment.GetMonotonicTime(), 0, transport.DefaultStagger
	s.err = errNoAnswer
	if s.leaving != nil {
		s.stagger = min(s.stagger, s.leaving.estimateHandshakeTimeLocked())
	}
	p.advanceSearchLocked()
}

// scheduleStepLocked replaces the next step of the search in progress.
func (p *Pool) scheduleStepLocked(delay time.Duration, step func()) {
	s := p.search
	s.stepNumber++
	stepNumber := s.stepNumber
	p.startTimer(delay, func() {
		if p.search == s && s.stepNumber == stepNumber {
			step()
		}
	})
}

// advanceSearchLocked dials the next address, or ends the pass if all have failed.
func (p *Pool) advanceSearchLocked() {
	s := p.search
	if s.dialCount == len(s.addresses) {
		if !slices.ContainsFunc(p.connections, (*Connection).isSearchDialLocked) {
			p.failPassLocked()
		}
		return
	}
	if p.isDialLimitReachedLocked() {
		s.stagger = transport.MaxStagger
		p.scheduleStepLocked(tickInterval, p.advanceSearchLocked)
		return
	}
	p.dialLocked(s.addresses[s.dialCount], s.target)
	s.dialCount++
	if s.dialCount < len(s.addresses) {
		p.scheduleStepLocked(s.stagger, func() {
			s.stagger = min(2*s.stagger, transport.MaxStagger)
			p.advanceSearchLocked()
		})
	} else if p.environment.GetMonotonicTime()-s.passStartedAt > transport.HandshakeTimeout {
		// A long pass ends soon after its last dial has begun, so that the next one finds a server that has returned.
		p.scheduleStepLocked(transport.MaxStagger, p.failPassLocked)
	} else if !s.target.rejectsUnhealthySessionServer {
		p.scheduleRedialLocked()
	}
}

// isDialLimitReachedLocked reports whether the next dial must wait, which it does only in the first timeouts.Settling of a
// search that follows a session. If most servers are silent, probably all are slow, and each handshake slows them further.
func (p *Pool) isDialLimitReachedLocked() bool {
	s := p.search
	if p.sessionServerSearch == nil || p.environment.GetMonotonicTime()-s.startedAt >= timeouts.Settling {
		return false
	}
	if s.leaving != nil && s.leaving.servesOnlyWatches() {
		return p.countDialedAddressesLocked() > 0
	}
	serverCount := cmp.Or(len(p.discovered), len(p.config.Addresses)) // includes the last session server
	return p.countDialedAddressesLocked() >= min(max(serverCount/2, minDialLimit), maxDialLimit)
}

// scheduleRedialLocked repeats the failed dials of a pass that waits for silent servers. Otherwise one of those would
// hide a server that has returned for transport.HandshakeTimeout.
func (p *Pool) scheduleRedialLocked() {
	s := p.search
	p.scheduleStepLocked(timeouts.Stall+p.drawDelay(timeouts.Stall), func() {
		addresses := slices.DeleteFunc(p.listAddressesLocked(s.leaving), p.isDialingLocked)
		switch {
		case p.environment.GetMonotonicTime()-s.passStartedAt >= transport.HandshakeTimeout:
			p.scheduleStepLocked(transport.MaxStagger, p.failPassLocked)
		case len(addresses) == 0 || isDenied(s.err):
			p.scheduleRedialLocked()
		default:
			s.addresses, s.dialCount = addresses, 0
			p.advanceSearchLocked()
		}
	})
}

func (p *Pool) isDialingLocked(address string) bool {
	return slices.ContainsFunc(p.connections, func(c *Connection) bool { return c.isSearchDialLocked() && c.address == address })
}

func (c *Connection) isSearchDialLocked() bool { return c.state == stateDialing && !c.IsDirect() }

// countDialedAddressesLocked counts a load balancer's address once, because all its dials may have reached one server.
func (p *Pool) countDialedAddressesLocked() int {
	isDialed := map[string]bool{}
	for _, c := range p.connections {
		if c.isSearchDialLocked() {
			isDialed[c.address] = true
		}
	}
	return len(isDialed)
}

func (p *Pool) cancelSearchDialsLocked() {
	for _, c := range slices.Clone(p.connections) {
		if c.isSearchDialLocked() {
			p.closeLocked(c)
		}
	}
}

func (p *Pool) handleDialFailureLocked(cause error) {
	s := p.search
	if !isDenied(s.err) && !isRefusal(s.err) {
		s.err = cause
	}
	if len(s.spareAddresses) > 0 && errors.Is(cause, syscall.ECONNREFUSED) {
		s.addresses, s.spareAddresses = append(s.addresses, s.spareAddresses[0]), s.spareAddresses[1:]
	}
	p.advanceSearchLocked()
}

func (p *Pool) failPassLocked() {
	s := p.search
	p.cancelSearchDialsLocked()
	switch {
	case p.environment.GetMonotonicTime() < s.repeatsUntil:
		s.addresses = p.listAddressesLocked(s.leaving) // a redial has omitted some
		p.scheduleStepLocked(p.drawDelay(timeouts.Stall), p.startPassLocked)
	case s.leaving == nil:
		p.failedSearch = s
		p.endSearchLocked(convertDialError(s.err))
	default:
		// If the connection has broken meanwhile, its address was not tried, so the waiters start a full search.
		p.isSessionServerRejected = false
		p.endSearchLocked(nil)
	}
}

// endSearchLocked ends the search in progress, if any. Its waiters get err.
func (p *Pool) endSearchLocked(err error) {
	if s := p.search; s != nil {
		p.search, s.err, s.endedAt = nil, err, p.environment.GetMonotonicTime()
		p.cancelSearchDialsLocked()
		p.signalChangeLocked()
	}
}

// waitForSearchLocked returns the result of the search in progress, or an error at deadline.
func (p *Pool) waitForSearchLocked(ctx context.Context, deadline time.Duration) error {
	s := p.search
	for p.search == s {
		remaining := deadline - p.environment.GetMonotonicTime()
		if remaining <= 0 {
			return convertDialError(errNoAnswer)
		}
		if err := p.waitForChangeLocked(ctx, remaining); err != nil {
			return err
		}
	}
	return s.err
}
