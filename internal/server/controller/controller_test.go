package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// fakeCluster is the Node, Network and Store of every controller in a test. Its shards follow the
// layout as soon as their new servers are up.
type fakeCluster struct {
	mutex     sync.Mutex
	layout    *wire.Layout
	stored    []byte
	voters    [][]uint32
	downNames map[string]bool
	stopTimes map[uint32]uint64 // by server: the cluster time of its last stop
	// votingLimits has, by name, restarted servers that vote again only in the shards below the limit.
	votingLimits     map[string]int
	transferredBytes atomic.Uint64 // that each replica reports
	controllers      map[uint32]*Controller
	startingName     string // of a server that answers without a status
	isStoreDown      bool
	contacts         *wire.Contacts // that every server reports
	copyCount        int
	accessCounts     [60]uint64 // by shard
}

func (f *fakeCluster) GetLayout() *wire.Layout {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.layout
}

func (f *fakeCluster) MergeLayout(layout *wire.Layout) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	merged := f.layout.CloneVT()
	if layout.Version > merged.Version {
		merged = layout.CloneVT()
	}
	placement.AddForgotten(merged, slices.Concat(layout.Forgotten, f.layout.Forgotten)...)
	f.layout = merged
}

func (f *fakeCluster) IsLeader(uint32) bool { return true }

func (f *fakeCluster) GetClusterTime() uint64 { return uint64(time.Now().UnixMicro()) }

func (f *fakeCluster) CloseIdle() {}

func (f *fakeCluster) Update(_ context.Context, edit func([]byte) ([]byte, error)) error {
	for {
		f.mutex.Lock()
		stored, isDown := f.stored, f.isStoreDown
		f.mutex.Unlock()
		if isDown {
			return errors.New("shard 0 is unavailable")
		}
		edited, err := edit(stored)
		f.mutex.Lock()
		isCurrent := slices.Equal(stored, f.stored)
		if isCurrent && edited != nil {
			f.stored = edited
		}
		f.mutex.Unlock()
		if isCurrent {
			return err
		}
	}
}

func (f *fakeCluster) isDownLocked(id uint32) bool {
	return f.downNames[f.layout.FindServer(id).GetName()]
}

func (f *fakeCluster) CallAdmin(
	_ context.Context, address string, request *wire.AdminRequest,
) (*wire.AdminResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := slices.IndexFunc(f.layout.Servers, func(server *wire.ServerInfo) bool { return server.Address == address })
	if index < 0 || f.isDownLocked(f.layout.Servers[index].Id) {
		return nil, errors.New("connection refused")
	}
	id := f.layout.Servers[index].Id
	if name := f.layout.Servers[index].Name; name == f.startingName {
		return &wire.AdminResponse{ServerName: name}, nil
	}
	if request.ForgetProposal != nil {
		state, err := f.controllers[id].HandleForgetProposal(request.ForgetProposal)
		return &wire.AdminResponse{ServerName: f.layout.Servers[index].Name, Layout: f.layout, ForgetState: state}, err
	}
	status := &wire.NodeStatus{Server: id, Incarnation: uint64(id), LayoutVersion: f.layout.Version}
	status.LastBatchTimes, status.Contacts = maps.Clone(f.stopTimes), f.contacts
	for shard, set := range f.layout.Shards {
		live := slices.DeleteFunc(slices.Clone(f.voters[shard]), f.isDownLocked)
		if added := placement.Subtract(set.Servers, f.voters[shard]); len(live) >= 3 && !slices.ContainsFunc(added, f.isDownLocked) {
			f.voters[shard], f.copyCount = set.Servers, f.copyCount+len(added)
		}
		if slices.Contains(f.voters[shard], id) {
			replica := &wire.ReplicaStatus{Shard: uint32(shard), IsLeader: len(live) >= 3 && live[0] == id, ConfigurationChosen: true, Configuration: &wire.Configuration{}}
			replica.AccessCount, replica.TransferredBytes = f.accessCounts[shard], f.transferredBytes.Load()
			for _, voter := range f.voters[shard] {
				incarnation := uint64(voter)
				limit, isRestarted := f.votingLimits[f.layout.FindServer(voter).GetName()]
				if isRestarted && shard >= limit {
					incarnation = 0
				}
				replica.Configuration.Voters = append(replica.Configuration.Voters,
					&wire.Voter{Server: voter, Incarnation: incarnation})
			}
			status.Replicas = append(status.Replicas, replica)
		}
	}
	return &wire.AdminResponse{Status: status}, nil
}

