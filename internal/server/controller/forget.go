package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Forgetting a server is final, and must work while shard 0 has no quorum. So it does not go through the
// stored layout. Each addition to Layout.forgotten is chosen by one instance of Paxos whose acceptors are
// the cluster's servers (S15). The proposer checks the precondition between the two phases, against every
// earlier addition. Only chosen sets enter a layout, and each contains the previous one, so the union that
// gossip takes of two layouts' sets is a chosen set too.
//
// With no majority of the servers, another part of the cluster might be forgetting others. And a server that
// does not answer might have lost its disk. The request is then deferred: the servers that answer store it, and
// propose it again once enough servers answer. Elections still wait for the server, which may be a former set's only witness (S12).
// The request is void once its server has run, which a holder can miss while it is down, paused or partitioned. So a holder
// drops it when it restarts, when another holder has, and when any server has received a later batch from that one.

// maxClusterTimeLag is how far a holder's cluster time may be behind that of a server which has just stopped.
const maxClusterTimeLag = time.Second

// maxForgetBackoff is the longest wait after a ballot that another proposer has preempted.
const maxForgetBackoff = 200 * time.Millisecond

var (
	// errBallotObsolete means that the proposer must start a new ballot.
	errBallotObsolete = errors.New("another ballot or a change of the servers has intervened")
	errDeferred       = errors.New("too few servers answer")
)

// forgetServer declares a server lost for good. The resulting layout still has it as a member if the request
// was deferred. expectedID, unless it is 0, keeps a delayed request from a later server of that name.
func (c *Controller) forgetServer(ctx context.Context, name string, expectedID uint32) (*wire.Layout, error) {
	proposer := c.newForgetProposer()
	server, err := placement.FindServer(proposer.fetchNewestLayout(ctx), name)
	if err != nil {
		return nil, err
	}
	if expectedID != 0 && server.Id != expectedID {
		return nil, fmt.Errorf("the request is for server %d, but the name %s belongs to server %d: check "+cmdline.FormatInline("status")+", and repeat the command",
			expectedID, name, server.Id)
	}
	if err := proposer.runBallots(ctx, server.Id); err != nil && !errors.Is(err, errDeferred) {
		return nil, err
	}
	return c.Node.GetLayout(), nil
}

// resumeCollection finishes a proposal that this server has accepted, if its proposer has not, and proposes
// the deferred requests again.
func (c *Controller) resumeCollection(ctx context.Context, holders requestHolders) {
	ctx, cancel := c.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	state, requests, proposer := c.acceptor.getState(), c.acceptor.listDeferredRequests(), c.newForgetProposer()
	c.learnForgotten(state.Accepted.GetForgotten()...)
	if isUnfinished(c.Node.GetLayout(), state.Accepted) && proposer.canReachMajority(ctx) {
		_ = proposer.runBallots(ctx, 0) // the next call tries again
	}
	maps.DeleteFunc(holders, func(request deferredRequest, _ []uint32) bool { return !slices.Contains(requests, request) })
	for _, request := range requests {
		isStillDeferred := proposer.isStillDeferred(ctx, request.server)
		err := holders.checkReports(request, proposer.survey.reports)
		if err == nil && isStillDeferred {
			continue
		} else if err == nil {
			err = proposer.runBallots(ctx, request.server)
		}
		if errors.Is(err, errDeferred) || errors.Is(err, ErrUnavailable) {
			continue
		}
		if err != nil && !c.Node.GetLayout().IsForgotten(request.server) {
			c.Logger.Warn("dropping a deferred request to forget a server", "error", err)
		}
		c.acceptor.dropRequest(request)
	}
}

// requestHolders has, for each deferred request, the servers that have reported one for the same server.
type requestHolders map[deferredRequest][]uint32

// checkReports records the holders of request. It fails if an earlier one has dropped it, or its server has run since.
func (h requestHolders) checkReports(request deferredRequest, reports map[uint32]*wire.AdminResponse) error {
	target, maxBatchTime := request.server, request.time+uint64(maxClusterTimeLag.Microseconds())
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		state := reports[id].GetForgetState()
		switch isHolder, wasHolder := slices.Contains(state.GetDeferred(), target), slices.Contains(h[request], id); {
		case !isRunning(reports, id):
		case reports[id].Status.LastBatchTimes[target] > maxBatchTime:
			return fmt.Errorf("server %d has heard server %d since the request", id, target)
		case state == nil:
		case isHolder && !wasHolder:
			h[request] = append(h[request], id)
		case wasHolder && !isHolder:
			return fmt.Errorf("server %d has dropped the request for server %d, or has restarted", id, target)
		}
	}
	return nil
}

