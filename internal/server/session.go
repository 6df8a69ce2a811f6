package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/protocol/frontend"
	"github.com/dalmoor-freight/qgraph/internal/server/audit"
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
	isMaintenance    bool                        // see wire.Hello
	wasBlocked       bool                        // at its Welcome, which has told the client
	isCloseDue       atomic.Bool                 // see refuseBlockedRequest
	id               uint32                      // 0 until the first request for the node
	actor            audit.Actor
	auditedSnapshot  uint64        // one more than the ID of the last snapshot that was logged
	rightsEpoch      atomic.Uint64 // the last of Server.rightsFreshness in which principal was valid
	// credential is principal, with the expiry and the groups of its latest token.
	credential atomic.Pointer[auth.Principal]

	stopWatchingCredential func() // only the session's goroutine uses it

	confirmedAt time.Time // see confirmProgress

	// Only the event loop uses these.
	unansweredReads   map[uint64]bool // by request ID
	readCreditBytes   int             // see maxSharedQueueBytes; negative after a large read
	deferredReadCount int             // see deferLargeReads
	output            outputProgress
	requestCount      int  // requests that the node has not answered
	isEvicted         bool // the server has closed the connection, so the queued requests are dropped
}

func (s *session) run(ctx context.Context) error {
	welcome := new(wire.Welcome)
	s.wasBlocked = s.isBlocked()
	if s.instance != nil {
		ctx, welcome = s.instance.ctx, s.instance.newWelcome()
		shardCount := welcome.ShardCount
		s.conn.Attach(s.instance.poller, func(payload []byte) bool { return s.handlePayload(ctx, payload, shardCount) })
	}
	if welcome.IsRestoring = s.wasBlocked; welcome.IsRestoring {
		welcome.Refusal = s.instance.layout.Load().DescribeRefusal()
	}
	welcome.IdempotencyPrefix = s.principal.GetIdempotencyPrefix()
	welcome.CredentialLifetimeMs = s.credential.Load().GetLifetimeMs()
	if !s.principal.Admin {
		s.acknowledgements = new(auth.AcknowledgementFilter)
	}
	defer context.AfterFunc(ctx, s.conn.FlushAndClose)()
	defer s.close()
	if err := s.conn.SendWelcome(welcome); err != nil {
		return err
	}
	s.conn.SetProgressHandler(s.confirmProgress)
	if s.instance != nil {
		s.instance.announcer.addSession(s, welcome)
		defer s.instance.announcer.removeSession(s)
	}
	for {
		var frame requestFrame
		size, err := s.conn.ReceiveSized(&frame)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := frame.sendRefusals(func(batch *wire.ResponseBatch) error { return s.conn.Send(batch) }); err != nil {
			return err
		}
		s.handleFrame(ctx, wire.NewRequestFrame(&frame.RequestBatch), size, welcome.ShardCount)
	}
}

// handlePayload runs on the holder of the ioLock. It leaves a frame that is large, undecodable or administrative
// to the session's goroutine.
func (s *session) handlePayload(ctx context.Context, payload []byte, shardCount uint32) (isHandled bool) {
	if len(payload) > maxPolledFrameBytes {
		return false
	}
	frame, err := wire.DecodeRequestFrame(payload)
	if err != nil || slices.ContainsFunc(frame.Requests, mayBlock) {
		return false
	}
	s.handleFrame(ctx, frame, len(payload), shardCount)
	return true
}

// mayBlock reports whether answerLocally can wait for other servers, or for the identity provider.
func mayBlock(request *wire.Request) bool {
	switch request.Operation.(type) {
	case *wire.Request_Admin, *wire.Request_RenewToken:
		return true
	}
	return false
}

func (i *instance) newWelcome() *wire.Welcome {
	layout := i.layout.Load()
	welcome := layout.NewWelcome(layout.FindServerByName(i.server.config.Name).GetId())
	welcome.Time, welcome.IsUnhealthySessionServer = i.clusterTime.Load(), i.isUnhealthySessionServer.Load()
	return welcome
}

// handleFrame takes over frame.
func (s *session) handleFrame(ctx context.Context, frame *wire.RequestFrame, sizeBytes int, shardCount uint32) {
	var responses []*wire.Response
	frame.DeleteRequests(func(request *wire.Request) bool {
		response := s.answerLocally(ctx, request, shardCount)
		if response != nil {
			responses = append(responses, response)
		} else if request.GetIndexes() != nil {
			s.startIndexRequest(ctx, request)
		}
		return response != nil || request.GetIndexes() != nil
	})
	s.acknowledgements.FilterRequests(frame.RequestBatch)
	needsBatch := len(responses) > 0
	isEmpty := len(frame.Requests)+len(frame.Acknowledgements)+len(frame.Releases) == 0 && !frame.Ping
	if s.instance == nil || isEmpty || !s.queueFrame(frame, sizeBytes) {
		responses, needsBatch = s.appendQueueRefusals(responses, frame.Requests), needsBatch || len(frame.Requests) > 0 || frame.Ping
		frame.Release()
	}
	if needsBatch {
		s.sendBatch(&wire.ResponseBatch{Responses: responses})
		if s.isCloseDue.Swap(false) {
			go s.conn.FlushAndClose()
		}
	}
}