func (f *fakeCluster) stopServers(names ...string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, name := range names {
		f.downNames[name], f.stopTimes[f.layout.FindServerByName(name).GetId()] = true, f.GetClusterTime()
	}
}

func (f *fakeCluster) startServer(name string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.downNames, name)
}

func (f *fakeCluster) setVotingLimit(name string, limit int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.votingLimits = map[string]int{name: limit}
}

func (f *fakeCluster) countReplicas(id uint32) (count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, voters := range f.voters {
		if slices.Contains(voters, id) {
			count++
		}
	}
	return count
}

func newServerInfo(number int) *wire.ServerInfo {
	return &wire.ServerInfo{Id: uint32(number), Name: fmt.Sprint("s", number), Address: fmt.Sprint("host", number)}
}

// newFakeCluster runs none of its controllers.
func newFakeCluster(t *testing.T, serverCount int) *fakeCluster {
	var servers []*wire.ServerInfo
	for number := range serverCount {
		servers = append(servers, newServerInfo(number+1))
	}
	layout, err := placement.NewLayout(1, servers, 60, 2)
	if err != nil {
		t.Fatal(err)
	}
	f := &fakeCluster{layout: layout, downNames: map[string]bool{}, stopTimes: map[uint32]uint64{}, controllers: map[uint32]*Controller{}}
	for _, set := range layout.Shards {
		f.voters = append(f.voters, set.Servers)
	}
	for _, self := range servers {
		f.controllers[self.Id] = New(Config{
			Self: self, Node: f, Network: f, Store: f, ReplaceAfter: time.Minute, Logger: slog.New(slog.DiscardHandler),
			SaveForgetState: func(*wire.ForgetState) error { return nil },
		})
	}
	return f
}

// startCluster runs two controllers that both believe that they lead shard 0, and returns one.
func startCluster(t *testing.T, serverCount int) (*fakeCluster, *Controller) {
	f := newFakeCluster(t, serverCount)
	var group sync.WaitGroup
	for _, self := range f.GetLayout().Servers[:2] {
		group.Go(func() { f.controllers[self.Id].Run(t.Context()) })
	}
	t.Cleanup(group.Wait)
	return f, f.controllers[2]
}

func requireResult(t *testing.T, controller *Controller, request *wire.AdminRequest, expectedError string) {
	t.Helper()
	_, err := controller.HandleRequest(t.Context(), request)
	if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
		t.Fatalf("request %v: got error %v, expected %q", request, err, expectedError)
	}
}

func TestJoinAndDrainMoveTheMinimumWithTwoControllers(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, controller := startCluster(t, 5)
		time.Sleep(5 * time.Second)
		var names []string
		for number := 6; number <= 10; number++ {
			joining := newServerInfo(number)
			joining.Id, names = 0, append(names, joining.Name)
			requireResult(t, controller, &wire.AdminRequest{Join: joining}, "")
		}
		if controller.GetStatus().GetIsBalanced() {
			t.Fatal("the status is balanced before the new servers have any replica")
		}
		time.Sleep(20 * time.Second)
		if count := f.countReplicas(10); count < 27 || !controller.GetStatus().IsBalanced {
			t.Fatalf("s10 has %d replicas, expected about 30; the status is %v", count, controller.GetStatus())
		}
		requireResult(t, controller, &wire.AdminRequest{Drain: append(names, "s5")}, "would leave 4 live servers")
		requireResult(t, controller, &wire.AdminRequest{Drain: names}, "")
		time.Sleep(20 * time.Second)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if len(f.layout.Servers) != 5 || !f.layout.IsRemoved(10) || f.copyCount > 330 {
			t.Fatalf("%d servers remain after %d copies, expected 5 after about 300", len(f.layout.Servers), f.copyCount)
		}
	})
}

func TestServerIsReplacedOnlyAfterTheDelay(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, controller := startCluster(t, 7)
		before := f.countReplicas(7)
		f.stopServers("s6", "s7")
		time.Sleep(50 * time.Second)
		if count := f.countReplicas(7); count != before {
			t.Fatalf("s7 has %d of its %d replicas before the delay has passed", count, before)
		}
		time.Sleep(30 * time.Second)
		if count := f.countReplicas(6) + f.countReplicas(7); count != 0 || len(controller.GetStatus().LostServers) != 2 {
			t.Fatalf("the lost servers have %d replicas; the status is %v", count, controller.GetStatus())
		}
	})
}