// learnForgotten adds ids, which have been chosen, to the forgotten servers of the local layout.
func (c *Controller) learnForgotten(ids ...uint32) {
	if layout := c.Node.GetLayout(); len(placement.Subtract(ids, layout.Forgotten)) > 0 {
		layout = layout.CloneVT()
		placement.AddForgotten(layout, ids...)
		c.Node.MergeLayout(layout)
	}
}

// isUnfinished reports whether accepted may have been chosen as the next addition to layout.Forgotten.
func isUnfinished(layout *wire.Layout, accepted *wire.ForgetProposal) bool {
	return accepted != nil && slices.Equal(accepted.Forgotten, layout.Forgotten)
}

// checkQuorums returns nil if reports prove that each shard keeps a quorum without forgotten, which layout already
// lists as such (S15). It returns errDeferred if that depends on servers that do not answer.
func checkQuorums(layout *wire.Layout, forgotten *wire.ServerInfo, reports map[uint32]*wire.AdminResponse) (err error) {
	shards := collectShards(layout, reports)
	for number, shard := range shards {
		switch shardErr := checkShardQuorum(layout, forgotten, number, shard); {
		case errors.Is(shardErr, errDeferred):
			err = shardErr
		case shardErr != nil:
			return shardErr
		}
	}
	if err != nil {
		return err
	}
	return checkChangeLogs(forgotten, shards)
}

func checkShardQuorum(layout *wire.Layout, forgotten *wire.ServerInfo, number int, shard shardview.Shard) error {
	isKnown := shard.IsConfigurationKnown(forgotten.Id)
	// A leader may move to the desired set before it learns of forgotten. A shard without one may have begun a move of
	// which only a silent voter has the entry.
	if shard.Leader != 0 || !isKnown || slices.ContainsFunc(shard.ListNewestVoters(), shard.IsSilent) {
		lost := slices.DeleteFunc(slices.Clone(shard.Desired), func(id uint32) bool { return !layout.IsForgotten(id) })
		if err := checkLostCount(layout, forgotten, number, lost); err != nil {
			return err
		}
	}
	if !isKnown && !shard.HasDesiredVoters() {
		return errDeferred
	}
	if !slices.Contains(shard.ListNewestVoters(), forgotten.Id) && isKnown {
		return nil
	}
	for _, servers := range shard.ListNewestSides() {
		lost := slices.DeleteFunc(slices.Clone(servers), func(id uint32) bool { return shard.IsSilent(id) || shard.IsHolder(id) })
		if err := checkLostCount(layout, forgotten, number, lost); err != nil {
			return err
		}
		mayHaveCopy := slices.ContainsFunc(servers, shard.IsSilent) || shard.HasCurrentUndamagedCopy(servers)
		if slices.Contains(servers, forgotten.Id) && !mayHaveCopy {
			return fmt.Errorf("%s may have the last intact copy of shard %d: start it again, or restore a backup",
				forgotten.Name, number)
		}
	}
	if !shard.IsIntactWithout() {
		return errDeferred
	}
	return nil
}

// checkLostCount fails if lost, the forgotten or empty servers of one replica set, include forgotten and are more
// than F. No quorum could then ever form (S12).
func checkLostCount(layout *wire.Layout, forgotten *wire.ServerInfo, number int, lost []uint32) error {
	if len(lost) <= int(layout.FaultTolerance) || !slices.Contains(lost, forgotten.Id) {
		return nil
	}
	var names []string
	for _, id := range lost {
		names = append(names, layout.FindServer(id).GetName())
	}
	return fmt.Errorf("forgetting %s would leave shard %d without a quorum for good, "+
		"since %s hold %d of its %d replicas: start %s again, or restore a backup",
		forgotten.Name, number, strings.Join(names, ", "), len(lost), layout.CountReplicas(), forgotten.Name)
}
