package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// forgetProposer runs the ballots of one request in the agreement on forgotten servers; see forget.go.
type forgetProposer struct {
	*Controller
	survey       *survey
	highestRound uint64 // of any ballot that this proposer has seen
	// obsoleteAddresses has, by server ID, the other address of a server that has answered at one of its two.
	obsoleteAddresses map[uint32]string
}

func (c *Controller) newForgetProposer() *forgetProposer {
	p := &forgetProposer{Controller: c, survey: c.newSurvey(), highestRound: c.acceptor.getState().Promise.GetRound()}
	p.survey.callServers, p.obsoleteAddresses = p.callServers, map[uint32]string{}
	return p
}

// callServers calls each server at the layout's address and at its declared one, and prefers the answer that is its own.
// The layout cannot record an address while shard 0 is down, and a declared address may be obsolete.
// Each call to an obsolete address can take callTimeout, so a proposer makes only one.
func (p *forgetProposer) callServers(
	ctx context.Context, servers []*wire.ServerInfo, request *wire.AdminRequest,
) map[uint32]*wire.AdminResponse {
	var declared []*wire.ServerInfo
	servers = slices.Clone(servers)
	for index, server := range servers {
		latest := &wire.ServerInfo{Id: server.Id, Name: server.Name, Address: p.getLatestAddress(server)}
		switch obsolete := p.obsoleteAddresses[server.Id]; {
		case latest.Address == server.Address || latest.Address == obsolete:
		case server.Address == obsolete:
			servers[index] = latest
		default:
			declared = append(declared, latest)
		}
	}
	if len(declared) == 0 {
		return p.Controller.callServers(ctx, servers, request)
	}
	var declaredResponses map[uint32]*wire.AdminResponse
	wait := p.Runtime.StartTask(ctx, func(ctx context.Context) {
		declaredResponses = p.Controller.callServers(ctx, declared, request)
	})
	responses := p.Controller.callServers(ctx, servers, request)
	wait()
	for _, server := range declared {
		switch response := declaredResponses[server.Id]; {
		case isRunning(responses, server.Id):
			p.obsoleteAddresses[server.Id] = server.Address
		case isRunning(declaredResponses, server.Id):
			index := slices.IndexFunc(servers, func(listed *wire.ServerInfo) bool { return listed.Id == server.Id })
			responses[server.Id], p.obsoleteAddresses[server.Id] = response, servers[index].Address
		case response.GetServerName() == server.Name:
			responses[server.Id] = response
		}
	}
	return responses
}

func (p *forgetProposer) getLatestAddress(server *wire.ServerInfo) string {
	if p.GetDeclaredAddress == nil {
		return server.Address
	}
	return cmp.Or(p.GetDeclaredAddress(server.Id), server.Address)
}

// fetchNewestLayout brings the local layout up to the highest version that any server reports, and returns it.
func (p *forgetProposer) fetchNewestLayout(ctx context.Context) *wire.Layout {
	layout := p.Node.GetLayout()
	reports := p.survey.collectReports(ctx, layout)
	for _, server := range layout.Servers {
		if reports[server.Id].GetStatus().GetLayoutVersion() <= p.Node.GetLayout().Version {
			continue
		}
		responses := p.callServers(ctx, []*wire.ServerInfo{server}, &wire.AdminRequest{GetLayout: true})
		if newer := responses[server.Id].GetLayout(); newer != nil {
			p.Node.MergeLayout(newer)
		}
	}
	return p.Node.GetLayout()
}

func (p *forgetProposer) canReachMajority(ctx context.Context) bool {
	layout := p.fetchNewestLayout(ctx)
	reports := p.survey.collectReports(ctx, layout)
	return hasAcceptorMajority(layout, func(id uint32) bool { return isRunning(reports, id) })
}

// runBallots repeats runBallot until one ends with a result, or ctx ends.
func (p *forgetProposer) runBallots(ctx context.Context, id uint32) error {
	for ctx.Err() == nil {
		if err := p.runBallot(ctx, id); !errors.Is(err, errBallotObsolete) {
			return err
		}
		p.Runtime.Sleep(ctx, time.Duration(p.Runtime.DrawRandom()%uint64(maxForgetBackoff)))
	}
	return fmt.Errorf("%w, because the servers have not agreed in time; "+cmdline.FormatInline("status")+" shows whether they do later",
		ErrUnavailable)
}

// runBallot tries to have the server with the given ID forgotten. With ID 0 it only finishes an earlier
// proposal. If it returns errDeferred, it has deferred the request.
func (p *forgetProposer) runBallot(ctx context.Context, id uint32) error {
	layout := p.Node.GetLayout()
	server := layout.FindServer(id)
	if id != 0 && (server == nil || layout.IsForgotten(id)) {
		return nil
	}
	if reports := p.survey.collectReports(ctx, layout); id != 0 && isRunning(reports, id) {
		return fmt.Errorf("server %s is running at %s: drain it instead, or stop it first", server.Name, p.getLatestAddress(server))
	}
	p.highestRound++
	proposal := &wire.ForgetProposal{
		Ballot:    &wire.Ballot{Round: p.highestRound, Incarnation: p.Runtime.DrawRandom()},
		Forgotten: layout.Forgotten,
	}
	promises, hasMajority, err := p.sendProposal(ctx, layout, proposal)
	if err != nil || !haveSameAcceptors(layout, p.Node.GetLayout()) {
		return errBallotObsolete
	}
	proposal = proposal.CloneVT()
	if unfinished := findUnfinishedProposal(layout, promises); unfinished != nil && hasMajority {
		proposal.Server = unfinished.Server
		return errors.Join(p.chooseProposal(ctx, layout, proposal), errBallotObsolete)
	}
	if id == 0 {
		return nil
	}
	isProven, err := p.checkProposal(ctx, server, promises, hasMajority)
	if err != nil {
		return err
	}
	if proposal.Server, proposal.IsDeferred = id, !isProven; isProven {
		return p.chooseProposal(ctx, layout, proposal)
	}
	if stored, _, err := p.sendProposal(ctx, layout, proposal); err != nil || len(stored) == 0 {
		return errBallotObsolete
	}
	return errDeferred
}

