// Package commitcost measures what a commit costs five production nodes, without sockets, disks or checkpoints. The
// nodes and their clients run in turn on one thread with a virtual clock, so every count except time repeats. The
// clients allocate nothing, and their time is not counted.
//
//	go test ./internal/testing/commitcost -run '^$' -bench . -benchtime 100000x
package commitcost

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/frontend"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
)

const (
	serverCount = 5
	shardCount  = keyspace.DefaultShardCount
	memoryBytes = 3 << 30
	sessionID   = 1
)

// totals are sums over all servers.
type totals struct {
	elapsed                         time.Duration
	frameCount, sentBytes, logBytes int
}

type cluster struct {
	t       testing.TB
	servers [serverCount]*server
	leaders [shardCount]*server
	now     time.Duration
	// roundInterval is the virtual time between two flushes of a server, and the latency of a sync. It divides node.TickInterval.
	roundInterval time.Duration
	totals
}

// server implements node.Environment.
type server struct {
	cluster *cluster
	id      uint32
	node    *node.Node

	peerFrames          [serverCount]frameQueue // by sender
	requests, responses frameQueue
	completions         []func()
	appendedSequence    uint64
	syncedSequence      uint64
	peerBatch           wire.PeerBatch
	logBuffer           frameQueue
}

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// frameQueue stands for a socket's buffer.
type frameQueue struct {
	buffer []byte
	ends   []int
}

func (q *frameQueue) pushFrame(message encodable) (byteCount int) {
	start, byteCount := len(q.buffer), message.SizeVT()
	q.buffer = slices.Grow(q.buffer, byteCount)[:start+byteCount]
	if _, err := message.MarshalToSizedBufferVT(q.buffer[start:]); err != nil {
		panic(err)
	}
	q.ends = append(q.ends, len(q.buffer))
	return byteCount
}

// takeFrames yields each frame once. A frame is valid until the next pushFrame.
func (q *frameQueue) takeFrames(yield func([]byte) bool) {
	start := 0
	for _, end := range q.ends {
		yield(q.buffer[start:end:end])
		start = end
	}
	q.discardFrames()
}

func (q *frameQueue) discardFrames() { q.buffer, q.ends = q.buffer[:0], q.ends[:0] }

// startCluster returns once every shard has its preferred leader.
func startCluster(t testing.TB, hasPlacement bool) *cluster {
	c := &cluster{t: t, now: time.Second, roundInterval: time.Millisecond}
	var members []*wire.ServerInfo
	for id := uint32(1); id <= serverCount; id++ {
		members = append(members, &wire.ServerInfo{Id: id, Name: fmt.Sprint("s", id), Address: fmt.Sprintf("s%d:1", id)})
	}
	layout, err := placement.NewLayout(1, members, shardCount, serverCount/2)
	c.requireNoError(err)
	limits := node.DefaultLimits(memoryBytes)
	limits.CheckpointLogBytes, limits.CheckpointInterval = math.MaxInt, time.Hour
	if !hasPlacement {
		limits.MovesPerSecond = 0
	}
	for index := range c.servers {
		store, err := pebblestore.Open(pebblestore.Options{FS: vfs.NewMem(), Directory: "store", MemoryBytes: 256 << 20})
		c.requireNoError(err)
		t.Cleanup(func() { _ = store.Close() })
		s := &server{cluster: c, id: uint32(index + 1)}
		s.node, err = node.New(node.Config{Server: s.id, Incarnation: uint64(s.id), Layout: layout, Store: store, Limits: limits}, s)
		c.requireNoError(err)
		c.requireNoError(s.node.FinishReplay())
		s.node.Start(c.now)
		s.node.Bootstrap()
		s.node.OpenSession(sessionID, frontend.Identity{})
		c.servers[index] = s
	}
	for range 900 * time.Millisecond / c.roundInterval {
		c.runRound()
	}
	for shard, replicas := range layout.Shards {
		c.leaders[shard] = c.servers[replicas.Servers[0]-1]
		if !c.leaders[shard].node.IsLeader(uint32(shard)) {
			t.Fatalf("server %d does not lead shard %d", replicas.Servers[0], shard)
		}
	}
	return c
}

func (c *cluster) requireNoError(err error) {
	if err != nil {
		c.t.Fatal(err)
	}
}

// runRound runs one iteration of each server's event loop.
func (c *cluster) runRound() {
	start := time.Now()
	c.now += c.roundInterval
	for _, s := range c.servers {
		s.node.SetTime(c.now)
		s.handleInputs()
		if c.now%node.TickInterval == 0 {
			s.node.Tick()
		}
		s.node.Flush()
	}
	c.elapsed += time.Since(start)
}

// handleInputs copies, decodes and checks frames as package server does.
func (s *server) handleInputs() {
	for index := range s.peerFrames {
		for payload := range s.peerFrames[index].takeFrames {
			s.peerBatch = wire.PeerBatch{}
			wire.MustDecode(slices.Clone(payload), &s.peerBatch)
			s.node.HandlePeerBatch(uint32(index+1), &s.peerBatch)
		}
	}
	completions := s.completions
	s.completions = nil
	for _, complete := range completions {
		complete()
	}
	if s.syncedSequence < s.appendedSequence {
		s.syncedSequence = s.appendedSequence
		s.node.HandleLogSynced(s.syncedSequence)
	}
	for payload := range s.requests.takeFrames {
		frame, err := wire.DecodeRequestFrame(payload)
		if err != nil {
			s.cluster.t.Fatal(err)
		}
		for _, request := range frame.Requests {
			if failure := wire.CheckRequest(request, shardCount); failure != nil {
				s.cluster.t.Fatal(failure.Message)
			}
		}
		s.node.HandleRequestFrame(sessionID, frame)
	}
}

// sumCounter returns the sum of the servers' counters with the given name.
func (c *cluster) sumCounter(name string) (sum uint64) {
	for _, s := range c.servers {
		sum += s.node.GetStatus().Counters[name]
	}
	return sum
}

func (s *server) SendToServer(target uint32, batch *wire.PeerBatch) {
	s.cluster.frameCount++
	s.cluster.sentBytes += s.cluster.servers[target-1].peerFrames[s.id-1].pushFrame(batch)
}

func (s *server) SendToClient(_ uint32, batch *wire.ResponseBatch) {
	s.cluster.frameCount++
	s.cluster.sentBytes += s.responses.pushFrame(batch)
}

func (s *server) AppendLog(batch *wire.LogBatch) {
	s.appendedSequence = batch.Sequence
	s.cluster.logBytes += s.logBuffer.pushFrame(batch)
	s.logBuffer.discardFrames()
}

func (s *server) RunAsync(work func() error, done func()) {
	s.completions = append(s.completions, func() {
		s.cluster.requireNoError(work())
		done()
	})
}

func (s *server) Stop(cause error)             { s.cluster.t.Fatalf("server %d has stopped: %v", s.id, cause) }
func (*server) GetClientQueueBytes(uint32) int { return 0 }
func (*server) TruncateLog(uint64)             {}
func (*server) SaveLayout(*wire.Layout)        {}
func (*server) ShouldRunInParallel() bool      { return false }
func (*server) WaitForParallelWork()           {}
func (*server) StartParallelWork(int, func(int)) {
	panic("a server without idle cores has started parallel work")
}
