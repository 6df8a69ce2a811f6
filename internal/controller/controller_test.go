package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/placement"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// fakeCluster is the Node, Network and Store of every controller in a test. Its shards follow the
// layout as soon as their new servers are up.
type fakeCluster struct {
	mutex       sync.Mutex
	layout      *wire.Layout
	stored      []byte
	voters      [][]uint32
	downNames   map[string]bool
	isStoreDown bool
	copyCount   int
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

func (f *fakeCluster) CallAdmin(_ context.Context, address string, _ *wire.AdminRequest) (*wire.AdminResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := slices.IndexFunc(f.layout.Servers, func(server *wire.ServerInfo) bool { return server.Address == address })
	if index < 0 || f.isDownLocked(f.layout.Servers[index].Id) {
		return nil, errors.New("connection refused")
	}
	id := f.layout.Servers[index].Id
	status := &wire.NodeStatus{Server: id, Incarnation: uint64(id), LayoutVersion: f.layout.Version}
	for shard, set := range f.layout.Shards {
		live := slices.DeleteFunc(slices.Clone(f.voters[shard]), f.isDownLocked)
		if added := placement.Subtract(set.Servers, f.voters[shard]); len(live) >= 3 && !slices.ContainsFunc(added, f.isDownLocked) {
			f.voters[shard], f.copyCount = set.Servers, f.copyCount+len(added)
		}
		if slices.Contains(f.voters[shard], id) {
			replica := &wire.ReplicaStatus{Shard: uint32(shard), IsLeader: len(live) >= 3 && live[0] == id, ConfigurationChosen: true, Configuration: &wire.Configuration{}}
			for _, voter := range f.voters[shard] {
				replica.Configuration.Voters = append(replica.Configuration.Voters, &wire.Voter{Server: voter})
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
		f.downNames[name] = true
	}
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

// startCluster runs two controllers that both believe that they lead shard 0, and returns one.
func startCluster(t *testing.T, serverCount int) (*fakeCluster, *Controller) {
	var servers []*wire.ServerInfo
	for number := range serverCount {
		servers = append(servers, newServerInfo(number+1))
	}
	layout, err := placement.NewLayout(1, servers, 60, 2)
	if err != nil {
		t.Fatal(err)
	}
	f := &fakeCluster{layout: layout, downNames: map[string]bool{}}
	for _, set := range layout.Shards {
		f.voters = append(f.voters, set.Servers)
	}
	var controller *Controller
	var group sync.WaitGroup
	for _, self := range servers[:2] {
		started := New(Config{Self: self, Node: f, Network: f, Store: f, ReplaceAfter: time.Minute, Logger: slog.New(slog.DiscardHandler)})
		group.Go(func() { started.Run(t.Context()) })
		controller = started
	}
	t.Cleanup(group.Wait)
	return f, controller
}

func requireResult(t *testing.T, controller *Controller, request *wire.AdminRequest, expectedError string) {
	t.Helper()
	_, err := controller.HandleRequest(t.Context(), request)
	if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
		t.Fatalf("request %v: got error %v, expected %q", request, err, expectedError)
	}
}

func TestJoinAndDrainMoveTheMinimumWithTwoControllers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
	synctest.Test(t, func(t *testing.T) {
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
	synctest.Test(t, func(t *testing.T) {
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
		if forgotten := f.GetLayout().Forgotten; !slices.Equal(forgotten, []uint32{3, 4}) || !strings.Contains(controller.GetStatus().Obstacle, "add a server") {
			t.Fatalf("the forgotten servers are %v; the status is %v", forgotten, controller.GetStatus())
		}
	})
}

func TestJoinRefusesTheNameOfARunningServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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

func TestLayoutKeyIsOnShardZero(t *testing.T) {
	for _, shardCount := range []uint32{1, 7, 1024, placement.MaxShardCount} {
		if key := findLayoutKey(shardCount); keyspace.FindShard(key, shardCount) != 0 || !strings.HasPrefix(key, keyspace.SystemPrefix) {
			t.Errorf("with %d shards, the layout key is %q", shardCount, key)
		}
	}
}