// checkProposal fails if forgetting server would cost a shard its quorum. Otherwise it reports whether enough
// servers answer to forget it now. It reads the statuses again, since replicas may have moved while the survey
// waited for silent servers.
func (p *forgetProposer) checkProposal(
	ctx context.Context, server *wire.ServerInfo, promises []*wire.ForgetState, hasMajority bool,
) (isProven bool, err error) {
	reports := p.callServers(ctx, p.listRunningServers(p.Node.GetLayout()), &wire.AdminRequest{GetStatus: true})
	next := p.Node.GetLayout().CloneVT()
	placement.AddForgotten(next, server.Id)
	if hasMajority && checkQuorums(next, server, reports) == nil {
		return true, nil
	}
	for _, promise := range promises {
		placement.AddForgotten(next, slices.DeleteFunc(slices.Clone(promise.Deferred), func(id uint32) bool {
			return isRunning(reports, id)
		})...)
	}
	if err := checkQuorums(next, server, reports); !errors.Is(err, errDeferred) {
		return false, err
	}
	return false, nil
}

// isStillDeferred reports whether a ballot for the server with the given ID would only defer the request again.
func (p *forgetProposer) isStillDeferred(ctx context.Context, id uint32) bool {
	hasMajority := p.canReachMajority(ctx)
	next := p.Node.GetLayout().CloneVT()
	server := next.FindServer(id)
	if server == nil || next.IsForgotten(id) || isRunning(p.survey.reports, id) {
		return false
	}
	placement.AddForgotten(next, id)
	return !hasMajority || errors.Is(checkQuorums(next, server, p.survey.reports), errDeferred)
}

// chooseProposal runs phase 2 and, if a majority accepts, publishes the result.
func (p *forgetProposer) chooseProposal(ctx context.Context, layout *wire.Layout, proposal *wire.ForgetProposal) error {
	if _, hasMajority, err := p.sendProposal(ctx, layout, proposal); err != nil || !hasMajority {
		return errBallotObsolete
	}
	p.Logger.Warn("forgetting a server", "name", layout.FindServer(proposal.Server).GetName())
	p.learnForgotten(proposal.Server)
	// The servers that do not answer learn it from their peers.
	p.callServers(ctx, p.listRunningServers(layout), &wire.AdminRequest{MergeLayout: p.Node.GetLayout()})
	return nil
}

func (p *forgetProposer) listRunningServers(layout *wire.Layout) []*wire.ServerInfo {
	return filterMembers(layout, func(id uint32) bool { return isRunning(p.survey.reports, id) })
}

// sendProposal sends proposal to the running members of layout, and learns what they know to be chosen. It
// returns the states of those that have granted it, and errBallotObsolete if any has promised a higher ballot.
func (p *forgetProposer) sendProposal(
	ctx context.Context, layout *wire.Layout, proposal *wire.ForgetProposal,
) (states []*wire.ForgetState, hasMajority bool, err error) {
	isGranted, acceptors := map[uint32]bool{}, p.listRunningServers(layout)
	responses := p.callServers(ctx, acceptors, &wire.AdminRequest{ForgetProposal: proposal})
	for _, server := range acceptors {
		response := responses[server.Id]
		state := response.GetForgetState()
		if state == nil || response.ServerName != server.Name || response.Layout.GetClusterId() != layout.ClusterId {
			continue
		}
		p.Node.MergeLayout(response.Layout)
		p.learnForgotten(state.Accepted.GetForgotten()...)
		p.highestRound = max(p.highestRound, state.Promise.GetRound())
		if shardview.CompareBallots(state.Promise, proposal.Ballot) != 0 {
			err = errBallotObsolete
			continue
		}
		isGranted[server.Id] = true
		states = append(states, state)
	}
	return states, hasAcceptorMajority(layout, func(id uint32) bool { return isGranted[id] }), err
}

// findUnfinishedProposal returns the accepted proposal with the highest ballot that would extend
// layout.Forgotten, or nil.
func findUnfinishedProposal(layout *wire.Layout, promises []*wire.ForgetState) (highest *wire.ForgetProposal) {
	for _, promise := range promises {
		if isUnfinished(layout, promise.Accepted) && shardview.CompareBallots(promise.Accepted.Ballot, highest.GetBallot()) > 0 {
			highest = promise.Accepted
		}
	}
	return highest
}

func haveSameAcceptors(a, b *wire.Layout) bool {
	return slices.Equal(a.Forgotten, b.Forgotten) && slices.Equal(a.NewServers, b.NewServers) &&
		slices.EqualFunc(a.Servers, b.Servers, func(x, y *wire.ServerInfo) bool { return x.Id == y.Id })
}
