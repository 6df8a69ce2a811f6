package frontend

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// A client that only watches gets a frame for most changes of what it caches. Its invalidations wait
// for that frame instead of preceding it in one of their own.
const (
	idleSessionTimeout       = 2 * time.Second
	invalidationDeferral     = 5 * nodestate.BackgroundPeriod
	maxDeferredInvalidations = 256
)

// deferredInvalidations is a part of a session.
type deferredInvalidations struct {
	requestedAt                      time.Duration // of the last request that was not for a watch
	deferredHashes, deferredVersions []uint64
	isDeferred                       bool // the session is in deferredSessions
}

type deferredSession struct {
	session  *session
	deadline time.Duration
}

func (h *Frontend) sendInvalidation(client uint32, hash, version uint64) {
	s := h.sessions[client]
	if s == nil {
		return
	}
	h.process.Counters.Invalidations++
	isIdle := s.outgoing == nil && h.process.Now-s.requestedAt > idleSessionTimeout
	if isIdle && len(s.deferredHashes) < maxDeferredInvalidations && h.Watches.HasWatch(client) {
		if !s.isDeferred {
			s.isDeferred, h.deferredSessions = true, append(h.deferredSessions, deferredSession{s, h.process.Now + invalidationDeferral})
		}
		s.deferredHashes, s.deferredVersions = append(s.deferredHashes, hash), append(s.deferredVersions, version)
		return
	}
	batch := h.openBatch(s)
	batch.InvalidatedHashes = append(batch.InvalidatedHashes, hash)
	batch.InvalidatedVersions = append(batch.InvalidatedVersions, version)
}

func (h *Frontend) sendOverdueInvalidations() {
	for ; len(h.deferredSessions) > 0 && h.deferredSessions[0].deadline <= h.process.Now; h.deferredSessions = h.deferredSessions[1:] {
		s := h.deferredSessions[0].session
		if s.isDeferred, h.deferredSessions[0].session = false, nil; len(s.deferredHashes) > 0 {
			h.openBatch(s)
		}
	}
}

// moveInvalidations adds the deferred invalidations to the session's new batch.
func (s *session) moveInvalidations() {
	if len(s.deferredHashes) > 0 {
		s.outgoing.InvalidatedHashes, s.outgoing.InvalidatedVersions = s.deferredHashes, s.deferredVersions
		s.deferredHashes, s.deferredVersions = nil, nil
	}
}

func (h *Frontend) subscribe(s *session, items []*wire.Item) {
	for _, item := range items {
		if item.Counter != "" || item.SpeculativeBallot != 0 {
			continue
		}
		version := item.Version
		if item.Absent {
			version = 0
		}
		h.interest.Subscribe(s.client, keyspace.HashKey(item.Key), version)
	}
}

// HandleInvalidation passes an encoded Invalidation on to the clients that cache the object.
func (h *Frontend) HandleInvalidation(encoded []byte) error {
	var invalidation wire.Invalidation
	err := invalidation.UnmarshalVTUnsafe(encoded)
	h.interest.Invalidate(invalidation.KeyHash, invalidation.Version)
	h.waits.Invalidate(invalidation.KeyHash)
	h.copies.handleInvalidation(invalidation.KeyHash, invalidation.Version, h.process.Now)
	h.advanceCopies()
	return err
}
