package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// An advisory lock covers a conditional object only if that is visible when the lock is requested. It may be hidden by the
// time of the grant, so a grant says the same of every conditional key: that the client has to read it again (A1).

// requestLock passes request to the lock service, without the reads of hidden objects. The commit validates those.
func (h *Frontend) requestLock(s *session, request *wire.Request) {
	parts, byteCount := request.GetLock().Parts, request.SizeVT()
	if failure := h.locks.checkClientShare(s, byteCount); failure != nil {
		h.sessions.sendResponse(s, request.Id, &wire.Response{Failure: failure})
		return
	}
	if !s.readsConditionally(parts) {
		h.locks.requestLock(s, request)
		return
	}
	for _, part := range parts {
		for _, read := range part.Reads {
			if s.isConditionalRead(read) {
				read.Version, read.Absent, read.SpeculativeBallot = 0, false, 0 // no step may depend on a guess
			}
		}
	}
	h.locks.chargeRequest(s, 1, byteCount)
	h.reads.checkClaims(s, parts, func(hiddenKeys []string, failure *wire.Failure) {
		if h.locks.chargeRequest(s, -1, -byteCount); failure != nil {
			h.sessions.sendResponse(s, request.Id, &wire.Response{Failure: failure})
			return
		}
		removeReads(parts, hiddenKeys)
		h.locks.requestLock(s, request)
	})
}

// listConditionalKeys returns the distinct conditional keys that the members of l read.
func (l *advisoryLock) listConditionalKeys() (keys []string) {
	if s := l.queue.session; s.ranges != nil {
		for _, member := range l.members {
			for _, part := range member.Parts {
				for _, read := range part.Reads {
					if s.isConditionalRead(read) {
						keys = append(keys, read.Key)
					}
				}
			}
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
