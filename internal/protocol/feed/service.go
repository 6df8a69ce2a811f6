package feed

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/storage/changelog"
)

// A server has at most these many of its clients' requests of each requestClass in progress.
const (
	maxRequestCount          = 1024
	maxPrincipalRequestCount = maxRequestCount / 2
)

// requestClass separates the limits, so that long polls exclude no other request, and no request excludes a settlement.
type requestClass int

const (
	classLongPoll requestClass = iota
	// classExcessPoll has the long polls beyond the limit of classLongPoll, which are served without their wait.
	classExcessPoll
	classSettlement
	classOther
	classCount
)

func classifyRequest(request *wire.FeedRequest) requestClass {
	switch {
	case request.GetWait() > 0:
		return classLongPoll
	case request.Settle.GetLease() != 0:
		return classSettlement
	default:
		return classOther
	}
}

type principalClass struct {
	principal string
	class     requestClass
}

// Leaders is the shards that a server leads.
type Leaders interface {
	// ResolveChanges confirms the shard's ballot, closes up to proposed, and passes the resolved time to done (H5).
	// The replica has then applied every commit through that time.
	ResolveChanges(shard uint32, proposed committime.Time, done func(resolved committime.Time, failure *wire.Failure))
}

// Session runs transactions with all rights.
type Session interface {
	Submit(request *wire.Request, reply func(*wire.Response))
	Acknowledge(acknowledgement *wire.Acknowledge)
}

// Config connects a Service to its server.
type Config struct {
	Process   *nodestate.State
	Links     *link.Table
	Routes    *route.Table
	Log       *changelog.Log
	Leaders   Leaders
	Transfers Transfers
	Session   Session
	// SendRequest calls reply once. That takes at most a few seconds more than wait.
	SendRequest func(server uint32, request *wire.PeerFeedRequest, wait time.Duration, reply func(*wire.Response))
	RunAsync    storage.RunAsync
	// IsDiskNearlyFull may block, and may be nil.
	IsDiskNearlyFull func() bool
	// RunExclusively calls function once no replica runs concurrently. Log and Leaders need that.
	RunExclusively func(function func())
	// AnnounceExpiry tells the other servers the expired time of Log.
	AnnounceExpiry func()
	// PageBytes is the size at which a page is full.
	PageBytes int
	// CacheBytes bounds each of: the transactions kept for further reads, and those of all consumers.
	CacheBytes int
}

// environment is what the roles share.
type environment struct {
	Config
	continuations []func()
	// expiredApplicationTime is a recent result of Log.FindExpiredApplicationTime, which needs exclusive access.
	expiredApplicationTime committime.Time
}

type replyFunc = func(*wire.Response)

// Service is one server's part of the change feed.
type Service struct {
	*environment
	source    source
	copier    copier
	expirer   expirer
	fetchers  fetcherSet
	table     consumerTable
	responder responder

	requestCount       int
	classRequestCounts [classCount]int
	requestCounts      map[principalClass]int
}

// NewService returns a Service without requests.
func NewService(config Config) *Service {
	e := &environment{Config: config}
	s := &Service{environment: e, requestCounts: map[principalClass]int{}}
	s.source, s.fetchers = source{environment: e}, fetcherSet{environment: e}
	s.copier = copier{environment: e, searches: map[uint32]*search{}}
	s.responder = responder{environment: e, windows: map[uint32]*link.Window{}}
	s.expirer = expirer{environment: e, copier: &s.copier}
	s.table = consumerTable{environment: e, fetchers: &s.fetchers}
	return s
}

// deferReply returns a replyFunc that leaves the call of reply to RunContinuations. reply may then start requests.
func (e *environment) deferReply(reply replyFunc) replyFunc {
	return func(response *wire.Response) { e.continuations = append(e.continuations, func() { reply(response) }) }
}

// expireThrough raises the cluster's expiry time to commitTime, unless it is there already.
func (e *environment) expireThrough(commitTime committime.Time) {
	if commitTime > e.Log.GetExpiredTime() {
		e.Log.ExpireThrough(commitTime)
		e.AnnounceExpiry()
	}
}

// HasContinuations reports whether RunContinuations has work.
func (s *Service) HasContinuations() bool { return len(s.continuations) > 0 }

