package script

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/frontend"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
)

const (
	memoryBytes = 256 << 20
	clientID    = 1
	// An incarnation is its server's ID times incarnationsPerServer, plus the number of its start.
	incarnationsPerServer = 100
)

// cluster runs nodes on one thread. Messages and syncs take no time, and the clock moves only in advanceTime.
type cluster struct {
	t       *testing.T
	layout  *wire.Layout
	servers []*server // by ID - 1
	now     time.Duration
	events  []func()
	output  strings.Builder

	maxListedParticipants int              // 0: the default
	lastStatus            *wire.NodeStatus // of the command "pending"

	network
	attemptTable
	chosenEntries  map[logPosition]string
	absentVersions map[string]uint64 // that the client has read, by key
}

// server implements node.Environment.
type server struct {
	cluster    *cluster
	id         uint32
	node       *node.Node // nil after a crash
	startCount uint64
	isIsolated bool

	store        *pebblestore.Store
	batches      [][]byte // the write-ahead log
	syncedCount  int
	log          map[logPosition]loggedEntry
	requestNames []string // by request ID - 1
}

func (c *cluster) printf(format string, arguments ...any) {
	fmt.Fprintf(&c.output, format+"\n", arguments...)
}

func (c *cluster) requireNoError(err error) {
	if err != nil {
		c.t.Helper()
		c.t.Fatalf("%v, after the output\n%s", err, &c.output)
	}
}

// createCluster returns once every shard has a leader and no traffic.
func (c *cluster) createCluster(serverCount int, replicaSets [][]uint32) {
	c.layout = &wire.Layout{ClusterId: 1, Version: 1, ClusterVersion: wire.BinaryVersion, FaultTolerance: uint32(len(replicaSets[0]) / 2)}
	for _, servers := range replicaSets {
		c.layout.Shards = append(c.layout.Shards, &wire.ReplicaSet{Servers: servers})
	}
	for id := uint32(1); id <= uint32(serverCount); id++ {
		c.layout.Servers = append(c.layout.Servers, &wire.ServerInfo{Id: id, Name: fmt.Sprint("s", id), Address: fmt.Sprintf("s%d:1", id)})
		c.servers = append(c.servers, &server{cluster: c, id: id})
	}
	for _, s := range c.servers {
		s.replaceDisk()
		s.startNode()
		s.node.Bootstrap()
	}
	c.advanceTime(900 * time.Millisecond) // after a second, the servers would tick less often
}

func (s *server) replaceDisk() {
	store, err := pebblestore.Open(pebblestore.Options{FS: vfs.NewMem(), Directory: "store", MemoryBytes: memoryBytes})
	s.cluster.requireNoError(err)
	s.cluster.t.Cleanup(func() { _ = store.Close() })
	s.store, s.batches, s.syncedCount = store, nil, 0
}

// startNode recovers the synced part of the write-ahead log.
func (s *server) startNode() {
	c := s.cluster
	s.startCount++
	limits := node.DefaultLimits(memoryBytes)
	limits.MovesPerSecond, limits.LowWatermarkLag = 0, time.Minute
	limits.MaxListedParticipants = cmp.Or(c.maxListedParticipants, limits.MaxListedParticipants)
	config := node.Config{Server: s.id, Incarnation: uint64(s.id)*incarnationsPerServer + s.startCount, Layout: c.layout, Store: s.store, Limits: limits}
	started, err := node.New(config, s)
	c.requireNoError(err)
	s.batches, s.log = s.batches[:s.syncedCount], map[logPosition]loggedEntry{}
	for _, encoded := range s.batches {
		batch := new(wire.LogBatch)
		wire.MustDecode(encoded, batch)
		if s.recordEntries(batch); batch.Sequence > started.GetLogSequence() {
			c.requireNoError(started.Replay(batch))
		}
	}
	c.requireNoError(started.FinishReplay())
	s.node = started
	started.Start(c.now)
	started.OpenSession(clientID, frontend.Identity{})
}

func (s *server) crashNode() {
	s.node = nil
	s.cluster.held = slices.DeleteFunc(s.cluster.held, func(m *message) bool { return m.from == s.id || m.to == s.id })
	for _, peer := range s.cluster.servers {
		peer.queueInput(func() { peer.node.HandleLinkReset(s.id) })
	}
}

// queueInput drops input if the current process has ended by its turn.
func (s *server) queueInput(input func()) {
	current := s.node
	s.cluster.events = append(s.cluster.events, func() {
		if current != nil && current == s.node {
			current.SetTime(s.cluster.now)
			input()
			for current.Flush() {
			}
		}
	})
}

func (c *cluster) runEvents() {
	for len(c.events) > 0 {
		event := c.events[0]
		c.events = c.events[1:]
		event()
	}
}

func (c *cluster) advanceTime(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.checkInvariants() {
		c.now += node.TickInterval
		for _, s := range c.servers {
			s.queueInput(func() { s.node.Tick() })
		}
		c.runEvents()
	}
}

func (s *server) SendToServer(target uint32, batch *wire.PeerBatch) {
	s.cluster.sendBatch(s, s.cluster.servers[target-1], batch)
}

func (*server) GetClientQueueBytes(uint32) int { return 0 }

func (s *server) SendToClient(_ uint32, batch *wire.ResponseBatch) {
	for _, response := range batch.Responses {
		for _, item := range response.Items {
			s.cluster.absentVersions[strings.Clone(item.Key)] = item.Version
		}
		s.cluster.printf("s%d->client %s: %s", s.id, s.requestNames[response.Id-1], formatResponse(response))
	}
}

func (s *server) AppendLog(batch *wire.LogBatch) {
	s.batches = append(s.batches, wire.Encode(batch))
	s.recordEntries(batch)
	count, sequence := len(s.batches), batch.Sequence
	s.cluster.sendMessage(&message{kind: "sync", from: s.id, to: s.id, deliver: func() {
		s.queueInput(func() {
			s.syncedCount = count
			s.node.HandleLogSynced(sequence)
		})
	}})
}

func (s *server) RunAsync(work func() error, done func()) {
	s.queueInput(func() {
		s.cluster.requireNoError(work())
		done()
	})
}

func (s *server) Stop(cause error) {
	s.cluster.requireNoError(fmt.Errorf("s%d has stopped: %w", s.id, cause))
}
func (*server) TruncateLog(uint64)        {}
func (*server) SaveLayout(*wire.Layout)   {}
func (*server) ShouldRunInParallel() bool { return false }
func (*server) StartParallelWork(int, func(int)) {
	panic("a server without idle cores has started parallel work")
}
func (*server) WaitForParallelWork() {}
