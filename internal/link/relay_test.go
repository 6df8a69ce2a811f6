package link

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/process"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// network connects four replication peers. Its maps are keyed by sender and receiver.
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

func newNetwork() *network {
	n := &network{isCut: map[[2]uint32]bool{}, delays: map[uint32]time.Duration{}}
	layout := &wire.Layout{FaultTolerance: 1, Servers: []*wire.ServerInfo{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4}}}
	for _, server := range layout.Servers {
		e := &endpoint{}
		e.Table = NewTable(process.NewState(server.Id, uint64(server.Id), layout), e)
		e.SetReplicationPeers([]uint32{1, 2, 3, 4})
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
			e.Tick()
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

func TestOnlyAnIsolatedServerIsCutOff(t *testing.T) {
	n := newNetwork()
	for other := uint32(2); other <= 4; other++ {
		n.isCut[[2]uint32{1, other}] = true
	}
	if n.runFor(500 * time.Millisecond); !n.endpoints[0].IsCutOff() || n.endpoints[1].IsCutOff() {
		t.Error("expected server 1 to be cut off, and server 2 not")
	}
}

func TestServerIsDistantOnlyRelativeToItsPeers(t *testing.T) {
	n := newNetwork()
	n.delays[1] = 100 * time.Millisecond
	if n.runFor(2 * time.Second); !n.endpoints[0].IsDistant() || n.endpoints[1].IsDistant() {
		t.Error("expected server 1 to be distant, and server 2 not")
	}
	for server := range uint32(4) {
		n.delays[server+1] = 50 * time.Millisecond
	}
	if n.runFor(5 * time.Second); n.endpoints[0].IsDistant() {
		t.Error("server 1 is distant, although all links are equally slow")
	}
}