// RunContinuations handles the responses that have arrived. It must not be called from within the front end.
func (s *Service) RunContinuations() {
	for len(s.continuations) > 0 {
		taken := s.continuations
		s.continuations = nil
		for _, continuation := range taken {
			continuation()
		}
	}
}

// HasWork reports whether a timer needs frequent ticks.
func (s *Service) HasWork() bool {
	return len(s.source.waiting)+len(s.copier.searches)+len(s.responder.waiting) > 0 || s.fetchers.hasFetches()
}

// Tick runs the timers. It needs exclusive access.
func (s *Service) Tick() {
	s.source.advance()
	s.expirer.advance()
	s.copier.advance()
	s.fetchers.advance()
	s.table.advance()
	s.responder.advance()
}

// CopyChanges starts to copy the changes of new gaps, without waiting for a tick. It needs exclusive access.
func (s *Service) CopyChanges() { s.copier.advance() }

// AddStatus adds the gauges and the consumers to status. It needs exclusive access.
func (s *Service) AddStatus(status *wire.NodeStatus) {
	status.Gauges["change_log_bytes"] = s.Log.GetStoredBytes() + uint64(s.Log.GetBufferedBytes())
	status.Gauges[wire.ChangeGapsGauge] = uint64(len(s.Log.ListGaps()))
	status.Gauges["feed_requests"] = uint64(s.requestCount)
	status.Consumers = s.table.listConsumers(&wire.FeedCaller{IsAdmin: true})
	var maxLagMs uint64
	for _, described := range status.Consumers {
		maxLagMs = max(maxLagMs, described.LagMs)
	}
	status.Gauges["consumer_lag_microseconds"] = 1000 * maxLagMs
}

// HandleBatch processes the feed requests in batch.
func (s *Service) HandleBatch(from uint32, batch *wire.PeerBatch) {
	for _, request := range batch.FeedRequests {
		reply := func(response *wire.Response) {
			if response.Id = request.Id; request.ShardChanges != nil || request.Consumer.GetReceive() != nil {
				s.responder.paceResponse(from, response)
			} else {
				s.responder.sendResponse(from, response)
			}
		}
		s.RunExclusively(func() {
			switch {
			case request.ShardChanges != nil:
				s.source.handleRequest(request.ShardChanges, reply)
			case request.Copy != nil:
				s.copier.serveCopy(request.Copy, reply)
			default:
				s.table.handleRequest(request.Consumer.CloneVT(), reply)
			}
		})
	}
}

// HandleRequest starts a client's request, which has passed wire.CheckRequest, and later calls reply once.
func (s *Service) HandleRequest(request *wire.FeedRequest, isAbandoned func() bool, reply func(*wire.Response)) {
	principal := principalClass{request.Caller.GetName(), classifyRequest(request)}
	if principal.class == classLongPoll && s.isAtLimit(principal) {
		principal.class = classExcessPoll
		removeWait(request)
	}
	if s.isAtLimit(principal) {
		reply(s.newOverloadRefusal())
		return
	}
	class := principal.class
	if request.NeedsVersion3() && !s.Process.Layout.HasVersion(wire.Version3) {
		reply(&wire.Response{Failure: wire.FeedNeedsVersion3})
		return
	}
	s.requestCount++
	s.classRequestCounts[class]++
	s.requestCounts[principal]++
	finish := func(response *wire.Response) {
		s.requestCount--
		s.classRequestCounts[class]--
		if s.requestCounts[principal]--; s.requestCounts[principal] == 0 {
			delete(s.requestCounts, principal)
		}
		if class == classExcessPoll && response.Failure == nil && isFinalEmptyPage(response.Feed.GetPage()) {
			response = s.newOverloadRefusal() // a client backs off after that, but repeats a poll at once
		}
		if response.Feed != nil {
			response.Feed.HasVersion3 = request.NeedsVersion3()
		}
		reply(response)
	}
	switch {
	case request.Read != nil:
		s.serveRead(request, isAbandoned, finish)
	case request.Receive != nil:
		s.serveReceive(request, isAbandoned, finish)
	default:
		s.forwardToTable(request, finish)
	}
}

