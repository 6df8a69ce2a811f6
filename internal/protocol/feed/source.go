package feed

import (
	"math"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// roundInterval is the least time between two closings of a server's shards, however many servers read them.
	roundInterval     = 5 * time.Millisecond
	readCacheInterval = 5 * time.Second
	// maxSourcePageCount bounds the memory of the responses that are being built, in units of Config.PageBytes.
	maxSourcePageCount = 128
)

// source answers Changes(shard, after) for the shards that this server leads.
type source struct {
	*environment
	waiting                      []sourceRequest // for the next round
	nextRoundAt, nextCacheDropAt time.Duration
	requestCount, requestedBytes int
}

type sourceRequest struct {
	*wire.ShardChangesRequest
	reply replyFunc
}

// resolution is the result of Leaders.ResolveChanges.
type resolution struct {
	resolved committime.Time
	failure  *wire.Failure
}

func (s *source) handleRequest(request *wire.ShardChangesRequest, reply replyFunc) {
	switch {
	case s.Process.ChangeRetention == nil:
		reply(newRefusal(wire.Code_CODE_RETRY, "server %d does not retain changes yet", s.Process.Server))
	case s.requestedBytes >= maxSourcePageCount*s.PageBytes:
		reply(newRefusal(wire.Code_CODE_OVERLOADED, "server %d has %d reads of its change log in progress", s.Process.Server, s.requestCount))
	default:
		s.requestCount, s.requestedBytes = s.requestCount+1, s.requestedBytes+int(request.MaxBytes)
		s.waiting = append(s.waiting, sourceRequest{request, func(response *wire.Response) {
			s.requestCount, s.requestedBytes = s.requestCount-1, s.requestedBytes-int(request.MaxBytes)
			reply(response)
		}})
		s.startRoundIfDue()
	}
}

// advance runs the timers.
func (s *source) advance() {
	if s.startRoundIfDue(); s.Process.Now >= s.nextCacheDropAt {
		s.nextCacheDropAt = s.Process.Now + readCacheInterval
		s.Log.DropUnusedReads()
	}
}

// startRoundIfDue resolves each shard of the waiting requests once. The round starts after they have arrived, and
// confirms the ballots, so its proposed time covers every commit that was acknowledged before them.
func (s *source) startRoundIfDue() {
	if len(s.waiting) == 0 || s.Process.Now < s.nextRoundAt {
		return
	}
	requests, proposed := s.waiting, committime.RoundUp(s.Process.CommitClock.GetHighestTime())
	s.waiting, s.nextRoundAt = nil, s.Process.Now+roundInterval
	resolutions, pendingCount := make(map[uint32]resolution, len(requests[0].Shards)), 1
	countResult := func() {
		if pendingCount--; pendingCount == 0 {
			for _, request := range requests {
				s.answerRequest(request, proposed, resolutions)
			}
		}
	}
	for _, request := range requests {
		for _, shard := range request.Shards {
			if _, isStarted := resolutions[shard]; isStarted {
				continue
			}
			resolutions[shard], pendingCount = resolution{}, pendingCount+1
			s.Leaders.ResolveChanges(shard, proposed, func(resolved committime.Time, failure *wire.Failure) {
				resolutions[shard] = resolution{resolved, failure}
				countResult()
			})
		}
	}
	countResult()
}

func (s *source) answerRequest(request sourceRequest, proposed committime.Time, resolutions map[uint32]resolution) {
	summary := &wire.ShardChangesResponse{Through: math.MaxUint64, HighestTime: proposed}
	reply := func(failure *wire.Failure) {
		request.reply(&wire.Response{Failure: failure, Feed: &wire.FeedResponse{ShardChanges: summary}})
	}
	for _, shard := range request.Shards {
		result := resolutions[shard]
		if result.resolved < summary.Through {
			summary.Through, summary.SlowestShard = result.resolved, shard
		}
		if result.failure != nil {
			summary.SlowestShard = shard
			reply(result.failure)
			return
		}
		summary.UnretainedTime = max(summary.UnretainedTime, s.Log.GetShard(shard).GetUnretainedTime(request.MayOmitSystemKeys))
		if !request.MayOmitSystemKeys {
			summary.UnretainedTime = max(summary.UnretainedTime, s.Log.GetShard(shard).GetExcludedTime())
		}
		if request.Filter.HasOneKey() {
			summary.Omissions = wire.MergeOmissions(summary.Omissions, s.Log.GetShard(shard).GetOmissions()...)
		}
	}
	if summary.UnretainedTime > request.After || summary.Through <= request.After {
		reply(nil)
		return
	}
	for _, shard := range request.Shards {
		if !s.Log.GetShard(shard).HasChangesAfter(request.After) {
			reply(wire.NewFailure(wire.Code_CODE_RETRY, "server %d is still copying the changes of shard %d", s.Process.Server, shard))
			return
		}
	}
	s.Log.ReadChanges(request.ShardChangesRequest, summary.Through, func(read *wire.ShardChangesResponse, err error) {
		if err != nil {
			reply(wire.NewFailure(wire.Code_CODE_RETRY, "server %d is repairing its change log", s.Process.Server))
			return
		}
		summary.Shards, summary.Through, summary.IsTruncated = read.Shards, read.Through, read.IsTruncated
		reply(nil)
	})
}
