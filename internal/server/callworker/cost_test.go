//go:build !race

package callworker

import (
	"context"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

// idleServer leads one shard, which has every key and accepts every commit. A blocking request makes it panic.
type idleServer struct {
	txn.Runtime
	sessionServer txn.SessionServer
	content       []byte
	tasks         []func(context.Context)
	pending       []func(*wire.Response)
	keys          []string
	objects       []txn.Object
}

func (s *idleServer) GetSessionServer(context.Context) (*txn.SessionServer, error) {
	return &s.sessionServer, nil
}

func (*idleServer) WithTimeout(ctx context.Context, _ time.Duration) (context.Context, context.CancelFunc) {
	return ctx, func() {}
}

func (*idleServer) PostAcknowledgement(*wire.Acknowledge)           {}
func (*idleServer) GetMonotonicTime() time.Duration                 { return time.Second }
func (*idleServer) GetClusterTime() uint64                          { return 1 }
func (*idleServer) DrawRandom() uint64                              { return 1 }
func (*idleServer) FindVotedVersion(uint32, uint64) uint64          { return 0 }
func (*idleServer) IsBlockedByOutage([]txn.Access) bool             { return false }
func (*idleServer) InspectCall(uint32, wire.AttemptID) (bool, bool) { return true, false }
func (*idleServer) ChargeResponse(int) error                        { return nil }
func (*idleServer) ChargeCopy(int) error                            { return nil }
func (*idleServer) GetCallLoad() scheduler.CallLoad                 { return scheduler.CallLoad{} }
func (*idleServer) Release()                                        {}

func (s *idleServer) ReadConcurrently(_ uint32, key string, _, _ uint64, memory *buffer.Arena, item *wire.Item) bool {
	*item = wire.Item{Key: key, Version: 1, Content: memory.Clone(s.content)}
	return true
}

// Run reads and writes all keys as the sandbox does.
func (s *idleServer) Run(_ context.Context, tx *txn.Tx, _ string, _ []byte) ([]byte, error) {
	txn.SetReadMeter(tx, s)
	err := txn.ReadInto(tx, s.objects, s.keys)
	for index := 0; index < len(s.keys) && err == nil; index++ {
		err = tx.Put(s.keys[index], s.content)
	}
	return nil, err
}

// The race detector makes a sync.Pool drop items.
func TestUncontendedCallStaysWithinItsCosts(t *testing.T) {
	const maxAllocations = 23
	s := &idleServer{
		sessionServer: txn.SessionServer{ShardCount: 1, Cache: txn.NewCache(1 << 20)},
		content:       wire.Encode(&wire.Content{Value: make([]byte, 200)}),
		keys:          []string{"depot", "truck/1", "truck/2", "shipment"}, objects: make([]txn.Object, 4),
	}
	worker := New(Config{
		Runtime: s, Replicas: s, ShardCount: 1,
		AcquireFunction: func(context.Context, *wire.CallRequest) (Function, error) { return s, nil },
		StartTask:       func(task func(context.Context)) { s.tasks = append(s.tasks, task) },
		Submit:          func(_ *wire.Request, done func(*wire.Response)) { s.pending = append(s.pending, done) },
	})
	request, committed := &wire.CallRequest{Name: "reassign", Key: "depot", TimeoutMs: 1000}, new(wire.Response)
	var answer *wire.Response
	reply := func(response *wire.Response) { answer = response }
	allocationCount := testing.AllocsPerRun(1000, func() {
		s.tasks, s.pending, answer = s.tasks[:0], s.pending[:0], nil
		worker.StartCall(request, reply)
		s.tasks[0](t.Context())
		s.pending[0](committed)
		if len(s.tasks) != 1 || len(s.pending) != 1 || !answer.GetCall().GetIsCommitted() {
			t.Fatalf("the call took %d tasks and %d requests, and got %v; expected one of each, and a commit", len(s.tasks), len(s.pending), answer)
		}
	})
	if allocationCount > maxAllocations {
		t.Errorf("the call made %v allocations, expected at most %d", allocationCount, maxAllocations)
	}
}
