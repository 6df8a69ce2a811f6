package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

const (
	minVoteSurveyInterval        = 200 * time.Millisecond
	backgroundVoteSurveyInterval = 2 * time.Second
)

// voteSurvey finds the shards that still have an earlier incarnation of this server as a voter. Only the other
// servers know them: during a move the layout does not list the server, and an empty disk has no configuration.
// A shard never gains such a voter, so the survey ends once it has cleared each shard.
type voteSurvey struct {
	mutex       sync.Mutex
	incarnation uint64 // that the other fields describe
	shards      []int  // not cleared yet
	surveyedAt  time.Time
}

// describeAwaitingShards returns "" once the process that has the status own has rejoined every shard (S13), and none
// can be waiting for it.
func (s *Server) describeAwaitingShards(layout *wire.Layout, own *wire.NodeStatus) string {
	current, v := s.instance.Load(), &s.voteSurvey
	if current == nil {
		return "the server is stopping"
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.incarnation != own.Incarnation {
		v.incarnation, v.shards, v.surveyedAt = own.Incarnation, make([]int, len(layout.Shards)), time.Time{}
		for number := range v.shards {
			v.shards[number] = number
		}
	}
	if own.Gauges[node.UnjoinedShardsGauge] == 0 { // each shard has this process as a voter, or has excluded the server
		v.shards = nil
	}
	statuses := shardview.Statuses{own.Server: own}
	if len(v.shards) > 0 && time.Since(v.surveyedAt) >= minVoteSurveyInterval {
		shards := shardview.Collect(layout, statuses)
		v.shards = slices.DeleteFunc(v.shards, func(number int) bool {
			return shards[number].FindReplica(own.Server).GetIsVoter()
		})
		if len(v.shards) > 0 {
			caller := status.Caller{Options: s.getPeerOptions()}
			for id, answer := range caller.FetchStatuses(current.ctx, layout) {
				if id != own.Server {
					statuses[id] = answer.Status
				}
			}
			shards = shardview.Collect(layout, statuses)
			v.shards = slices.DeleteFunc(v.shards, func(number int) bool { return !shards[number].MayAwait(own.Server) })
		}
		v.surveyedAt = time.Now()
	}
	if len(v.shards) > 0 {
		return fmt.Sprintf("the server does not vote yet in shard %d, which may still count it as a voter", v.shards[0])
	}
	if count := own.Gauges[node.AwaitedShardsGauge]; count > 0 {
		return fmt.Sprintf("the server has not reached the leaders of %d shards since its start", count)
	}
	return ""
}

// drawFirstVoteSurveyDelay spreads the surveys of servers that start together, each of which dials every server while
// a shard has no leader.
func drawFirstVoteSurveyDelay() time.Duration {
	return minVoteSurveyInterval + rand.N(backgroundVoteSurveyInterval-minVoteSurveyInterval)
}

// runVoteSurvey completes the survey while the other servers run, so that a later outage does not fail /healthz.
func (s *Server) runVoteSurvey(ctx context.Context) {
	for delay := drawFirstVoteSurveyDelay(); ; delay = backgroundVoteSurveyInterval {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		own, layout := s.GetStatus(ctx), s.GetLayout()
		if own != nil && describeMissingVotes(layout, own) == "" && s.describeAwaitingShards(layout, own) == "" {
			return
		}
	}
}
