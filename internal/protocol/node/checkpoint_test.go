package node

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/paxos"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
)

// testServer is server 1 of three, which hold one shard. It drops what its node sends.
type testServer struct {
	t           *testing.T
	node        *Node
	store       *pebblestore.Store
	log         []*wire.LogBatch
	completions []func()
	now         time.Duration

	expectsCheckpoint bool
	isLogTruncated    bool
	defersWork        bool // RunAsync adds its work to deferredWork, instead of running it
	deferredWork      []func()
}

func (s *testServer) SendToServer(uint32, *wire.PeerBatch)     {}
func (s *testServer) GetClientQueueBytes(uint32) int           { return 0 }
func (s *testServer) SendToClient(uint32, *wire.ResponseBatch) {}
func (s *testServer) SaveLayout(*wire.Layout)                  {}
func (s *testServer) AppendLog(batch *wire.LogBatch)           { s.log = append(s.log, batch.CloneVT()) }
func (s *testServer) Stop(cause error)                         { s.t.Fatal(cause) }

func (s *testServer) TruncateLog(uint64) {
	if s.isLogTruncated = true; !s.expectsCheckpoint {
		s.t.Fatal("a full checkpoint was written")
	}
}

func (s *testServer) RunAsync(work func() error, done func()) {
	if s.defersWork {
		s.deferredWork = append(s.deferredWork, func() { s.RunAsync(work, done) })
		return
	}
	s.requireSuccess(work())
	s.completions = append(s.completions, done)
}

func (s *testServer) StartParallelWork(int, func(int)) { s.t.Fatal("a node with one executor forked") }
func (s *testServer) ShouldRunInParallel() bool        { return false }
func (s *testServer) WaitForParallelWork()             {}

