package transport

import (
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// meshEvent is a received batch, or a reset if batch is nil.
type meshEvent struct {
	server uint32
	batch  *wire.PeerBatch
}

type testServer struct {
	mesh     atomic.Pointer[Mesh]
	listener net.Listener
	address  string
	events   chan meshEvent
	counters Counters
	stop     func()

	progressCount atomic.Int64
}

func startTestServer(t *testing.T, id uint32, options Options) *testServer {
	server := &testServer{events: make(chan meshEvent, 100_000)}
	var stopListener func()
	server.listener, stopListener = startListener(t, Options{}, func(conn *Conn, hello *wire.Hello) {
		if mesh := server.mesh.Load(); mesh != nil {
			mesh.AcceptPeer(conn, hello.Peer)
		} else {
			conn.Close()
		}
	})
	server.address = server.listener.Addr().String()
	options.Counters = &server.counters
	// A server's event loop takes resets and first batches between two calls of Deliver, never during one.
	var deliveryMutex sync.Mutex
	addQueuedEvent := func(event meshEvent) {
		deliveryMutex.Lock()
		defer deliveryMutex.Unlock()
		server.events <- event
	}
	server.mesh.Store(NewMesh(MeshConfig{
		Server: id, Address: server.address, Layout: newLayout(), Options: options,
		HandleBatch:       func(from uint32, batch *wire.PeerBatch) { addQueuedEvent(meshEvent{from, batch}) },
		Poller:            startLockedPoller(t, &deliveryMutex),
		HandlePolledBatch: func(from uint32, batch *wire.PeerBatch) { server.events <- meshEvent{from, batch.CloneVT()} },
		HandleReset:       func(id uint32) { addQueuedEvent(meshEvent{server: id}) },

		HandlePolledProgress: func(uint32) { server.progressCount.Add(1) },
	}))
	server.stop = func() {
		stopListener()
		server.mesh.Load().Close()
	}
	t.Cleanup(server.stop)
	return server
}

func newLayout(addresses ...string) *wire.Layout {
	layout := &wire.Layout{ClusterId: 7, ClusterVersion: wire.Version2}
	for index, address := range addresses {
		layout.Servers = append(layout.Servers, &wire.ServerInfo{Id: uint32(index + 1), Address: address})
	}
	return layout
}

// startPair returns servers 1 and 2. options apply to the first.
func startPair(t *testing.T, options Options) (first, second *testServer) {
	first, second = startTestServer(t, 1, options), startTestServer(t, 2, Options{})
	first.mesh.Load().SetLayout(newLayout(first.address, second.address))
	second.mesh.Load().SetLayout(newLayout(first.address, second.address))
	return first, second
}

func (s *testServer) send(to uint32, sequence uint64) {
	s.mesh.Load().Send(to, &wire.PeerBatch{Sequence: sequence})
}

func (s *testServer) takeEvent(t *testing.T) meshEvent {
	t.Helper()
	select {
	case event := <-s.events:
		return event
	case <-time.After(testTimeout):
		t.Fatal("no batch or reset arrived")
		return meshEvent{}
	}
}

// expectEvent expects the batch with this sequence, or a reset for sequence 0.
func (s *testServer) expectEvent(t *testing.T, server uint32, sequence uint64) {
	t.Helper()
	if event := s.takeEvent(t); event.server != server || event.batch.GetSequence() != sequence {
		t.Fatalf("got sequence %d from server %d, expected %d from %d (0 is a reset)", event.batch.GetSequence(), event.server, sequence, server)
	}
}

func TestSimultaneousDialsLoseNothing(t *testing.T) {
	for iteration := range 200 {
		first, second := startPair(t, Options{})
		var waitGroup sync.WaitGroup
		for index, server := range []*testServer{first, second} {
			waitGroup.Go(func() {
				for start := time.Now(); index == iteration%2 && time.Since(start) < time.Duration(iteration)*time.Microsecond; {
					continue // varies which dial leads, and by how much
				}
				for sequence := range uint64(20) {
					server.send(uint32(2-index), sequence+1)
				}
			})
		}
		waitGroup.Wait()
		for sequence := range uint64(20) {
			first.expectEvent(t, 2, sequence+1)
			second.expectEvent(t, 1, sequence+1)
		}
		first.send(2, 21)
		second.expectEvent(t, 1, 21)
		if resets := first.counters.Resets.Load() + second.counters.Resets.Load(); resets > 0 {
			t.Fatalf("iteration %d: %d resets", iteration, resets)
		}
		first.stop()
		second.stop()
	}
}

func TestStoppedPeerIsReportedAndNothingIsResent(t *testing.T) {
	first, second := startPair(t, Options{})
	first.send(2, 1)
	second.expectEvent(t, 1, 1)
	second.stop()
	first.expectEvent(t, 2, 0) // without any Send
	first.send(2, 2)
	first.expectEvent(t, 2, 0) // the dial is refused

	second = startTestServer(t, 2, Options{})
	first.mesh.Load().SetLayout(newLayout(first.address, second.address))
	first.send(2, 3)
	second.expectEvent(t, 1, 3)
}

func TestPeerOutsideTheLayoutIsDialledAtItsHelloAddress(t *testing.T) {
	first, second := startPair(t, Options{})
	first.mesh.Load().SetLayout(newLayout(first.address))
	first.send(2, 1)
	first.expectEvent(t, 2, 0)
	second.send(1, 1)
	first.expectEvent(t, 2, 1)
	breakConnection(first, 2)
	first.expectEvent(t, 2, 0)
	second.expectEvent(t, 1, 0)
	first.send(2, 2)
	second.expectEvent(t, 1, 2)
}

func breakConnection(server *testServer, to uint32) {
	peer := server.mesh.Load().getPeer(to)
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if peer.conn != nil {
		peer.conn.Close()
	}
}

func TestEveryGapFollowsAResetAndNothingRepeats(t *testing.T) {
	const lastSequence = 20_000
	first, second := startPair(t, Options{})
	servers := []*testServer{first, second}
	for sequence := uint64(1); sequence < lastSequence; sequence++ {
		first.send(2, sequence)
		second.send(1, sequence)
		if sequence%100 == 0 {
			time.Sleep(time.Millisecond)
		}
		if index := sequence / 700 % 2; sequence%700 == 0 {
			breakConnection(servers[index], uint32(2-index))
		}
	}
	for index, server := range servers {
		sender := servers[1-index]
		var previous uint64
		for deadline, isAfterReset := time.Now().Add(testTimeout), false; previous < lastSequence; {
			select {
			case event := <-server.events:
				if sequence := event.batch.GetSequence(); event.batch != nil {
					if sequence <= previous || sequence > previous+1 && !isAfterReset {
						t.Fatalf("server %d got sequence %d after %d", index+1, sequence, previous)
					}
					previous = sequence
				}
				isAfterReset = event.batch == nil
			case <-time.After(300 * time.Millisecond):
				if time.Now().After(deadline) {
					t.Fatalf("server %d did not recover", index+1)
				}
				sender.send(uint32(index+1), lastSequence)
			}
		}
	}
}

func TestNewConnectionReplacesAHalfOpenOne(t *testing.T) {
	first, second := startPair(t, Options{})
	second.send(1, 1)
	first.expectEvent(t, 2, 1)
	restarted := startTestServer(t, 2, Options{}) // the old connection stays open, as after a power cut
	restarted.mesh.Load().SetLayout(newLayout(first.address))
	restarted.send(1, 5)
	first.expectEvent(t, 2, 0)
	first.expectEvent(t, 2, 5)
}

func TestHandshakeChecksClusterAndTarget(t *testing.T) {
	server := startTestServer(t, 1, Options{})
	for expected, hello := range map[string]*wire.PeerHello{
		"belongs to cluster": {ClusterId: 8, Server: 2, TargetServer: 1},
		"not server 3":       {ClusterId: 7, Server: 2, TargetServer: 3},
		"is not valid":       {ClusterId: 7, Server: 1, TargetServer: 1},
	} {
		_, _, err := dialWithHello(t.Context(), server.address, &wire.Hello{ProtocolVersion: wire.ProtocolVersion, Peer: hello})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected an error with %q", err, expected)
		}
	}
}

