package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// parseValue returns 0 for an absent object.
func parseValue(object txn.Object) int {
	value, _ := strconv.Atoi(string(object.Value))
	return value
}

// followSum fails the run unless, in each frame, the value of keys[0] is the sum of the other keys' values.
func (s *simulation) followSum(c *client, t *task, keys []string) {
	watch, err := c.engine.Watch(t, txn.WatchOptions{Keys: keys, Interval: time.Millisecond})
	if err != nil {
		s.checkClientError(err)
		return
	}
	defer watch.Close()
	values := map[string]int{}
	for s.isInjectingFaults && !t.isStopped {
		t.deadline = s.now + 300*time.Millisecond
		frame, err := watch.Next(t)
		if err != nil {
			s.checkClientError(err)
			continue
		}
		for _, object := range frame.Objects {
			values[object.Key] = parseValue(object)
		}
		sum := 0
		for _, key := range keys[1:] {
			sum += values[key]
		}
		if s.counters["sim_sum_frames"]++; sum != values[keys[0]] {
			s.failf("the watch shows %v, expected %s to be the sum of the others", values, keys[0])
		}
	}
}

// startRawCommit writes values, by shard, through sessionServer. read is nil, or a read on shard 0.
func (s *simulation) startRawCommit(sessionServer *server, read *wire.Read, values map[int]string) wire.AttemptID {
	c := s.addClient(0)
	c.sessionServers = []*server{sessionServer}
	secret := s.random.Uint64()
	commit := &wire.Commit{Transaction: secret | 1, Priority: s.maxClusterTime}
	commit.SetAttemptID(s.maxClusterTime, secret)
	id := wire.AttemptID{Time: commit.AttemptTime, Nonce: commit.AttemptNonce}
	for shard, value := range values {
		write := &wire.Write{Key: s.findKey(shard), Content: wire.Encode(&wire.Content{Value: []byte(value)})}
		wire.OpenPart(&commit.Parts, uint32(shard)).Writes = []*wire.Write{write}
	}
	if read != nil {
		commit.Parts[0].Reads = []*wire.Read{read}
	}
	s.startTask(func(t *task) {
		_, _, _ = c.Call(t, &wire.Request{Operation: &wire.Request_Commit{Commit: commit}}, txn.CallOptions{ClusterID: s.layout.ClusterId})
	})
	return id
}

// readPreparedValue polls key on sessionServer until it exists.
func (s *simulation) readPreparedValue(sessionServer *server, key string) (read *wire.Read) {
	c := s.addClient(0)
	c.sessionServers = []*server{sessionServer}
	s.startTask(func(t *task) {
		for read == nil && t.sleep(time.Millisecond) == nil {
			request := &wire.ReadRequest{Keys: []string{key}, IsForUpdate: true, Transaction: 1, SkipsCache: true}
			response, _, _ := c.Call(t, &wire.Request{Operation: &wire.Request_Read{Read: request}}, txn.CallOptions{ClusterID: s.layout.ClusterId})
			if items := response.GetItems(); len(items) > 0 && !items[0].Absent {
				read = wire.NewRead(items[0])
			}
		}
	})
	for deadline := s.now + time.Second; read == nil && s.now < deadline; {
		s.runFor(time.Millisecond)
	}
	return read
}

// The distant server 5 coordinates a write of a key on shard 0. Server 1, which leads that shard, coordinates a dependent vote on it, and fails.
// Recovery commits that vote after its predecessor's Decide. Meanwhile a lock on shard 3 keeps the watcher's frontier below both.
func TestWatchOrdersRecoveredDependentVote(t *testing.T) {
	t.Parallel()
	replicaSets := [][]uint32{{1, 2, 3}, {4, 2, 3}, {4, 5, 2}, {2, 5, 1}, {4, 3, 1}}
	scenario{configure: func(c *config) {
		configureTwoSites(c)
		configureSize(5, 1, len(replicaSets))(c)
		c.transactionCount, c.watcherCount, c.takesSnapshots = 1, 0, false
	}, counters: []string{"dependent_votes", "recoveries", "sim_sum_frames"}, script: func(s *simulation) {
		s.changeLayout(func(layout *wire.Layout) {
			for shard, servers := range replicaSets {
				layout.Shards[shard].Servers = servers
			}
		})
		s.waitForConvergence()
		s.setLatencyBetweenSites([2][]*server{s.servers[4:], s.servers[:3]}, 15*time.Millisecond)
		keys := []string{s.findKey(0), s.findKey(1), s.findKey(2), s.findKey(3)}
		watching := s.addClient(0)
		watching.sessionServers = s.servers[2:3]
		watching.startTask(func(t *task) { s.followSum(watching, t, keys) })
		s.runFor(500 * time.Millisecond)

		s.stalled = &stalledAttempt{id: s.startRawCommit(s.servers[0], nil, map[int]string{3: "0", 4: "0"}), endTime: s.now + time.Second}
		s.startRawCommit(s.servers[4], nil, map[int]string{0: "1", 1: "1"})
		s.startRawCommit(s.servers[0], s.readPreparedValue(s.servers[0], keys[0]), map[int]string{0: "2", 2: "1"})
		s.runFor(5 * time.Millisecond)
		s.killServer(s.servers[0], false, 2*time.Second)
		s.runFor(3 * time.Second)
	}}.run(t)
}
