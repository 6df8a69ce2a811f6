package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// startRawCall sends request from sender. The result has the response once it has arrived.
func (s *simulation) startRawCall(sender *client, request *wire.Request) (response **wire.Response) {
	response = new(*wire.Response)
	sender.startTask(func(t *task) { *response, _ = sender.getPool().CallRaw(t, request) }) // the callers check the response
	return response
}

func startClusterWithRequestLimit(t *testing.T, requestLimit int) *depotCluster {
	c := startClusterWithSeparateShards(t, configureMillisecondLatencies, func(c *config) { c.limits.Requests = requestLimit })
	c.addLoadClients(8)
	return c
}

func TestLockRequestsOfOneClientLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	const requestLimit = 64
	c := startClusterWithRequestLimit(t, requestLimit)
	requestLock := func(sender *client, key string) **wire.Response {
		part := &wire.Part{Shard: keyspace.FindShard(key, uint32(c.config.shardCount)), Writes: []*wire.Write{{Key: key}}}
		lock := &wire.LockRequest{Member: c.random.Uint64(), Parts: []*wire.Part{part}, RunUs: uint32(time.Second.Microseconds())}
		return c.startRawCall(sender, &wire.Request{Operation: &wire.Request_Lock{Lock: lock}})
	}
	for number := range 2 * requestLimit {
		requestLock(c.loadClients[0], fmt.Sprint("depot/", number))
	}
	c.advance(200 * time.Millisecond)
	response := requestLock(c.loadClients[1], "other")
	if c.advance(200 * time.Millisecond); (*response).GetGrant() == nil {
		t.Errorf("another client's lock request got %v, expected a grant", *response)
	}
}

func TestResolvesForALostShardLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	const requestLimit = 64
	c := startClusterWithRequestLimit(t, requestLimit)
	c.pauseMajority(time.Hour)
	c.advance(3 * time.Second)
	resolve := func(sender *client, shard uint32) **wire.Response {
		request := &wire.ResolveRequest{AttemptTime: sender.GetClusterTime(), AttemptNonce: c.random.Uint64(), Participants: []uint32{shard}}
		return c.startRawCall(sender, &wire.Request{Operation: &wire.Request_Resolve{Resolve: request}})
	}
	for _, sender := range c.loadClients[1:] {
		for range requestLimit {
			resolve(sender, 1)
		}
	}
	c.advance(200 * time.Millisecond)
	response := resolve(c.loadClients[1], 0)
	if c.advance(200 * time.Millisecond); *response == nil || (*response).Failure != nil {
		t.Errorf("a resolve on a healthy shard got %v, expected an outcome", *response)
	}
}
