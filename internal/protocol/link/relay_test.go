package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/health"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// network connects replication peers. Its maps are keyed by sender and receiver.
type network struct {
	endpoints []*endpoint // server i+1
	isCut     map[[2]uint32]bool
	delays    map[uint32]time.Duration // by sender
	tickGaps  map[uint32]time.Duration // by server, which neither ticks nor sends in between
	inFlight  []delivery
}

type delivery struct {
	time     time.Duration
	from, to uint32
	batch    *wire.PeerBatch
}

func newNetwork() *network { return newNetworkOfSize(4) }

func newNetworkOfSize(serverCount uint32) *network {
	n := &network{isCut: map[[2]uint32]bool{}, delays: map[uint32]time.Duration{}}
	layout := &wire.Layout{FaultTolerance: 1}
	var peers []uint32
	for id := uint32(1); id <= serverCount; id++ {
		layout.Servers, peers = append(layout.Servers, &wire.ServerInfo{Id: id}), append(peers, id)
	}
	for _, server := range layout.Servers {
		e := &endpoint{}
		e.Table = NewTable(nodestate.NewState(server.Id, uint64(server.Id), layout), e)
		e.SetReplicationPeers(peers)
		n.endpoints = append(n.endpoints, e)
	}
	n.runFor(time.Second)
	return n
}

func (n *network) runFor(duration time.Duration) {
	const step = 2 * time.Millisecond
	for range duration / step {
		for _, e := range n.endpoints {
			if e.process.Now += step; e.process.Now-e.lastTick < n.tickGaps[e.process.Server] {
				continue
			}
			e.SetLoopTimes(health.LoopTimes{Stolen: n.tickGaps[e.process.Server]})
			e.Tick()
			score, peerScores := e.GetHealthScores(0)
			e.health.Update(e.process.Now, score, peerScores)
			from := e.process.Server
			e.Flush(func(to uint32, batch *wire.PeerBatch) {
				if !n.isCut[[2]uint32{from, to}] {
					n.inFlight = append(n.inFlight, delivery{e.process.Now + n.delays[from], from, to, batch.CloneVT()})
				}
			})
		}
		deliveries := n.inFlight
		n.inFlight = nil
		for _, d := range deliveries {
			if receiver := n.endpoints[d.to-1]; d.time > receiver.process.Now {
				n.inFlight = append(n.inFlight, d)
			} else {
				receiver.deliver(d.from, 0, d.batch)
			}
		}
	}
}

func (e *endpoint) deliver(from, relay uint32, batch *wire.PeerBatch) {
	if !e.Receive(from, relay, batch) {
		return
	}
	for _, relayed := range batch.Relayed {
		if relayed.Target == e.process.Server {
			e.deliver(relayed.Source, from, relayed.Batch)
		} else {
			e.Forward(relayed)
		}
	}
}

func TestCutLinkWorksThroughARelayUntilItHeals(t *testing.T) {
	for _, isTwoWay := range []bool{false, true} {
		n := newNetwork()
		a, b := n.endpoints[0], n.endpoints[1]
		n.isCut[[2]uint32{1, 2}], n.isCut[[2]uint32{2, 1}] = true, isTwoWay
		n.runFor(1500 * time.Millisecond)
		resetCount := a.resetCount + b.resetCount
		for range 100 {
			a.HandleReset(2) // the transport keeps failing to connect
			if n.runFor(30 * time.Millisecond); !a.IsAlive(2) || !b.IsAlive(1) || a.resetCount+b.resetCount != resetCount {
				t.Fatalf("two-way cut %t: the link is not stable through a relay", isTwoWay)
			}
		}
		clear(n.isCut)
		if n.runFor(time.Second); a.get(2).relay != 0 || b.get(1).relay != 0 || !a.IsAlive(2) || !b.IsAlive(1) {
			t.Errorf("two-way cut %t: the link has not returned to the direct path", isTwoWay)
		}
	}
}

// findDeadLink returns a server and a peer that it does not consider alive, or zeros.
func (n *network) findDeadLink() (from, to uint32) {
	for _, e := range n.endpoints {
		for _, peer := range n.endpoints {
			if !e.IsAlive(peer.process.Server) {
				return e.process.Server, peer.process.Server
			}
		}
	}
	return 0, 0
}

