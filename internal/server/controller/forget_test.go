package controller

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// newReplica returns the status of a replica whose log ends at lastIndex, with a ballot of the given round.
func newReplica(round, lastIndex uint64, servers ...uint32) *wire.ReplicaStatus {
	replica := &wire.ReplicaStatus{
		LastBallot: &wire.Ballot{Round: round}, LastIndex: lastIndex, Configuration: &wire.Configuration{},
	}
	for _, id := range servers {
		replica.Configuration.Voters = append(replica.Configuration.Voters, &wire.Voter{Server: id})
	}
	return replica
}

func TestForgetNeedsAMajorityOfTheNewestConfiguration(t *testing.T) {
	const accepted, deferred, refused = "accepted", "deferred", "refused"
	current, stale := newReplica(2, 10, 4, 5, 6), newReplica(1, 50, 1, 2, 4)
	joint := newReplica(2, 11, 5, 6, 7)
	joint.Configuration.Outgoing = current.Configuration.Voters
	deposed := stale.CloneVT()
	deposed.IsLeader = true
	moving := newReplica(2, 10, 1, 5, 6)
	movingLeader := moving.CloneVT()
	movingLeader.IsLeader = true
	damaged, lagging := current.CloneVT(), newReplica(2, 3, 4, 5, 6)
	damaged.IsDamaged, damaged.AppliedIndex = true, 9
	type replicas = map[uint32]*wire.ReplicaStatus
	for name, test := range map[string]struct {
		replicas          replicas
		silent, forgotten []uint32 // apart from s4, which is being forgotten
		expected          string
	}{
		"two holders answer":           {replicas: replicas{5: current, 6: current}, expected: accepted},
		"a voter is silent":            {replicas: replicas{5: current}, silent: []uint32{6}, expected: deferred},
		"a voter is empty":             {replicas: replicas{5: current}, expected: refused},
		"a voter is forgotten":         {replicas: replicas{5: current}, forgotten: []uint32{6}, expected: refused},
		"a stale replica is outranked": {replicas: replicas{1: stale, 5: current, 6: current}, expected: accepted},
		"a stale replica names forgotten servers": {
			replicas: replicas{1: stale, 5: current, 6: current}, forgotten: []uint32{2}, expected: accepted,
		},
		"only a stale replica answers": {
			replicas: replicas{1: newReplica(1, 5, 1, 2, 3)}, silent: []uint32{5, 6}, expected: deferred,
		},
		"an emptied voter hides a later configuration": {replicas: replicas{5: newReplica(1, 5, 1, 5, 6)}, expected: deferred},
		"a leader is about to add it":                  {replicas: replicas{1: movingLeader, 5: moving, 6: moving}, expected: accepted},
		"a leader is about to add it beside a forgotten voter": {
			replicas: replicas{1: movingLeader, 5: moving}, forgotten: []uint32{6}, expected: refused,
		},

		"a deposed leader answers":            {replicas: replicas{1: deposed, 2: stale, 5: current}, expected: refused},
		"the undamaged copy is current":       {replicas: replicas{5: damaged, 6: current}, expected: accepted},
		"the undamaged copy lags":             {replicas: replicas{5: damaged, 6: lagging}, expected: refused},
		"a copy lags behind an undamaged one": {replicas: replicas{5: current, 6: lagging}, expected: accepted},
		"no replica answers":                  {silent: []uint32{5, 6}, expected: deferred},
		"the outgoing side is too few":        {replicas: replicas{5: joint, 7: joint}, expected: refused},
		"both sides remain":                   {replicas: replicas{5: joint, 6: current}, expected: accepted},
	} {
		layout := &wire.Layout{FaultTolerance: 1, Forgotten: slices.Sorted(slices.Values(append(test.forgotten, 4)))}
		layout.Shards = []*wire.ReplicaSet{{Servers: []uint32{4, 5, 6}}}
		reports := map[uint32]*wire.AdminResponse{}
		for id := uint32(1); id <= 7; id++ {
			layout.Servers = append(layout.Servers, newServerInfo(int(id)))
			if layout.IsForgotten(id) || slices.Contains(test.silent, id) {
				continue
			}
			reports[id] = &wire.AdminResponse{Status: &wire.NodeStatus{Server: id}}
			if replica := test.replicas[id]; replica != nil {
				reports[id].Status.Replicas = []*wire.ReplicaStatus{replica}
			}
		}
		err, actual := checkQuorums(layout, layout.FindServer(4), reports), refused
		if err == nil {
			actual = accepted
		} else if errors.Is(err, errDeferred) {
			actual = deferred
		}
		if actual != test.expected {
			t.Errorf("%s: the request is %s (%v), expected %s", name, actual, err, test.expected)
		}
	}
}

