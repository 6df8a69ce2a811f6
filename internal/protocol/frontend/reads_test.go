package frontend

import (
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/coordinator"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

const readShardCount = 64

// readLeaders leads every shard, and answers reads as P2 says.
type readLeaders struct {
	silentLeaders
	frontend *Frontend
	shards   map[string]uint32 // of the objects that have a group
	queued   []*wire.ShardRequest
}

func (l *readLeaders) QueueShardRequest(request *wire.ShardRequest) {
	l.queued = append(l.queued, new(wire.Arena).CopyShardRequest(request))
}

func startReadLeaders(shards map[string]uint32) *readLeaders {
	const server = 1
	state := nodestate.NewState(server, 1, &wire.Layout{Shards: slices.Repeat([]*wire.ReplicaSet{{}}, readShardCount)})
	links, leaders := link.NewTable(state, nil), &readLeaders{shards: shards}
	links.LocalLeaders = leaders
	leaders.frontend = New(state, links, route.NewTable(state, links), nil, nil,
		Limits{Requests: 8, RequestBytes: 1 << 20, RequestsPerClient: 8, SubscriptionEntries: 16})
	for shard := range uint32(readShardCount) {
		leaders.frontend.routes.HandleRoute(server, &wire.Route{Shard: shard, Leader: server, Round: 1})
	}
	leaders.frontend.OpenSession(1, Identity{})
	return leaders
}

func (l *readLeaders) buildResponse(request *wire.ShardRequest) *wire.ShardResponse {
	response := &wire.ShardResponse{Id: request.Id, Shard: request.Shard}
	for _, key := range request.Read.Keys {
		directory := keyspace.FindShard(key, readShardCount)
		switch shard, hasGroup := l.shards[key]; {
		case hasGroup && request.Shard == shard:
			response.Items = append(response.Items, &wire.Item{Key: key, Location: wire.EncodeLocation(shard)})
		case request.Shard != directory:
			response.Redirects = append(response.Redirects, &wire.Redirect{Read: &wire.Read{Key: key}, Shard: directory})
		case hasGroup:
			response.Redirects = append(response.Redirects, &wire.Redirect{Read: &wire.Read{Key: key}, Shard: shard})
		default:
			response.Items = append(response.Items, &wire.Item{Key: key})
		}
	}
	return response
}

// readUnlocatedKeys reads keys as a client that expects groups and has no hint. It returns the number of calls.
func (l *readLeaders) readUnlocatedKeys(t *testing.T, keys ...string) (callCount int) {
	t.Helper()
	return l.readKeys(t, make([]uint32, len(keys)), keys...)
}

// readKeys reads keys with the given hints, and returns the number of calls.
func (l *readLeaders) readKeys(t *testing.T, locations []uint32, keys ...string) (callCount int) {
	t.Helper()
	read := &wire.ReadRequest{Keys: slices.Clone(keys), Locations: locations}
	l.frontend.HandleRequests(1, wire.NewRequestFrame(&wire.RequestBatch{Requests: []*wire.Request{{Operation: &wire.Request_Read{Read: read}}}}))
	for ; len(l.queued) > 0; l.queued, callCount = l.queued[1:], callCount+1 {
		encoded := wire.Encode(l.buildResponse(l.queued[0]))
		if err := l.frontend.HandleShardResponse(1, encoded); err != nil {
			t.Fatal(err)
		}
		buffer.Poison(encoded)
	}
	var returnedKeys []string
	l.frontend.Flush(func(_ uint32, batch *wire.ResponseBatch) {
		for _, item := range batch.Responses[0].Items {
			returnedKeys = append(returnedKeys, strings.Clone(item.Key))
		}
	})
	if slices.Sort(returnedKeys); !slices.Equal(returnedKeys, keys) {
		t.Errorf("the response has the keys %q, expected %q", returnedKeys, keys)
	}
	return callCount
}

func TestReadWithoutHintsFindsAGroupWithOneRedirect(t *testing.T) {
	const group, otherGroup = 7, 8
	leaders := startReadLeaders(map[string]uint32{
		"a": group, "b": group, "c": group, "d": group, "e": group, "f": group, "g": otherGroup,
	})
	for _, c := range []struct {
		name              string
		keys              []string
		expectedCallCount int
	}{
		{"no known location", []string{"a", "b", "c"}, 2},
		{"one known location", []string{"c", "d"}, 1},
		{"two groups", []string{"e", "f", "g"}, 4},
		{"no group", []string{"x", "y"}, 2},
	} {
		if callCount := leaders.readUnlocatedKeys(t, c.keys...); callCount != c.expectedCallCount {
			t.Errorf("a read with %s made %d calls, expected %d", c.name, callCount, c.expectedCallCount)
		}
	}
}

// recordedShards is a LocalReplicas with the directory records of its keys.
type recordedShards map[string]uint32

func (r recordedShards) FindRecordedShard(key string, _ uint32) (shard uint32, found bool) {
	shard, found = r[key]
	return shard, found
}

func (recordedShards) FindGroup(string, uint32) uint64 { return 0 }

func TestReadAsksTheLocalReplicasOfItsDirectories(t *testing.T) {
	const group, otherGroup, formerGroup = 7, 8, 9
	for _, c := range []struct {
		name              string
		recorded          recordedShards
		keys              []string
		locations         []uint32
		expectedCallCount int
	}{
		{"one group", recordedShards{"a": group, "b": group}, []string{"a", "b"}, []uint32{0, 0}, 1},
		{"one recorded key", recordedShards{"b": group}, []string{"a", "b"}, []uint32{0, 0}, 1},
		{"two groups", recordedShards{"a": group, "b": group, "c": otherGroup}, []string{"a", "b", "c"}, []uint32{0, 0, 0}, 2},
		{"an outdated hint", recordedShards{"a": group}, []string{"a"}, []uint32{wire.EncodeLocation(formerGroup)}, 2},
		{"an outdated record", recordedShards{"a": formerGroup}, []string{"a"}, []uint32{0}, 3},
		{"an outdated hint and record", recordedShards{"a": otherGroup}, []string{"a"}, []uint32{wire.EncodeLocation(formerGroup)}, 4},
	} {
		leaders := startReadLeaders(map[string]uint32{"a": group, "b": group, "c": otherGroup})
		leaders.frontend.SetLocalReplicas(c.recorded)
		if callCount := leaders.readKeys(t, c.locations, c.keys...); callCount != c.expectedCallCount {
			t.Errorf("a read with %s made %d calls, expected %d", c.name, callCount, c.expectedCallCount)
		}
	}
}

func TestMoveReadsItsObjectWhereTheClientHasReadIt(t *testing.T) {
	const source = 7
	leaders := startReadLeaders(map[string]uint32{"a": source})
	h := leaders.frontend
	h.commits.coordinator = new(coordinator.Table)
	h.commits.commit(h.newOperation(h.sessions.byClient[1]), &wire.Commit{
		Parts: []*wire.Part{{Shard: source, Reads: []*wire.Read{{Key: "a"}}}}, GroupChanges: []*wire.GroupChange{{Key: "a", Group: 1}},
	})
	if len(leaders.queued) != 1 || leaders.queued[0].Shard != source {
		t.Errorf("the leaders got %v, expected one read on shard %d", leaders.queued, source)
	}
}
