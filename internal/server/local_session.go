package server

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/frontend"
)

// localSession is a txn.Runtime that reaches the node through the event loop's queue, without a connection.
// It has all rights. Its users bound the number of its requests.
type localSession struct {
	instance      *instance
	id            uint32
	sessionServer txn.SessionServer
	lastID        atomic.Uint64

	// Only the event loop uses pending.
	pending map[uint64]*localRequest
}

type localRequest struct {
	response chan []byte // encoded
	// isClaimed is set by the event loop when it answers, or else by the caller when it stops waiting.
	isClaimed atomic.Bool
}

func openLocalSession(i *instance, cacheBytes int) *localSession {
	layout := i.layout.Load()
	s := &localSession{
		instance: i, id: i.lastClientID.Add(1), pending: map[uint64]*localRequest{},
		sessionServer: txn.SessionServer{ClusterID: layout.ClusterId, ShardCount: uint32(len(layout.Shards)), Cache: txn.NewCache(cacheBytes)},
	}
	i.node.OpenSession(s.id, frontend.Identity{Principal: frontend.WorkerPrincipal, Address: i.server.config.Name})
	return s
}

// handleResponses runs on the event loop.
func (s *localSession) handleResponses(batch *wire.ResponseBatch) {
	s.sessionServer.Cache.Invalidate(batch)
	for _, response := range batch.Responses {
		if waiting := s.pending[response.Id]; waiting != nil && !waiting.isClaimed.Swap(true) {
			s.instance.handoffs.recordRequest()
			waiting.response <- wire.Encode(response)
		}
		delete(s.pending, response.Id)
	}
}

// Call implements txn.Runtime. It copies both messages, because the engine and the node reuse their memory.
func (s *localSession) Call(
	ctx context.Context, request *wire.Request, options txn.CallOptions,
) (response *wire.Response, sent bool, err error) {
	if err := ctx.Err(); err != nil {
		return nil, false, err
	}
	request.Id = s.lastID.Add(1)
	copied, waiting := request, &localRequest{response: make(chan []byte, 1)}
	if !options.IsTransferred {
		if failure := wire.CheckWorkerRequest(request, s.sessionServer.ShardCount); failure != nil {
			return &wire.Response{Failure: failure}, true, nil
		}
		copied = new(wire.Request)
		wire.MustDecode(wire.Encode(request), copied)
	}
	s.instance.peerEvents.push(event{call: func() {
		s.pending[copied.Id] = waiting
		s.instance.node.HandleRequests(s.id, &wire.RequestBatch{Requests: []*wire.Request{copied}})
	}})
	var encoded []byte
	select {
	case encoded = <-waiting.response:
	case <-ctx.Done():
		if !waiting.isClaimed.Swap(true) {
			return nil, true, ctx.Err()
		}
		encoded = <-waiting.response
	}
	s.instance.handoffs.recordStart()
	response, err = options.Buffer.Decode(encoded)
	return response, true, err
}

func (s *localSession) postBatch(batch *wire.RequestBatch) {
	s.instance.peerEvents.push(event{call: func() { s.instance.node.HandleRequests(s.id, batch) }})
}

// PostAcknowledgement implements txn.Runtime.
func (s *localSession) PostAcknowledgement(acknowledgement *wire.Acknowledge) {
	s.postBatch(&wire.RequestBatch{Acknowledgements: []*wire.Acknowledge{acknowledgement.CloneVT()}})
}

// PostRelease implements txn.Runtime.
func (s *localSession) PostRelease(release *wire.Release) {
	copied := new(wire.Release)
	wire.MustDecode(wire.Encode(release), copied)
	s.postBatch(&wire.RequestBatch{Releases: []*wire.Release{copied}})
}

// GetSessionServer implements txn.Runtime.
func (s *localSession) GetSessionServer(context.Context) (*txn.SessionServer, error) {
	return &s.sessionServer, nil
}

// FindDetour implements txn.Runtime.
func (*localSession) FindDetour(context.Context, []*wire.Endpoint, time.Duration) string { return "" }

// ChangeSessionServer implements txn.Runtime.
func (*localSession) ChangeSessionServer(context.Context, time.Duration) bool { return false }

// Sleep implements txn.Runtime.
func (*localSession) Sleep(ctx context.Context, duration time.Duration, wake <-chan struct{}) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wake:
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

// WithTimeout implements txn.Runtime.
func (*localSession) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

// GetRemainingTime implements txn.Runtime.
func (*localSession) GetRemainingTime(ctx context.Context) (remaining time.Duration, hasDeadline bool) {
	deadline, hasDeadline := ctx.Deadline()
	return time.Until(deadline), hasDeadline
}

// GetMonotonicTime implements txn.Runtime.
func (s *localSession) GetMonotonicTime() time.Duration { return s.instance.getMonotonicTime() }

// GetClusterTime implements txn.Runtime.
func (s *localSession) GetClusterTime() uint64 { return max(s.instance.clusterTime.Load(), 1) }

// DrawRandom implements txn.Runtime.
func (*localSession) DrawRandom() uint64 { return rand.Uint64() }