func TestOldBinaryIsDisconnectedWhenTheClusterVersionRises(t *testing.T) {
	server := startTestServer(t, 1, Options{})
	oldPeer := &wire.PeerHello{ClusterId: 7, Server: 2, TargetServer: 1, BinaryVersion: wire.Version2}
	hello := &wire.Hello{ProtocolVersion: wire.ProtocolVersion, Peer: oldPeer}
	conn, _, err := dialWithHello(t.Context(), server.address, hello)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	server.mesh.Load().SetLayout(&wire.Layout{ClusterId: 7, ClusterVersion: wire.Version3})
	server.send(2, 1)
	if conn.Receive(new(wire.PeerBatch)) == nil {
		t.Error("the old binary received a batch")
	}
	_, _, err = dialWithHello(t.Context(), server.address, hello)
	if err == nil || !strings.Contains(err.Error(), "upgrade that server") {
		t.Errorf("its next dial returned %v, expected a refusal", err)
	}
}

func TestOverflowIsReported(t *testing.T) {
	first, _ := startPair(t, Options{MaxQueueBytes: 10_000, Injector: newTestInjector(t, Conditions{Latency: time.Minute})})
	for sequence := range uint64(1000) {
		first.send(2, sequence+1)
	}
	first.expectEvent(t, 2, 0)
}

func TestLargestBatchIsFollowedBySmallOnes(t *testing.T) {
	first, second := startPair(t, Options{})
	first.mesh.Load().Send(2, &wire.PeerBatch{Sequence: 1, CheckpointChunks: []*wire.CheckpointChunk{{Metadata: make([]byte, 66<<20)}}})
	first.send(2, 2)
	second.expectEvent(t, 1, 1)
	second.expectEvent(t, 1, 2)
}

func TestDropsAreSilentAndOneWay(t *testing.T) {
	injector := newTestInjector(t, Conditions{})
	first, second := startPair(t, Options{Injector: injector})
	requireNoError(t, injector.SetFaults(Faults{DropTo: []uint32{2}}))
	first.send(2, 1)
	second.send(1, 1)
	first.expectEvent(t, 2, 1)

	requireNoError(t, injector.SetFaults(Faults{DropFrom: []uint32{2}}))
	second.send(1, 2)
	first.send(2, 2)
	second.expectEvent(t, 1, 2)
	select {
	case event := <-first.events:
		t.Fatalf("got %v during the cut", event)
	case <-time.After(200 * time.Millisecond):
	}
	if first.counters.Resets.Load() > 0 {
		t.Error("the cut caused a reset")
	}
}