func (s *testServer) requireSuccess(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func newTestServer(t *testing.T) *testServer {
	s := &testServer{t: t}
	var err error
	s.store, err = pebblestore.Open(pebblestore.Options{FS: vfs.NewMem(), Directory: "/store", MemoryBytes: 64 << 20})
	s.requireSuccess(err)
	t.Cleanup(func() { s.requireSuccess(s.store.Close()) })
	s.requireSuccess(s.restart())
	return s
}

// restart recovers a new node from the store and the log.
func (s *testServer) restart() (err error) {
	layout := &wire.Layout{
		ClusterId: 1, Version: 1, FaultTolerance: 1,
		Servers: []*wire.ServerInfo{{Id: 1}, {Id: 2}, {Id: 3}}, Shards: []*wire.ReplicaSet{{Servers: []uint32{2, 3, 1}}},
	}
	s.node, err = New(Config{Server: 1, Incarnation: 1 + uint64(s.now), Layout: layout, Store: s.store, Limits: DefaultLimits(64 << 20)}, s)
	s.requireSuccess(err)
	for _, batch := range s.log {
		s.requireSuccess(s.node.Replay(batch))
	}
	s.node.Start(s.now)
	return s.node.FinishReplay()
}

// completeWrites flushes the node until its log is synced and it has no asynchronous work left.
func (s *testServer) completeWrites() {
	for isBusy := true; isBusy; {
		s.now += installInterval
		s.node.SetTime(s.now)
		s.node.Flush()
		s.node.HandleLogSynced(uint64(len(s.log)))
		completions := s.completions
		s.completions, isBusy = nil, len(completions) > 0
		for _, done := range completions {
			done()
		}
	}
}

// acceptEntries passes count empty entries from the leader of ballot.
func (s *testServer) acceptEntries(leader uint32, ballot paxos.Ballot, previousIndex uint64, previousBallot paxos.Ballot, count int) {
	accept := &wire.Accept{Round: ballot.Round, Incarnation: ballot.Incarnation, PreviousIndex: previousIndex, PreviousBallot: previousBallot.Encode()}
	for range count {
		accept.Entries = append(accept.Entries, []byte{0})
	}
	s.node.paxos.OpenReplica(0)
	s.requireSuccess(s.node.paxos.Executors[0].HandleAccept(leader, wire.Encode(accept)))
	s.completeWrites()
}

func (s *testServer) expectLastIndex(expected uint64) {
	s.t.Helper()
	if actual := s.node.paxos.FindReplica(0).GetLastIndex(); actual != expected {
		s.t.Fatalf("the log ends at index %d, expected %d", actual, expected)
	}
}

var (
	bootstrapBallot = paxos.Ballot{Round: 1}
	deposedBallot   = paxos.Ballot{Round: 2, Incarnation: 2}
	currentBallot   = paxos.Ballot{Round: 3, Incarnation: 3}
)

// newServerWithInstall returns a server that has accepted indexes 2 to 9 from a deposed leader, and has
// then installed the current leader's checkpoint at index 4.
func newServerWithInstall(t *testing.T) *testServer {
	s := newTestServer(t)
	s.node.Bootstrap()
	s.acceptEntries(2, deposedBallot, 1, bootstrapBallot, 8)
	s.expectLastIndex(9)
	state := s.node.paxos.FindReplica(0).CaptureChosenState()
	state.AppliedIndex, state.AppliedBallot = 4, currentBallot.Encode()
	s.node.handleChunk(3, &wire.CheckpointChunk{Ballot: currentBallot.Encode(), Transfer: 7, Metadata: wire.Encode(&wire.ReplicaCheckpoint{Acceptor: state})})
	s.completeWrites()
	s.expectLastIndex(4)
	return s
}

// With the deposed leader's entries at its end, the log would compare as worse than one that lacks the
// chosen entries 2 to 4, and the replica would promise to such a candidate (S1).
func TestReplaySkipsAcceptsBeforeAnInstall(t *testing.T) {
	s := newServerWithInstall(t)
	s.requireSuccess(s.restart())
	s.expectLastIndex(4)
}

func TestReplayRepeatsAcceptsAfterAnInstall(t *testing.T) {
	s := newServerWithInstall(t)
	s.acceptEntries(3, currentBallot, 4, currentBallot, 2)
	s.requireSuccess(s.restart())
	s.expectLastIndex(6)
}

func TestLogThatEndsBeforeAnInstallIsCorruption(t *testing.T) {
	s := newServerWithInstall(t)
	s.log = s.log[:len(s.log)-1]
	if err := s.restart(); !errors.Is(err, storage.ErrCorrupt) {
		t.Fatalf("the restart returned %v, expected %v", err, storage.ErrCorrupt)
	}
}

// Replay cannot repeat a change that a checkpoint covers, so a crash between the two writes would lose it (H7).
func TestCheckpointWaitsForTheChangeLog(t *testing.T) {
	for name, isEarlierSegmentInProgress := range map[string]bool{"idle change log": false, "earlier segment in progress": true} {
		t.Run(name, func(t *testing.T) {
			s := newTestServer(t)
			s.node.Bootstrap()
			s.completeWrites()
			s.defersWork = true
			if isEarlierSegmentInProgress {
				s.node.changes.GetShard(0).Append(&wire.LoggedChange{CommitTime: 1})
				s.node.changes.RequestFlush()
			}
			s.node.changes.GetShard(0).Append(&wire.LoggedChange{CommitTime: 2})
			s.node.RequestCheckpoint(func() {})
			s.completeWrites()
			if isEarlierSegmentInProgress {
				s.completeDeferredWrite()
			}
			s.completeDeferredWrite()

			s.expectsCheckpoint = true
			s.completeDeferredWrite()
			if !s.isLogTruncated {
				t.Fatal("the write-ahead log was not truncated after the change log's flush and the checkpoint")
			}
			s.log, s.defersWork = nil, false
			s.requireSuccess(s.restart())
			if shard := s.node.changes.GetShard(0); !shard.HasApplied(&wire.ChangePosition{Count: 1}) || !shard.HasChangesAfter(0) {
				t.Error("after a restart without the write-ahead log, the change log lacks changes that the checkpoint covers")
			}
		})
	}
}

// completeDeferredWrite runs the one write in deferredWork, and defers those that it starts.
func (s *testServer) completeDeferredWrite() {
	s.t.Helper()
	if len(s.deferredWork) != 1 {
		s.t.Fatalf("%d writes are in progress, expected 1", len(s.deferredWork))
	}
	write := s.deferredWork[0]
	s.deferredWork, s.defersWork = nil, false
	write()
	s.defersWork = true
	s.completeWrites()
}