func (s *Service) isAtLimit(principal principalClass) bool {
	return s.classRequestCounts[principal.class] >= maxRequestCount || s.requestCounts[principal] >= maxPrincipalRequestCount
}

func (s *Service) newOverloadRefusal() *wire.Response {
	return newRefusal(wire.Code_CODE_OVERLOADED, "the server has %d requests of the change feed in progress", s.requestCount)
}

func removeWait(request *wire.FeedRequest) {
	if request.Read != nil {
		request.Read.WaitMs = 0
	} else {
		request.Receive.WaitMs = 0
	}
}

// isFinalEmptyPage reports whether a long poll would have waited instead of returning encodedPage.
func isFinalEmptyPage(encodedPage []byte) bool {
	var page wire.FeedPage
	return page.UnmarshalVTUnsafe(encodedPage) == nil && len(page.Transactions) == 0 && !page.HasMore && page.PartitionCount == 0
}

func (s *Service) serveRead(request *wire.FeedRequest, isAbandoned func() bool, reply replyFunc) {
	r := &read{
		limit: int(request.Read.Limit), wait: request.GetWait(), isPolling: request.GetWait() > 0, isAbandoned: isAbandoned,
		done: func(r *read, failure *wire.Failure) {
			if failure != nil {
				reply(&wire.Response{Failure: failure})
				return
			}
			s.Process.Counters.FeedTransactions += uint64(r.transactionCount)
			reply(&wire.Response{Feed: &wire.FeedResponse{Page: r.encodePage(&wire.FeedPage{Cursor: s.formatCursor(r.position), HasMore: r.hasMore})}})
		},
	}
	var failure *wire.Failure
	if r.selection, failure = newSelection(request.Caller, request.Read); failure == nil && request.Read.Through != "" {
		r.through, failure = s.parseCursor(request.Read.Through)
	}
	if failure = cmp.Or(failure, checkExclusions(s.Process.ChangeRetention, request.Read)); failure != nil {
		reply(&wire.Response{Failure: failure})
		return
	}
	after := request.Read.After
	r.acceptsOmissions = after == feedcursor.Earliest
	if after == feedcursor.Latest && request.GetWait() == 0 {
		r.prefixes = nil // the caller only asks for that cursor
	} else if after == "" && request.Read.SinceUs != 0 {
		after, r.requiredSinceUs = feedcursor.Earliest, request.Read.SinceUs
	}
	s.fetchers.getFetcher(wire.NewChangeFilter(request.Read), request.Read.IsComplete).startRead(after, r)
}

// forwardToTable passes request to the server that has the consumers. The client repeats one that gets no answer.
func (s *Service) forwardToTable(request *wire.FeedRequest, reply replyFunc) {
	shard := s.table.getShard()
	server := s.Routes.FindLeader(shard)
	if server == 0 {
		reply(newRefusal(wire.Code_CODE_UNAVAILABLE, "shard %d, which stores the consumers, has no reachable leader", shard))
		return
	}
	s.SendRequest(server, &wire.PeerFeedRequest{Consumer: request}, request.GetWait()+stallTimeout, s.deferReply(func(response *wire.Response) {
		switch response.Failure.GetCode() {
		case wire.Code_CODE_NOT_LEADER:
			s.Routes.HandleNotLeader(server, shard)
			fallthrough
		case wire.Code_CODE_IN_DOUBT:
			response = newRefusal(wire.Code_CODE_RETRY, "server %d no longer serves the consumers", server)
		}
		reply(response)
	}))
}

func newRefusal(code wire.Code, format string, arguments ...any) *wire.Response {
	return &wire.Response{Failure: wire.NewFailure(code, format, arguments...)}
}

func (e *environment) formatCursor(cursor feedcursor.Cursor) string {
	return cursor.Format(e.Process.Layout.ClusterId)
}

func (e *environment) parseCursor(text string) (feedcursor.Cursor, *wire.Failure) {
	cursor, clusterID, err := feedcursor.Parse(text)
	if err != nil {
		return cursor, wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	if expected := e.Process.Layout.ClusterId; clusterID != expected {
		return cursor, wire.NewFailure(wire.Code_CODE_CURSOR_EXPIRED, "the cursor belongs to cluster %016x, and this is cluster %016x", clusterID, expected)
	}
	return cursor, nil
}