func (s *session) appendQueueRefusals(responses []*wire.Response, requests []*wire.Request) []*wire.Response {
	if len(requests) == 0 {
		return responses
	}
	s.server.metrics.queueRefusals.Add(uint64(len(requests)))
	failure := wire.NewFailure(wire.Code_CODE_OVERLOADED, "the request queue of server %s is full", s.server.config.Name)
	for _, request := range requests {
		responses = append(responses, &wire.Response{Id: request.Id, Failure: failure})
	}
	return responses
}

// sendBatch sends a batch that does not come from the node. Any goroutine may call it.
func (s *session) sendBatch(batch *wire.ResponseBatch) {
	if s.instance != nil {
		batch.Time, batch.IsUnhealthySessionServer = s.instance.clusterTime.Load(), s.instance.isUnhealthySessionServer.Load()
	}
	_ = s.conn.Send(batch) // an error has closed the connection, which the next read reports
}

// answerLocally returns nil if the request is for the node.
func (s *session) answerLocally(ctx context.Context, request *wire.Request, shardCount uint32) *wire.Response {
	if renewal, isRenewal := request.Operation.(*wire.Request_RenewToken); isRenewal {
		response := s.renewToken(renewal.RenewToken)
		response.Id = request.Id
		return response
	}
	if commit := request.GetCommit(); commit != nil {
		commit.IsMaintenance = s.isMaintenance && !commit.WaivesMaintenance
	}
	failure := s.checkRequest(request, shardCount)
	if call := request.GetCall(); call != nil {
		call.Caller = s.principal.BuildCaller(call.Name)
	}
	if failure == nil && request.GetAdmin() == nil {
		s.auditRequest(request, nil)
		return nil
	}
	response := &wire.Response{Id: request.Id, Failure: failure}
	if failure == nil {
		response.Admin, response.Failure = s.server.handleAdminRequest(ctx, request.GetAdmin())
		if admin := request.GetAdmin(); !response.Admin.GetIsOutdated() {
			admin.ExpectedChangeCount, admin.MetadataCondition = nil, nil // they are no part of the action's name
			s.auditRequest(request, response.Failure)
		}
	} else {
		s.auditIfDenied(failure)
	}
	return response
}

func (s *session) checkRequest(request *wire.Request, shardCount uint32) *wire.Failure {
	if failure := s.checkCurrentRights(request); failure != nil {
		return failure
	}
	switch {
	case request.GetAdmin() != nil:
		// A revoked administrator must not undo the revocation before its connection is closed.
		if err := s.server.config.Authenticator.CheckValidity(s.credential.Load()); err != nil {
			return wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "%v", err)
		}
		if request.GetAdmin().ExchangeMetadata != nil && !s.principal.IsServer {
			return wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "%q may not exchange metadata: that needs a server certificate", s.principal.Name)
		}
	case s.instance == nil:
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s has no cluster yet; run `qgraph init ADDRESS...`", s.server.config.Name)
	case s.isBlocked():
		return s.refuseBlockedRequest()
	case s.instance.isRefusing.Load() && request.GetResolve() == nil:
		return wire.NewFailure(wire.Code_CODE_RETRY, "server %s is stopping", s.server.config.Name)
	default:
		if failure := wire.CheckRequest(request, shardCount); failure != nil {
			return failure
		}
	}
	return s.principal.CheckRequest(request)
}

// queueFrame reports whether the event loop's queue had room for frame, and has taken it over.
func (s *session) queueFrame(frame *wire.RequestFrame, sizeBytes int) bool {
	current := s.instance
	if s.id == 0 {
		s.open()
	}
	return current.clientEvents.pushUnlessFull(event{session: s, requests: frame}, sizeBytes+eventOverheadBytes)
}

func (s *session) open() {
	current := s.instance
	for s.id == 0 {
		s.id = current.lastClientID.Add(1)
	}
	identity := frontend.Identity{Principal: s.principal.Name, Address: s.conn.RemoteAddr().String(), IsMaintenance: s.isMaintenance}
	if !s.principal.Admin {
		identity.CanRead, identity.ReadablePrefixes = s.principal.CanRead, s.principal.ListReadablePrefixes()
		if identity.Ranges = s.principal.CompileRanges(); identity.Ranges != nil {
			identity.RightsName = fmt.Sprintf("%q %#v", identity.ReadablePrefixes, s.principal.Ranges)
		}
	}
	current.clientEvents.push(event{call: func() {
		if s.isEvicted { // the connection failed while the event loop handled its first frame
			return
		}
		current.sessions[s.id] = s
		current.node.OpenSession(s.id, identity)
		s.evictIfBlocked()
	}})
}

// close holds on to the session's share of the connection limit until the node has dropped it, which
// bounds the events of opening and closing.
func (s *session) close() {
	s.conn.Close()
	if s.instance == nil {
		return
	}
	current, done := s.instance, make(chan struct{})
	current.clientEvents.push(event{call: func() {
		s.isEvicted = true
		if current.sessions[s.id] == s {
			delete(current.sessions, s.id)
			current.node.CloseSession(s.id)
		}
		close(done)
	}})
	select {
	case <-done:
	case <-current.ctx.Done():
	}
}
