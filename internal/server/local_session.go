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

// localSession is a txn.Runtime that reaches the node through a queue, without a connection.
// It has all rights. Its users bound the number of its requests.
type localSession struct {
	instance      *instance
	id            uint32
	sessionServer txn.SessionServer

	posted *queue[localMessage]

	// Only the event loop uses these.
	taken   []localMessage
	lastID  uint64
	pending map[uint64]func(*wire.Response)
}

// localMessage is a request with the handler of its response, an acknowledgement or a release.
type localMessage struct {
	request         *wire.Request
	done            func(*wire.Response)
	acknowledgement *wire.Acknowledge
	release         *wire.Release
}

// openLocalSession returns a session that calls wake when the event loop should call sendPosted.
func openLocalSession(i *instance, cacheBytes int, wake func()) *localSession {
	layout := i.layout.Load()
	s := &localSession{
		instance: i, id: i.lastClientID.Add(1), pending: map[uint64]func(*wire.Response){},
		posted:        newQueue[localMessage](0, wake),
		sessionServer: txn.SessionServer{ClusterID: layout.ClusterId, ShardCount: uint32(len(layout.Shards)), Cache: txn.NewCache(cacheBytes)},
	}
	i.node.OpenSession(s.id, frontend.Identity{Principal: frontend.WorkerPrincipal, Address: i.server.config.Name})
	return s
}

// handleResponses runs on the event loop.
func (s *localSession) handleResponses(batch *wire.ResponseBatch) {
	s.sessionServer.Cache.Invalidate(batch)
	for _, response := range batch.Responses {
		if done := s.pending[response.Id]; done != nil {
			delete(s.pending, response.Id)
			done(response)
		}
	}
}

// submitRequest implements callworker.Config.Submit.
func (s *localSession) submitRequest(request *wire.Request, done func(*wire.Response)) {
	s.posted.push(localMessage{request: request, done: done})
}

// sendPosted runs on the event loop, and gives the node all queued messages as one batch.
func (s *localSession) sendPosted() {
	if s.taken = s.posted.take(s.taken); len(s.taken) == 0 {
		return
	}
	batch := new(wire.RequestBatch)
	for _, message := range s.taken {
		switch {
		case message.request != nil:
			s.lastID++
			message.request.Id, s.pending[s.lastID] = s.lastID, message.done
			batch.Requests = append(batch.Requests, message.request)
		case message.acknowledgement != nil:
			batch.Acknowledgements = append(batch.Acknowledgements, message.acknowledgement)
		default:
			batch.Releases = append(batch.Releases, message.release)
		}
	}
	s.instance.node.HandleRequests(s.id, batch)
}

// Call implements txn.Runtime. It copies both messages, because the engine and the node reuse their memory.
func (s *localSession) Call(
	ctx context.Context, request *wire.Request, options txn.CallOptions,
) (response *wire.Response, sent bool, err error) {
	if err := ctx.Err(); err != nil {
		return nil, false, err
	}
	if !options.IsTransferred {
		if failure := wire.CheckWorkerRequest(request, s.sessionServer.ShardCount); failure != nil {
			return &wire.Response{Failure: failure}, true, nil
		}
		request = wire.Copy(request)
	}
	// isClaimed is set by the event loop when it answers, or else by the caller when it stops waiting.
	var isClaimed atomic.Bool
	responses := make(chan []byte, 1)
	isWait := request.GetValidate().GetWait() != 0
	s.submitRequest(request, func(response *wire.Response) {
		// One write wakes any number of calls, and they hold no admission slot.
		if isWait && response.Failure.SizeVT() > smallReadBytes {
			response = &wire.Response{Failure: dropCopies(response.Failure)}
		}
		if !isClaimed.Swap(true) {
			s.instance.handoffs.recordRequest()
			responses <- wire.Encode(response)
		}
	})
	var encoded []byte
	select {
	case encoded = <-responses:
	case <-ctx.Done():
		if !isClaimed.Swap(true) {
			return nil, true, ctx.Err()
		}
		encoded = <-responses
	}
	s.instance.handoffs.recordStart()
	response, err = options.Buffer.Decode(encoded)
	return response, true, err
}

// PostAcknowledgement implements txn.Runtime.
func (s *localSession) PostAcknowledgement(acknowledgement *wire.Acknowledge) {
	s.posted.push(localMessage{acknowledgement: acknowledgement.CloneVT()})
}

// PostRelease implements txn.Runtime.
func (s *localSession) PostRelease(release *wire.Release) {
	s.posted.push(localMessage{release: wire.Copy(release)})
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
	return withLazyTimeout(ctx, timeout)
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
