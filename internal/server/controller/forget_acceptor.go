package controller

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// forgetAcceptor is one server's durable part in the agreement on forgotten servers; see forget.go.
type forgetAcceptor struct {
	save func(*wire.ForgetState) error

	mutex sync.Mutex
	// state is durable, and replaced instead of changed. getState reads it without mutex, which a stalled save may hold.
	state atomic.Pointer[wire.ForgetState]
	// deferralTimes has, for each of state.Deferred, the cluster time at which its last request arrived.
	deferralTimes map[uint32]uint64
}

// deferredRequest is one request to forget server. A repeated command makes another.
type deferredRequest struct {
	server uint32
	time   uint64
}

func (a *forgetAcceptor) listDeferredRequests() (requests []deferredRequest) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, server := range a.state.Load().Deferred {
		requests = append(requests, deferredRequest{server, a.deferralTimes[server]})
	}
	return requests
}

// dropRequest keeps a later request for the same server. After an error the request stays too.
func (a *forgetAcceptor) dropRequest(request deferredRequest) {
	_, _ = a.editState(func(state *wire.ForgetState) {
		if a.deferralTimes[request.server] == request.time {
			state.Deferred = placement.Subtract(state.Deferred, []uint32{request.server})
		}
	})
}

func (a *forgetAcceptor) getState() *wire.ForgetState { return a.state.Load() }

// editState applies edit to a copy of the state, and returns the result once it is durable.
func (a *forgetAcceptor) editState(edit func(*wire.ForgetState)) (*wire.ForgetState, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	edited := a.state.Load().CloneVT()
	edit(edited)
	if !wire.Equal(edited, a.state.Load()) {
		if err := a.save(edited); err != nil {
			return nil, err
		}
		a.state.Store(edited)
	}
	return edited, nil
}

// HandleForgetProposal promises or accepts proposal, unless this server has promised a higher ballot. It
// returns the resulting state, whose promise equals the proposal's ballot if the proposal was granted.
func (c *Controller) HandleForgetProposal(proposal *wire.ForgetProposal) (*wire.ForgetState, error) {
	now := c.Node.GetClusterTime()
	return c.acceptor.editState(func(state *wire.ForgetState) {
		if shardview.CompareBallots(proposal.Ballot, state.Promise) < 0 {
			return
		}
		state.Promise = proposal.Ballot.CloneVT()
		switch {
		case proposal.Server == 0:
		case !proposal.IsDeferred:
			state.Accepted = proposal.CloneVT()
		default:
			c.acceptor.deferralTimes[proposal.Server] = max(now, c.acceptor.deferralTimes[proposal.Server]+1)
			if !slices.Contains(state.Deferred, proposal.Server) {
				state.Deferred = append(state.Deferred, proposal.Server)
			}
		}
	})
}

// GetForgetState returns this server's state as an acceptor. c may be nil.
func (c *Controller) GetForgetState() *wire.ForgetState {
	if c == nil {
		return nil
	}
	return c.acceptor.getState()
}

// hasAcceptorMajority reports whether isCounted accepts the IDs of most acceptors. Those are the members of
// layout, apart from layout.NewServers.
func hasAcceptorMajority(layout *wire.Layout, isCounted func(id uint32) bool) bool {
	isAcceptor := func(id uint32) bool { return !slices.Contains(layout.NewServers, id) }
	counted := filterMembers(layout, func(id uint32) bool { return isAcceptor(id) && isCounted(id) })
	return 2*len(counted) > len(filterMembers(layout, isAcceptor))
}

// promoteNewServer makes one new server an acceptor, if most acceptors have this version of layout. Servers
// that join on one side of a partition therefore cannot make that side a second majority.
func promoteNewServer(layout *wire.Layout, reports map[uint32]*wire.AdminResponse) {
	hasLayout := func(id uint32) bool { return reports[id].GetStatus().GetLayoutVersion() >= layout.Version }
	hasAcceptors := hasAcceptorMajority(layout, func(uint32) bool { return true })
	index := slices.IndexFunc(layout.NewServers, hasLayout)
	if index >= 0 && (hasAcceptorMajority(layout, hasLayout) || !hasAcceptors) {
		layout.NewServers = slices.Delete(layout.NewServers, index, index+1)
	}
}
