package participant

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/executor"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/watch"
)

// servingLeaders is a server that leads every shard and holds no lock.
type servingLeaders struct{}

func (servingLeaders) HandleLinkChange(uint32, bool)                      {}
func (servingLeaders) IsServing(uint32) bool                              { return true }
func (servingLeaders) GetInheritedTime(uint32) uint64                     { return 0 }
func (servingLeaders) ConfirmBallot(_ uint32, done func(bool))            { done(true) }
func (servingLeaders) CloseTime(uint32, uint64, bool, func(uint64))       {}
func (servingLeaders) VisitLockedKeys(uint32, func(string, uint64, bool)) {}

func (servingLeaders) ReadWatchedKey(uint32, string, watch.Detail, func(error)) (*wire.WatchChange, bool) {
	return nil, false
}

// A deposed leader's late vote reply can give the coordinator a commit time past the bounds that
// another shard has already published for recovery's Decide. A sealed vote must ignore that time.
func TestSealedVoteIsPublishedWithBoundsAtVersion1(t *testing.T) {
	const server, replyTime, decideTime = 1, 100, 200
	for _, c := range []struct {
		name       string
		isSealed   bool
		commitTime uint64
		hasBounds  bool
	}{
		{"coordinator", false, decideTime, false},
		{"recovery", true, 0, true},
		{"recovery_after_a_commit_elsewhere", false, 0, true},
		{"coordinator_after_a_seal", true, decideTime, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			state := nodestate.NewState(server, 1, &wire.Layout{Shards: []*wire.ReplicaSet{{}}})
			state.Now += time.Second
			links := link.NewTable(state, servingLeaders{})
			host := &Host{Watches: watch.NewPublisher(state, links, servingLeaders{}), shards: make([]*Shard, 1)}
			host.Watches.HandleBatch(server, &wire.PeerBatch{WatchSubscriptions: []*wire.WatchSubscription{{Stream: 1, OpensStream: true, Keys: []string{"a"}}}})

			l := &leader{Shard: &Shard{host: host, executor: &Executor{Executor: executor.NewSet(state, links, 1).Executors[0]}}}
			v := &vote{Vote: wire.Vote{Part: &wire.Part{Writes: []*wire.Write{{Key: "a"}}}}, index: 1, lockOwner: &lockOwner{Version: 1}, replyTime: replyTime, isSealLogged: c.isSealed}
			l.publishCommit(v, nil, 0, c.commitTime)
			host.Watches.Tick()

			expectedTime, expectedLatestTime := uint64(decideTime), uint64(0)
			if c.hasBounds {
				expectedTime, expectedLatestTime = replyTime, state.GetClusterTime()
			}
			change := links.TakeLocalBatch().WatchPushes[0].Changes[0]
			if change.Time != expectedTime || change.LatestTime != expectedLatestTime {
				t.Errorf("Time and LatestTime are %d and %d, expected %d and %d", change.Time, change.LatestTime, expectedTime, expectedLatestTime)
			}
		})
	}
}
