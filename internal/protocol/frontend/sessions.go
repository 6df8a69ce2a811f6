package frontend

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/freelist"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
	"github.com/dalmoor-freight/qgraph/internal/protocol/subscription"
	"github.com/dalmoor-freight/qgraph/internal/protocol/watch"
)

// sessionTable has the clients' sessions, and collects what the next flush sends to each.
type sessionTable struct {
	process  *nodestate.State
	hasWatch func(client uint32) bool
	advisor  *sessionAdvisor

	byClient         map[uint32]*session
	unflushed        []*session
	freeBatches      freelist.List[wire.ResponseBatch]
	interest         *subscription.Queue // which clients cache an object
	deferredSessions []deferredSession   // by deadline
}

type session struct {
	client           uint32
	principal        string
	readablePrefixes []string
	internal         *InternalSession // nil for a client
	canRead          func(key string) bool
	ranges           index.Restrictions // see range_rights.go
	memberFilter     *watch.MemberFilter
	isMaintenance    bool
	outgoing         *wire.ResponseBatch
	schedule         *scheduler.Client
	largeUpdateCount int           // large requests of updates, in progress
	jobEndsAt        time.Duration // unless another of those arrives
	exemptCount      int           // see exemptCommitCount
	hasLargeSearches bool          // its last scan or traversal was large
	requestCount     int
	watchLoadCount   int // of those requests
	isClosed         bool
	grants           grantHistory
	lockRequests     lockUsage
	resolveCount     int
	affinity         leaderAffinity

	deferredInvalidations
	outgoingFrameBytes int // of the watches' items in outgoing
	// confirmedEmptyRanges counts the watches of an empty range that were sent back after a fetch of the catalog.
	confirmedEmptyRanges int
}

// recordActivity follows a request or a release, which shows that the client is running.
func (s *session) recordActivity(now time.Duration) { s.requestedAt, s.grants = now, grantHistory{} }

func (st *sessionTable) openBatch(s *session) *wire.ResponseBatch {
	if s.outgoing == nil {
		s.outgoing = st.freeBatches.Get()
		st.unflushed = append(st.unflushed, s)
		s.moveInvalidations()
	}
	return s.outgoing
}

func (st *sessionTable) sendResponse(s *session, requestID uint64, response *wire.Response) {
	if s.isClosed {
		return
	}
	response.Id = requestID
	response.HighestCommitTime = st.process.CommitClock.GetHighestCommitTime()
	response.RetainsChanges = st.process.ChangeRetention != nil
	if s.internal != nil {
		s.internal.deliver(response)
		return
	}
	batch := st.openBatch(s)
	batch.Responses = append(batch.Responses, response)
	st.subscribe(s, response.Failure.GetItems())
}

func (st *sessionTable) sendWakeUp(client uint32, id uint64) {
	if s := st.byClient[client]; s != nil {
		batch := st.openBatch(s)
		batch.WokenWaits = append(batch.WokenWaits, id)
	}
}

func (st *sessionTable) flushSessions(send func(client uint32, batch *wire.ResponseBatch)) {
	for _, s := range st.unflushed {
		st.flushSession(s, send)
	}
	clear(st.unflushed)
	st.unflushed = st.unflushed[:0]
}

func (st *sessionTable) flushSession(s *session, send func(client uint32, batch *wire.ResponseBatch)) {
	batch := s.outgoing
	if batch == nil {
		return
	}
	if !s.isClosed {
		st.advisor.shedSession(s)
		batch.Time = st.process.GetClusterTime()
		send(s.client, batch)
	}
	*batch = wire.ResponseBatch{
		Responses: resetList(batch.Responses), InvalidatedHashes: resetList(batch.InvalidatedHashes),
		InvalidatedVersions: resetList(batch.InvalidatedVersions),
	}
	st.freeBatches.Put(batch)
	s.outgoing, s.outgoingFrameBytes = nil, 0
}