func TestForgetWorksWithoutShardZeroAndRefusesHarm(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, controller := startCluster(t, 5)
		requireResult(t, controller, &wire.AdminRequest{Forget: "s3"}, "is running")
		f.stopServers("s3", "s4", "s5")
		f.mutex.Lock()
		f.isStoreDown = true
		f.mutex.Unlock()
		requireResult(t, controller, &wire.AdminRequest{Forget: "s3"}, "")
		requireResult(t, controller, &wire.AdminRequest{Forget: "s4"}, "")
		requireResult(t, controller, &wire.AdminRequest{Forget: "s5"}, "without a quorum for good")
		time.Sleep(5 * time.Second)
		if forgotten := f.GetLayout().Forgotten; len(forgotten) > 0 {
			t.Fatalf("two of five servers have forgotten %v without a majority", forgotten)
		}
		f.startServer("s5")
		time.Sleep(5 * time.Second)
		if forgotten := f.GetLayout().Forgotten; !slices.Equal(forgotten, []uint32{3, 4}) || !strings.Contains(controller.GetStatus().Obstacle, "add a server") {
			t.Fatalf("the forgotten servers are %v; the status is %v", forgotten, controller.GetStatus())
		}
	})
}

func TestDeferredForgetIsDroppedIfTheServerReturns(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, controller := startCluster(t, 5)
		f.stopServers("s3", "s4", "s5")
		requireResult(t, controller, &wire.AdminRequest{Forget: "s3"}, "")
		f.startServer("s3")
		time.Sleep(5 * time.Second)
		f.stopServers("s3")
		f.startServer("s4")
		time.Sleep(5 * time.Second)
		if forgotten := f.GetLayout().Forgotten; len(forgotten) > 0 {
			t.Fatalf("the forgotten servers are %v, expected none", forgotten)
		}
	})
}

func TestChosenForgetOutlivesItsProposer(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, controller := startCluster(t, 9)
		f.stopServers("s8", "s9")
		// Servers 3 to 7 are a majority, and run no controller that would finish the proposal.
		for id := uint32(3); id <= 7; id++ {
			proposal := &wire.ForgetProposal{Ballot: &wire.Ballot{Round: 5}, Server: 8}
			if _, err := f.controllers[id].HandleForgetProposal(proposal); err != nil {
				t.Fatal(err)
			}
		}
		requireResult(t, controller, &wire.AdminRequest{Forget: "s9"}, "")
		if forgotten := f.GetLayout().Forgotten; !slices.Equal(forgotten, []uint32{8, 9}) {
			t.Fatalf("the forgotten servers are %v, expected 8 and 9", forgotten)
		}
	})
}

func TestServersThatJoinAMinorityDoNotMakeItAMajority(t *testing.T) {
	layout := &wire.Layout{Version: 2}
	for number := 1; number <= 7; number++ {
		layout.Servers = append(layout.Servers, newServerInfo(number))
	}
	err := errors.Join(placement.AddServer(layout, newServerInfo(8)), placement.AddServer(layout, newServerInfo(9)))
	if err != nil {
		t.Fatal(err)
	}
	reports := map[uint32]*wire.AdminResponse{}
	for _, id := range []uint32{1, 2, 3, 8, 9, 4} {
		reports[id] = &wire.AdminResponse{Status: &wire.NodeStatus{Server: id, LayoutVersion: 2}}
		promoteNewServer(layout, reports)
		hasMajority := hasAcceptorMajority(layout, func(id uint32) bool { return isRunning(reports, id) })
		if hasMajority != (id == 4) {
			t.Fatalf("once server %d answers, hasAcceptorMajority returns %t", id, hasMajority)
		}
	}
	if !slices.Equal(layout.NewServers, []uint32{9}) {
		t.Fatalf("the new servers are %v, expected only 9", layout.NewServers)
	}
}

func TestServerIsReplacedOnlyIfItsCatchUpStalls(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 7)
		before := f.countReplicas(7)
		for limit := 0; limit <= 28; limit += 7 {
			f.setVotingLimit("s7", limit)
			time.Sleep(50 * time.Second)
		}
		if count := f.countReplicas(7); count != before {
			t.Fatalf("s7 has %d of its %d replicas, although it is catching up", count, before)
		}
		deadline := time.Now().Add(20 * time.Second)
		for ; f.countReplicas(7) == before; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("s7 has all its replicas 70 s after its catch-up has stalled, with a delay of 60 s")
			}
		}
	})
}