func TestForgetWaitsUntilMostReplicasOfEachShardAnswer(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, controller := startCluster(t, 7)
		f.stopServers("s5", "s6", "s7")
		requireResult(t, controller, &wire.AdminRequest{Forget: "s7"}, "")
		time.Sleep(5 * time.Second)
		if forgotten := f.GetLayout().Forgotten; len(forgotten) > 0 {
			t.Fatalf("%v is forgotten, although s5 and s6 may have lost their disks", forgotten)
		}
		f.startServer("s5")
		time.Sleep(5 * time.Second)
		if forgotten := f.GetLayout().Forgotten; !slices.Equal(forgotten, []uint32{7}) {
			t.Fatalf("the forgotten servers are %v, expected 7", forgotten)
		}
	})
}

func TestRestartDropsADeferredForget(t *testing.T) {
	restarted := New(Config{ForgetState: &wire.ForgetState{Promise: &wire.Ballot{Round: 3}, Deferred: []uint32{5}}})
	if state := restarted.GetForgetState(); len(state.Deferred) > 0 || state.Promise.GetRound() != 3 {
		t.Errorf("the state is %v, expected only the promise of round 3", state)
	}
}

// reportingNetwork adds each server's ForgetState to its status, and fails every call while isPartitioned is set.
type reportingNetwork struct {
	*fakeCluster
	isPartitioned atomic.Bool
}

func (n *reportingNetwork) CallAdmin(
	ctx context.Context, address string, request *wire.AdminRequest,
) (*wire.AdminResponse, error) {
	if n.isPartitioned.Load() {
		return nil, errors.New("no route to host")
	}
	response, err := n.fakeCluster.CallAdmin(ctx, address, request)
	if err == nil && request.GetStatus {
		response.ForgetState = n.controllers[response.Status.Server].GetForgetState()
	}
	return response, err
}

func TestPartitionedServerDropsADeferredForgetThatAnotherHasDropped(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, controller := startCluster(t, 7)
		network, holder := &reportingNetwork{fakeCluster: f}, f.controllers[3]
		holder.Network = network
		f.stopServers("s4", "s5", "s6", "s7")
		requireResult(t, controller, &wire.AdminRequest{Forget: "s7"}, "")
		holders := requestHolders{}
		holder.resumeCollection(t.Context(), holders)

		network.isPartitioned.Store(true)
		for _, name := range []string{"s7", "s6", "s5", "s4"} {
			f.startServer(name)
		}
		time.Sleep(5 * time.Second)
		holder.resumeCollection(t.Context(), holders)
		f.stopServers("s7")
		network.isPartitioned.Store(false)
		holder.resumeCollection(t.Context(), holders)
		if forgotten, state := f.GetLayout().Forgotten, holder.GetForgetState(); len(forgotten)+len(state.Deferred) > 0 {
			t.Fatalf("%v is forgotten and %v deferred, although s7 has run since the request", forgotten, state.Deferred)
		}
	})
}

