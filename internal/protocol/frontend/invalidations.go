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

func (st *sessionTable) sendInvalidation(client uint32, hash, version uint64) {
	s := st.byClient[client]
	if s == nil {
		return
	}
	st.process.Counters.Invalidations++
	isIdle := s.outgoing == nil && st.process.Now-s.requestedAt > idleSessionTimeout
	if isIdle && len(s.deferredHashes) < maxDeferredInvalidations && st.hasWatch(client) {
		if !s.isDeferred {
			s.isDeferred, st.deferredSessions = true, append(st.deferredSessions, deferredSession{s, st.process.Now + invalidationDeferral})
		}
		s.deferredHashes, s.deferredVersions = append(s.deferredHashes, hash), append(s.deferredVersions, version)
		return
	}
	batch := st.openBatch(s)
	batch.InvalidatedHashes = append(batch.InvalidatedHashes, hash)
	batch.InvalidatedVersions = append(batch.InvalidatedVersions, version)
}

func (st *sessionTable) sendOverdueInvalidations() {
	for ; len(st.deferredSessions) > 0 && st.deferredSessions[0].deadline <= st.process.Now; st.deferredSessions = st.deferredSessions[1:] {
		s := st.deferredSessions[0].session
		if s.isDeferred, st.deferredSessions[0].session = false, nil; len(s.deferredHashes) > 0 {
			st.openBatch(s)
		}
	}
}

func (st *sessionTable) sweepSubscriptions() {
	st.interest.Sweep(func(client uint32) bool { return st.byClient[client] == nil })
}

// moveInvalidations adds the deferred invalidations to the session's new batch.
func (s *session) moveInvalidations() {
	if len(s.deferredHashes) > 0 {
		s.outgoing.InvalidatedHashes, s.outgoing.InvalidatedVersions = s.deferredHashes, s.deferredVersions
		s.deferredHashes, s.deferredVersions = nil, nil
	}
}

func (st *sessionTable) subscribe(s *session, items []*wire.Item) {
	for _, item := range items {
		if item.Counter != "" || item.SpeculativeBallot != 0 || s.isConditional(item.Key) { // the next version may be hidden (A1)
			continue
		}
		version := item.Version
		if item.Absent {
			version = 0
		}
		st.interest.Subscribe(s.client, keyspace.HashKey(item.Key), version)
	}
}
