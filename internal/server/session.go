package server

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/auth"
	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// maxPolledFrameBytes is the largest frame of a client that the event loop decodes and checks itself.
const maxPolledFrameBytes = 128 << 10

// session is one client's connection. It decodes and checks requests, and answers those
// that the node must not see.
type session struct {
	server           *Server
	instance         *instance // nil if the server had no cluster when the client connected
	conn             *transport.Conn
	principal        *auth.Principal
	acknowledgements *auth.AcknowledgementFilter // nil for an administrator
	id               uint32                      // 0 until the first request for the node

	// Only the event loop uses these.
	requestCount int  // requests that the node has not answered
	isEvicted    bool // the client did not read its responses, so its queued requests are dropped
}

func (s *session) run(ctx context.Context) error {
	welcome := new(wire.Welcome)
	if s.instance != nil {
		ctx, welcome = s.instance.ctx, s.instance.newWelcome()
		shardCount := welcome.ShardCount
		s.conn.Attach(s.instance.poller, func(payload []byte) bool { return s.handlePayload(ctx, payload, shardCount) })
	}
	welcome.IdempotencyPrefix = s.principal.GetIdempotencyPrefix()
	if !s.principal.Admin {
		s.acknowledgements = new(auth.AcknowledgementFilter)
	}
	defer context.AfterFunc(ctx, s.conn.FlushAndClose)()
	defer s.close()
	if err := s.conn.SendWelcome(welcome); err != nil {
		return err
	}
	for {
		var frame requestFrame
		size, err := s.conn.ReceiveSized(&frame)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s.handleBatch(ctx, &frame.RequestBatch, size, welcome.ShardCount)
	}
}

// handlePayload runs on the event loop. It leaves a frame that is large, undecodable or administrative
// to the session's goroutine.
func (s *session) handlePayload(ctx context.Context, payload []byte, shardCount uint32) (isHandled bool) {
	batch := new(wire.RequestBatch)
	if len(payload) > maxPolledFrameBytes || batch.UnmarshalVTUnsafe(payload) != nil ||
		slices.ContainsFunc(batch.Requests, func(request *wire.Request) bool { return request.Admin != nil }) {
		return false
	}
	s.handleBatch(ctx, batch, len(payload), shardCount)
	return true
}

func (i *instance) newWelcome() *wire.Welcome {
	layout := i.layout.Load()
	welcome := &wire.Welcome{ClusterId: layout.ClusterId, ShardCount: uint32(len(layout.Shards)), Time: i.clusterTime.Load()}
	welcome.Server, welcome.IsUnhealthyHome = layout.FindServerByName(i.server.config.Name).GetId(), i.isUnhealthyHome.Load()
	for _, server := range layout.Servers {
		if !server.Draining && !layout.IsForgotten(server.Id) {
			welcome.Addresses = append(welcome.Addresses, server.Address)
			if server.HttpAddress != "" {
				welcome.HttpAddresses = append(welcome.HttpAddresses, server.HttpAddress)
			}
		}
	}
	return welcome
}

func (s *session) handleBatch(ctx context.Context, batch *wire.RequestBatch, sizeBytes int, shardCount uint32) {
	var responses []*wire.Response
	admitted := batch.Requests[:0]
	for _, request := range batch.Requests {
		if response := s.answerLocally(ctx, request, shardCount); response != nil {
			responses = append(responses, response)
		} else {
			admitted = append(admitted, request)
		}
	}
	batch.Requests = admitted
	s.acknowledgements.FilterRequests(batch)
	isEmpty := len(admitted)+len(batch.Acknowledgements)+len(batch.Releases) == 0 && !batch.Ping
	isQueued := s.instance != nil && !isEmpty && s.queueBatch(batch, sizeBytes)
	if !isQueued && len(admitted) > 0 {
		s.server.metrics.queueRefusals.Add(uint64(len(admitted)))
		failure := wire.NewFailure(wire.Code_CODE_OVERLOADED, "the request queue of server %s is full", s.server.config.Name)
		for _, request := range admitted {
			responses = append(responses, &wire.Response{Id: request.Id, Failure: failure})
		}
	}
	if len(responses) > 0 || !isQueued && batch.Ping {
		reply := &wire.ResponseBatch{Responses: responses}
		if s.instance != nil {
			reply.Time, reply.IsUnhealthyHome = s.instance.clusterTime.Load(), s.instance.isUnhealthyHome.Load()
		}
		_ = s.conn.Send(reply) // an error has closed the connection, which the next read reports
	}
}

// answerLocally returns nil if the request is for the node.
func (s *session) answerLocally(ctx context.Context, request *wire.Request, shardCount uint32) *wire.Response {
	failure := s.checkRequest(request, shardCount)
	if failure == nil && request.Admin == nil {
		return nil
	}
	response := &wire.Response{Id: request.Id, Failure: failure}
	if failure == nil {
		response.Admin, response.Failure = s.server.handleAdminRequest(ctx, request.Admin)
	}
	return response
}

func (s *session) checkRequest(request *wire.Request, shardCount uint32) *wire.Failure {
	switch {
	case request.Admin != nil:
	case s.instance == nil:
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s has no cluster yet; run `qgraph init`", s.server.config.Name)
	case s.instance.isRefusing.Load() && request.Resolve == nil:
		return wire.NewFailure(wire.Code_CODE_RETRY, "server %s is stopping", s.server.config.Name)
	default:
		if failure := wire.CheckRequest(request, shardCount); failure != nil {
			return failure
		}
	}
	return s.principal.CheckRequest(request)
}

// queueBatch reports whether the event loop's queue had room for batch.
func (s *session) queueBatch(batch *wire.RequestBatch, sizeBytes int) bool {
	current := s.instance
	if s.id == 0 {
		s.open()
	}
	weight := sizeBytes + eventOverheadBytes + requestWeight*len(batch.Requests)
	return current.clientEvents.pushUnlessFull(event{session: s, requests: batch}, weight)
}

func (s *session) open() {
	current := s.instance
	for s.id == 0 {
		s.id = current.lastClientID.Add(1)
	}
	var canRead func(string) bool
	if !s.principal.Admin {
		canRead = s.principal.CanRead
	}
	current.clientEvents.push(event{call: func() {
		current.sessions[s.id] = s
		current.node.OpenSession(s.id, canRead)
	}})
}

// close holds on to the session's share of the connection limit until the node has dropped it, which
// bounds the events of opening and closing.
func (s *session) close() {
	s.conn.Close()
	if s.id == 0 {
		return
	}
	current, done := s.instance, make(chan struct{})
	current.clientEvents.push(event{call: func() {
		delete(current.sessions, s.id)
		current.node.CloseSession(s.id)
		close(done)
	}})
	select {
	case <-done:
	case <-current.ctx.Done():
	}
}
