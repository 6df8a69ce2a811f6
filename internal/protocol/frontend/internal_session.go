package frontend

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// InternalSession lets another state machine of this server read and commit as a client does, with all rights. It gets
// no invalidations.
type InternalSession struct {
	frontend *Frontend
	session  *session
	lastID   uint64
	replies  map[uint64]func(*wire.Response)
}

// OpenInternalSession returns a session whose requests count towards principal.
func (h *Frontend) OpenInternalSession(principal string) *InternalSession {
	s := &InternalSession{frontend: h, replies: map[uint64]func(*wire.Response){}}
	s.session = &session{principal: principal, internal: s}
	return s
}

// Submit starts a valid request. reply is called once, possibly before Submit returns, and must not call the Frontend.
func (s *InternalSession) Submit(request *wire.Request, reply func(*wire.Response)) {
	if s.session.schedule == nil {
		s.session.schedule = s.frontend.process.Scheduler.NewClient(s.session.principal, "")
	}
	s.lastID++
	request.Id, s.replies[s.lastID] = s.lastID, reply
	op := s.frontend.newOperation(s.session)
	op.bytes = request.SizeVT()
	s.frontend.handleRequest(op, request)
}

// Acknowledge tells a commit's retaining shard that its outcome is not needed any more.
func (s *InternalSession) Acknowledge(acknowledgement *wire.Acknowledge) {
	s.frontend.calls.sendAcknowledgement(acknowledgement)
}

func (s *InternalSession) deliver(response *wire.Response) {
	reply := s.replies[response.Id]
	delete(s.replies, response.Id)
	reply(response.CloneVT()) // the original may be a part of its operation
}