func TestSoleHolderDropsADeferredForgetAfterAPartition(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 7)
		holder := f.controllers[3]
		f.stopServers("s7")
		request := &wire.ForgetProposal{Ballot: &wire.Ballot{Round: 1}, Server: 7, IsDeferred: true}
		if _, err := holder.HandleForgetProposal(request); err != nil {
			t.Fatal(err)
		}
		// The holder polls nobody meanwhile, as if it were paused or partitioned.
		f.startServer("s7")
		time.Sleep(10 * time.Second)
		f.stopServers("s7")
		holder.resumeCollection(t.Context(), requestHolders{})
		if forgotten, state := f.GetLayout().Forgotten, holder.GetForgetState(); len(forgotten)+len(state.Deferred) > 0 {
			t.Fatalf("%v is forgotten and %v deferred, although s7 has run since the request", forgotten, state.Deferred)
		}
	})
}

func TestRepeatedForgetOutlivesTheDropOfAnEarlierOne(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 7)
		holder, other, holders := f.controllers[3], f.controllers[4], requestHolders{}
		holder.Network = &reportingNetwork{fakeCluster: f}
		f.stopServers("s1", "s5", "s6", "s7")
		request := &wire.ForgetProposal{Ballot: &wire.Ballot{Round: 1}, Server: 7, IsDeferred: true}
		storeRequest := func(controller *Controller) {
			if _, err := controller.HandleForgetProposal(request); err != nil {
				t.Fatal(err)
			}
		}
		storeRequest(holder)
		storeRequest(other)
		holder.resumeCollection(t.Context(), holders)
		other.acceptor.dropRequest(other.acceptor.listDeferredRequests()[0]) // as in a restart
		storeRequest(holder)                                                 // the repeated request has yet to reach the other server
		holder.resumeCollection(t.Context(), holders)
		if deferred := holder.GetForgetState().Deferred; len(deferred) != 1 {
			t.Fatalf("the deferred servers are %v, expected 7", deferred)
		}
	})
}

func TestForgetRefusesARunningServerWithAnObsoleteDeclaredAddress(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 7)
		controller := f.controllers[3]
		for _, address := range []string{"unreachable:1", f.GetLayout().FindServer(6).Address} {
			controller.GetDeclaredAddress = func(server uint32) string { return map[uint32]string{7: address}[server] }
			if _, err := controller.forgetServer(t.Context(), "s7", 7); err == nil || !strings.Contains(err.Error(), "is running") {
				t.Fatalf("with the declared address %s, got %v, expected a refusal", address, err)
			}
		}
	})
}

// droppingNetwork lets each call to droppedAddress time out. The address "declared" is a second one of s6.
type droppingNetwork struct {
	*fakeCluster
	droppedAddress string
}

func (n droppingNetwork) CallAdmin(
	ctx context.Context, address string, request *wire.AdminRequest,
) (*wire.AdminResponse, error) {
	switch address {
	case n.droppedAddress:
		<-ctx.Done()
		return nil, ctx.Err()
	case "declared":
		address = "host6"
	}
	return n.fakeCluster.CallAdmin(ctx, address, request)
}

func TestForgetWaitsOnceForAnObsoleteAddress(t *testing.T) {
	for _, obsoleteAddress := range []string{"declared", "host6"} {
		bubble.Run(t, func(t *testing.T) {
			f, _ := startCluster(t, 7)
			controller := f.controllers[3]
			controller.Network = droppingNetwork{f, obsoleteAddress}
			controller.GetDeclaredAddress = func(server uint32) string { return map[uint32]string{6: "declared"}[server] }
			f.stopServers("s7")
			startedAt := time.Now()
			requireResult(t, controller, &wire.AdminRequest{Forget: "s7"}, "")
			if elapsed, layout := time.Since(startedAt), f.GetLayout(); elapsed > callTimeout || !layout.IsForgotten(7) {
				t.Errorf("with %q obsolete, %v is forgotten after %v, expected 7 within %v", obsoleteAddress, layout.Forgotten, elapsed, callTimeout)
			}
		})
	}
}
