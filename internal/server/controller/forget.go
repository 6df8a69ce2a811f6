package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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
// With no majority of the servers, another part of the cluster might be forgetting others. The request is
// then deferred: the servers that answer store it, and propose it again until a majority answers.

// maxForgetBackoff is the longest wait after a ballot that another proposer has preempted.
const maxForgetBackoff = 200 * time.Millisecond

var (
	// errBallotObsolete means that the proposer must start a new ballot.
	errBallotObsolete = errors.New("another ballot or a change of the servers has intervened")
	errNoMajority     = errors.New("no majority of the servers answers")
)

// forgetServer declares a server lost for good. The resulting layout still has it as a member if the request
// was deferred.
func (c *Controller) forgetServer(ctx context.Context, name string) (*wire.Layout, error) {
	proposer := c.newForgetProposer()
	server, err := placement.FindServer(proposer.fetchNewestLayout(ctx), name)
	if err != nil {
		return nil, err
	}
	if err := proposer.runBallots(ctx, server.Id); err != nil && !errors.Is(err, errNoMajority) {
		return nil, err
	}
	return c.Node.GetLayout(), nil
}

// resumeCollection finishes a proposal that this server has accepted, if its proposer has not, and proposes
// the deferred requests again.
func (c *Controller) resumeCollection(ctx context.Context) {
	ctx, cancel := c.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	state, proposer := c.acceptor.getState(), c.newForgetProposer()
	c.learnForgotten(state.Accepted.GetForgotten()...)
	if isUnfinished(c.Node.GetLayout(), state.Accepted) && proposer.canReachMajority(ctx) {
		_ = proposer.runBallots(ctx, 0) // the next call tries again
	}
	for _, id := range state.Deferred {
		if !proposer.canReachMajority(ctx) && !isRunning(proposer.survey.reports, id) {
			continue
		}
		err := proposer.runBallots(ctx, id)
		if errors.Is(err, errNoMajority) || errors.Is(err, ErrUnavailable) {
			continue
		}
		if err != nil {
			c.Logger.Warn("dropping a deferred request to forget a server", "error", err)
		}
		// After an error the request stays, and the next call drops it.
		_, _ = c.acceptor.editState(func(state *wire.ForgetState) {
			state.Deferred = placement.Subtract(state.Deferred, []uint32{id})
		})
	}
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

// checkQuorums fails if a shard of the forgotten server would be left with more than F servers that
// are forgotten or have lost its data, since no quorum could then ever form (S12). It also fails if the
// shard would be left with damaged copies only.
func checkQuorums(layout *wire.Layout, forgotten *wire.ServerInfo, reports map[uint32]*wire.AdminResponse) error {
	shards := collectShards(layout, reports)
	for number, shard := range shards {
		mayHaveIntactCopy := func(id uint32) bool {
			replica := shard.FindReplica(id)
			return !layout.IsForgotten(id) && (!isRunning(reports, id) || replica != nil && !replica.IsDamaged)
		}
		for _, servers := range listReplicaSets(shard) {
			if !slices.Contains(servers, forgotten.Id) {
				continue
			}
			var lostNames []string
			for _, id := range servers {
				if layout.IsForgotten(id) || isRunning(reports, id) && !slices.Contains(shard.Holders, id) {
					lostNames = append(lostNames, layout.FindServer(id).GetName())
				}
			}
			if len(lostNames) > int(layout.FaultTolerance) {
				return fmt.Errorf("forgetting %s would leave shard %d without a quorum for good, "+
					"since %s hold %d of its %d replicas: start %s again, or restore a backup",
					forgotten.Name, number, strings.Join(lostNames, ", "), len(lostNames), len(servers), forgotten.Name)
			}
			if !slices.ContainsFunc(servers, mayHaveIntactCopy) {
				return fmt.Errorf("%s may have the last intact copy of shard %d: start it again, or restore a backup",
					forgotten.Name, number)
			}
		}
	}
	var names []string
	for _, server := range layout.Servers {
		if layout.IsForgotten(server.Id) {
			names = append(names, server.Name)
		}
	}
	if number := slices.IndexFunc(shards, hasUnknownVoters); number >= 0 && len(names) > int(layout.FaultTolerance) {
		return fmt.Errorf("forgetting %s might leave shard %d without a quorum for good: too few of its replicas answer "+
			"to tell whether %s hold its majority; start its servers first", forgotten.Name, number, strings.Join(names, ", "))
	}
	return nil
}

// hasUnknownVoters reports whether the shard may have a configuration that listReplicaSets lacks: one that is later
// than those of the replicas that answer, and earlier than the desired set.
func hasUnknownVoters(shard shardview.Shard) bool {
	voters := shardview.ListServers(shard.Latest.GetConfiguration().GetVoters())
	isDesired := len(placement.Subtract(shard.Desired, voters)) == 0
	return shard.Leader == 0 && !isDesired && 2*len(placement.Subtract(voters, shard.Holders)) >= len(voters)
}

// listReplicaSets returns the sets of servers whose quorum the shard may need: both sides of its leader's
// configuration or, without a leader, those of every replica's configuration and the desired set.
func listReplicaSets(shard shardview.Shard) (sets [][]uint32) {
	replicas := []*wire.ReplicaStatus{shard.Latest}
	if shard.Leader == 0 {
		replicas, sets = shard.Replicas, [][]uint32{shard.Desired}
	}
	for _, replica := range replicas {
		sets = append(sets, shardview.ListServers(replica.Configuration.GetVoters()))
		sets = append(sets, shardview.ListServers(replica.Configuration.GetOutgoing()))
	}
	return sets
}
