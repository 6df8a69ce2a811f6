package connpool

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestRequestGoesToAServerThatNeedNotPassItOn(t *testing.T) {
	const shardCount = 4
	routes := newRouteTable(&wire.Routes{
		Addresses: []string{"a:1", "b:1", "c:1", "d:1"}, Self: 1, Leaders: []uint32{1, 2, 3, 4},
		Replicas: []uint32{1, 2, 2, 3, 3, 4, 4, 1}, ReplicaCount: 2,
	}, 1, shardCount)
	keys := []string{"truck/1", "truck/2", "depot/1"}
	newRead := func(nearbyLocation uint32, locations ...uint32) *wire.Request {
		read := &wire.ReadRequest{Keys: keys, Locations: locations, NearbyLocation: nearbyLocation}
		return &wire.Request{Operation: &wire.Request_Read{Read: read}}
	}
	newScan := func(isWatchLoad bool) *wire.Request {
		return &wire.Request{Operation: &wire.Request_Scan{Scan: &wire.ScanRequest{Shard: 2, ThroughSessionServer: isWatchLoad}}}
	}
	newCommit := func(shards ...uint32) *wire.Request {
		commit := &wire.Commit{}
		for _, shard := range shards {
			commit.Parts = append(commit.Parts, &wire.Part{Shard: shard})
		}
		return &wire.Request{Operation: &wire.Request_Commit{Commit: commit}}
	}
	for name, test := range map[string]struct {
		request        *wire.Request
		expectedServer uint32
		isSplit        bool
	}{
		"read on one shard":                     {newRead(3, 0, 0, 3), 3, false},
		"read on two shards":                    {newRead(0, 3, 2, 3), 0, true},
		"read without groups":                   {newRead(0), 0, true},
		"read without locations":                {newRead(0, 0, 0, 0), keyspace.FindShard(keys[0], shardCount) + 1, false},
		"scan":                                  {newScan(false), 3, false},
		"scan of a watch":                       {newScan(true), 0, false},
		"commit on one shard":                   {newCommit(2), 3, false},
		"commit away from the session server":   {newCommit(1, 2), 1, false},
		"commit on the session server's shards": {newCommit(0, 1), 4, false},
		"commit on all servers":                 {newCommit(0, 2), 0, false},
	} {
		if server, isSplit := routes.chooseServer(test.request, avoidNone); server != test.expectedServer || isSplit != test.isSplit {
			t.Errorf("%s: got server %d with isSplit %t, expected %d and %t", name, server, isSplit, test.expectedServer, test.isSplit)
		}
	}
}

func TestMoveGoesToTheLeaderOfItsSourceIfAnyServerMayCoordinate(t *testing.T) {
	routes := newRouteTable(&wire.Routes{Addresses: []string{"a", "b", "c"}, Self: 1, Leaders: []uint32{1, 2, 3}}, 1, 3)
	request := &wire.Request{Operation: &wire.Request_Commit{Commit: &wire.Commit{
		Parts:        []*wire.Part{{Shard: 1, Reads: []*wire.Read{{Key: "truck"}}}, {Shard: 2, Reads: []*wire.Read{{Key: "shipment"}}}},
		GroupChanges: []*wire.GroupChange{{Key: "shipment", Group: 1}},
	}}}
	if server, _ := routes.chooseServer(request, avoidNone); server != 3 || isScattered(request) {
		t.Errorf("got server %d with isScattered %t, expected 3 and false", server, isScattered(request))
	}
}

func TestCommitGoesToTheLeaderOfItsLargestPartIfAnyServerMayCoordinate(t *testing.T) {
	routes := newRouteTable(&wire.Routes{Addresses: []string{"a", "b", "c"}, Self: 1, Leaders: []uint32{1, 2, 3}}, 1, 3)
	for readCount, expectedServer := range map[int]uint32{1: 0, 2: 3} {
		request := &wire.Request{Operation: &wire.Request_Commit{Commit: &wire.Commit{
			Parts: []*wire.Part{{Shard: 1, Reads: make([]*wire.Read, 1)}, {Shard: 2, Reads: make([]*wire.Read, readCount)}},
		}}}
		if server, _ := routes.chooseServer(request, avoidNone); server != expectedServer {
			t.Errorf("a commit whose largest part has %d reads goes to server %d, expected %d", readCount, server, expectedServer)
		}
	}
}

func avoidNone(uint32) bool { return false }