// Each graph replaces the previous one, so the links start from outdated paths.
func TestEveryLinkWorksInAnyConnectedGraph(t *testing.T) {
	const serverCount = 7
	n, random := newNetworkOfSize(serverCount), rand.New(rand.NewPCG(1, 1))
	for range 20 {
		for pair := range uint32(serverCount * serverCount) {
			n.isCut[[2]uint32{1 + pair/serverCount, 1 + pair%serverCount}] = random.IntN(10) > 0
		}
		order := random.Perm(serverCount)
		for index := 1; index < serverCount; index++ { // a spanning tree
			child, parent := uint32(1+order[index]), uint32(1+order[random.IntN(index)])
			n.isCut[[2]uint32{child, parent}], n.isCut[[2]uint32{parent, child}] = false, false
		}
		n.runFor(2 * time.Second)
		for range 10 {
			if from, to := n.findDeadLink(); from != 0 {
				t.Fatalf("server %d does not reach server %d with cuts %v", from, to, n.isCut)
			}
			n.runFor(50 * time.Millisecond)
		}
	}
}

func TestOnlyRelayIsFoundAmongManyServers(t *testing.T) {
	const serverCount = 60
	n := newNetworkOfSize(serverCount)
	for faulty, neighbor := range map[uint32]uint32{1: 40, 4: 20} {
		for other := uint32(1); other <= serverCount; other++ {
			n.isCut[[2]uint32{faulty, other}], n.isCut[[2]uint32{other, faulty}] = other != neighbor, other != neighbor
		}
	}
	n.runFor(time.Second)
	if from, to := n.findDeadLink(); from != 0 {
		t.Errorf("server %d does not reach server %d after a second", from, to)
	}
}

func countRelayDepth(batch *wire.PeerBatch) (depth int) {
	for _, relayed := range batch.Relayed {
		depth = max(depth, 1+countRelayDepth(relayed.Batch))
	}
	return depth
}

func TestLoopOfRelaysIsBoundedAndEnds(t *testing.T) {
	n := newNetwork()
	n.isCut[[2]uint32{1, 3}], n.isCut[[2]uint32{2, 3}] = true, true
	n.endpoints[0].get(3).relay, n.endpoints[1].get(3).relay = 2, 1
	for range 500 {
		n.runFor(2 * time.Millisecond)
		for _, d := range n.inFlight {
			// Forward's result is wrapped once for the target, and once for the relay.
			if depth := countRelayDepth(d.batch); depth > maxRelayDepth+2 {
				t.Fatalf("a batch has %d levels, expected at most %d", depth, maxRelayDepth+2)
			}
		}
	}
	if from, to := n.findDeadLink(); from != 0 {
		t.Errorf("server %d does not reach server %d after a second", from, to)
	}
}

func TestServerThatOnlySendsNoticesThatItHearsNothing(t *testing.T) {
	n := newNetwork()
	a, b := n.endpoints[0], n.endpoints[1]
	a.SetReplicationPeers(nil)
	b.SetReplicationPeers(nil)
	for sender := uint32(2); sender <= 4; sender++ {
		n.isCut[[2]uint32{sender, 1}] = true
	}
	for range 10 {
		a.Send(2)
		b.SendRequest(1)
		n.runFor(100 * time.Millisecond)
	}
	if b.IsAlive(1) {
		t.Error("server 2 trusts a server that has not received its requests for a second")
	}
}

func TestServerIsIsolatedOnlyWithoutPeers(t *testing.T) {
	n := newNetwork()
	for other := uint32(2); other <= 4; other++ {
		n.isCut[[2]uint32{1, other}] = true
	}
	if n.runFor(500 * time.Millisecond); !n.endpoints[0].IsIsolated() || n.endpoints[1].IsIsolated() {
		t.Error("expected server 1 to be cut off, and server 2 not")
	}
}

func TestServerHasHighLatencyOnlyRelativeToItsPeers(t *testing.T) {
	n := newNetwork()
	n.delays[1] = 100 * time.Millisecond
	if n.runFor(2 * time.Second); !n.endpoints[0].health.IsSlow() || n.endpoints[1].health.IsSlow() {
		t.Error("expected server 1 to be distant, and server 2 not")
	}
	for server := range uint32(4) {
		n.delays[server+1] = 50 * time.Millisecond
	}
	if n.runFor(5 * time.Second); n.endpoints[0].health.IsSlow() {
		t.Error("server 1 is distant, although all links are equally slow")
	}
}