func TestServerIsNotReplacedDuringALongTransfer(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, _ := startCluster(t, 7)
		before := f.countReplicas(7)
		f.setVotingLimit("s7", 0)
		for range 5 {
			f.transferredBytes.Add(1 << 20)
			time.Sleep(50 * time.Second)
		}
		if count := f.countReplicas(7); count != before {
			t.Fatalf("s7 has %d of its %d replicas, although its transfers advance", count, before)
		}
		deadline := time.Now().Add(20 * time.Second)
		for ; f.countReplicas(7) == before; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("s7 has all its replicas 70 s after its transfers have stalled, with a delay of 60 s")
			}
		}
	})
}

func TestJoinRefusesTheNameOfARunningServer(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, controller := startCluster(t, 5)
		moved := &wire.AdminRequest{Join: &wire.ServerInfo{Name: "s4", Address: "elsewhere"}}
		requireResult(t, controller, moved, "is running at host4")
		f.stopServers("s4")
		requireResult(t, controller, moved, "")
		if address := f.GetLayout().FindServer(4).Address; address != "elsewhere" {
			t.Fatalf("s4 has the address %s", address)
		}
	})
}

func TestSecondJoinUnderOneNameWaitsForTheFirstToStart(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f, controller := startCluster(t, 5)
		f.mutex.Lock()
		f.startingName = "s6"
		f.mutex.Unlock()
		requireResult(t, controller, &wire.AdminRequest{Join: &wire.ServerInfo{Name: "s6", Address: "first"}}, "")
		requireResult(t, controller, &wire.AdminRequest{Join: &wire.ServerInfo{Name: "s6", Address: "second"}},
			"is starting at first")
	})
}

func TestForgetKeepsTheLastIntactCopy(t *testing.T) {
	layout := &wire.Layout{FaultTolerance: 1, Forgotten: []uint32{3}}
	layout.Shards = []*wire.ReplicaSet{{Servers: []uint32{1, 2, 3}}}
	layout.Servers = []*wire.ServerInfo{newServerInfo(1), newServerInfo(2), newServerInfo(3)}
	for _, isSecondDamaged := range []bool{false, true} {
		reports := map[uint32]*wire.AdminResponse{
			1: {Status: &wire.NodeStatus{Server: 1, Replicas: []*wire.ReplicaStatus{{IsDamaged: true}}}},
			2: {Status: &wire.NodeStatus{Server: 2, Replicas: []*wire.ReplicaStatus{{IsDamaged: isSecondDamaged}}}},
		}
		if err := checkQuorums(layout, layout.Servers[2], reports); (err != nil) != isSecondDamaged {
			t.Errorf("with the copy on s2 damaged: %t, forgetting s3 has the result %v", isSecondDamaged, err)
		}
	}
}

func TestLayoutKeyIsOnShardZero(t *testing.T) {
	for _, shardCount := range []uint32{1, 7, 1024, placement.MaxShardCount} {
		if key := keyspace.FindLayoutKey(shardCount); keyspace.FindShard(key, shardCount) != 0 || !strings.HasPrefix(key, keyspace.SystemPrefix) {
			t.Errorf("with %d shards, the layout key is %q", shardCount, key)
		}
	}
}

// The layout's desired set may be several changes ahead of a shard that has no leader.
func TestForgettingNeedsTheConfigurationOfEveryShard(t *testing.T) {
	layout := &wire.Layout{FaultTolerance: 1, Forgotten: []uint32{1, 2}, Shards: []*wire.ReplicaSet{{Servers: []uint32{3, 4, 5}}}}
	for id := range 7 {
		layout.Servers = append(layout.Servers, newServerInfo(id+1))
	}
	for name, test := range map[string]struct {
		holders, voters []uint32
		isRefused       bool
	}{
		"no replica answers":             {isRefused: true},
		"a minority has an earlier set":  {holders: []uint32{6}, voters: []uint32{3, 6, 7}, isRefused: true},
		"a majority has an earlier set":  {holders: []uint32{6, 7}, voters: []uint32{3, 6, 7}},
		"a minority has the desired set": {holders: []uint32{4}, voters: []uint32{5, 4, 3}, isRefused: true},
	} {
		configuration, reports := &wire.Configuration{}, map[uint32]*wire.AdminResponse{}
		for _, id := range test.voters {
			configuration.Voters = append(configuration.Voters, &wire.Voter{Server: id})
		}
		for _, id := range test.holders {
			reports[id] = &wire.AdminResponse{Status: &wire.NodeStatus{Server: id, Replicas: []*wire.ReplicaStatus{{Configuration: configuration}}}}
		}
		if err := checkQuorums(layout, layout.Servers[1], reports); (err != nil) != test.isRefused {
			t.Errorf("%s: forgetting a second server has the result %v", name, err)
		}
	}
}
