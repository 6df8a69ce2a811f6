package participant

import (
	"cmp"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/vclock"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/executor"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/intent"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/versions"
	"github.com/dalmoor-freight/qgraph/internal/protocol/subscription"
	"github.com/dalmoor-freight/qgraph/internal/protocol/watch"
)

// Executor is the state that the shards of one executor share. Its exported methods may run in parallel with
// those of the other executors. They change the Host only in the elements of their own shards.
type Executor struct {
	*executor.Executor
	host *Host

	watermarks     []uint64            // a copy of Config.Watermarks; see shareWatermarks
	interest       *subscription.Queue // which servers cache an object
	merger         vclock.Merger
	usage          *affinity.UsageTable
	intents        intent.Table
	ledShards      []ledShard      // by ascending number
	catalog        *index.Catalog  // the last that a shard has compiled
	prefetchedKeys []prefetchedKey // whose slots are being loaded

	deltas        deltaMemory
	budget        workBudget
	changeBudget  versions.Budget
	epochs        versions.Epochs
	assignEpochs  func() // needs RunExclusively
	trackerBudget readset.Budget
	results       resultMeter
	changeTimes   *watch.ChangeTimes // nil until a live query asks for a page
	// appliedChangeTimes has the writes that the shards have applied, also as followers.
	appliedChangeTimes *watch.ChangeTimes

	unsharedWatermarks []*Shard // see shareWatermarks

	lockEntries lockPool
	pool        requestPool
	keptBytes   buffer.Slab // has the clocks and placements of votes, which their objects may outlive

	// Reused messages:
	decodedVote                    wire.Vote
	decodedPart                    wire.Part
	decodedDecision, builtDecision wire.Decision
	decodedDecisionRequest         wire.DecisionRequest
	builtItems                     itemBuffer
	builtClock                     vclock.Clock
}

func (h *Host) newExecutor(shared *executor.Executor) *Executor {
	n := &Executor{Executor: shared, host: h, watermarks: h.Watermarks, appliedChangeTimes: watch.NewChangeTimes(0)}
	n.budget.costLimit = maxCostPerTick / len(h.ExecutorSet.Executors)
	n.budget.windowLimitBytes, n.budget.windows = maxUnreceivedBytes/len(h.ExecutorSet.Executors), map[uint32]*responseWindow{}
	n.changeBudget.LimitBytes = h.ChangedKeyBytes / len(h.ExecutorSet.Executors)
	n.usage = affinity.NewUsageTable(h.UsageEntries / len(h.ExecutorSet.Executors))
	n.assignEpochs = func() { n.epochs.AssignPending(h.ExecutorSet.Links.GetEpoch()) }
	n.trackerBudget.Limit = maxTrackedItems
	if len(h.ExecutorSet.Executors) > 1 {
		n.watermarks = make([]uint64, len(h.Watermarks))
	}
	n.interest = subscription.NewQueue(h.SubscriptionEntries/len(h.ExecutorSet.Executors), func(server uint32, hash, version uint64) {
		if !n.Links.IsSuspected(server) {
			n.Links.SendInvalidation(server, &wire.Invalidation{KeyHash: hash, Version: version})
		}
	})
	return n
}

// SendInvalidations follows each series of inputs.
func (n *Executor) SendInvalidations() { n.interest.Flush() }

// HandleDecisionRequest processes an encoded Decide, Probe, Seal or Revoke.
func (n *Executor) HandleDecisionRequest(from uint32, encoded []byte) error {
	decisionRequest := &n.decodedDecisionRequest
	*decisionRequest = wire.DecisionRequest{}
	if err := decisionRequest.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	if l := n.host.findLeader(decisionRequest.Shard); l != nil {
		l.decider.handleDecisionRequest(from, decisionRequest)
		l.requests.runRequests()
	} else {
		n.sendAnswer(from, decisionRequest, &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_NOT_LEADER})
	}
	return nil
}

// HandlePrepare borrows the structs of prepare, and may keep its strings and bytes.
func (n *Executor) HandlePrepare(from uint32, prepare *wire.Prepare) {
	n.Process.Counters.PreparesHandled++
	from = cmp.Or(prepare.Coordinator, from)
	if l := n.host.findLeader(prepare.Part.Shard); l != nil {
		l.preparer.handlePrepare(from, prepare)
		l.requests.runRequests()
	} else {
		n.Links.SendVoteReply(from, &wire.VoteReply{Run: prepare.Run, Shard: prepare.Part.Shard, Failure: notLeader})
	}
}

// HandleShardRequest processes a read, validation or scan. It borrows the structs of message, and may keep its strings and bytes.
func (n *Executor) HandleShardRequest(from uint32, message *wire.ShardRequest) {
	l := n.host.findLeader(message.Shard)
	if l != nil && message.Validate != nil {
		l.objects.recordUsage(message.Validate, message.IsOnlyPart)
	} else if l != nil {
		l.objects.countAccesses(len(message.Read.GetKeys()))
	}
	switch {
	case l == nil:
		n.sendResponse(from, message, &wire.ShardResponse{Failure: notLeader})
	case message.Usage != nil:
		l.objects.handleUsageRequest(from, message)
	default:
		l.handleShardRequest(from, message)
		l.requests.runRequests()
	}
}

// HandleAcknowledge processes a client's encoded acknowledgement.
func (n *Executor) HandleAcknowledge(encoded []byte) error {
	var message wire.Acknowledge
	err := message.UnmarshalVTUnsafe(encoded)
	if s := n.host.shards[message.Shard]; err == nil && s != nil && s.leader != nil {
		s.leader.log.handleAcknowledgement(wire.AttemptID{Time: message.AttemptTime, Nonce: message.AttemptNonce})
	}
	return err
}

func (n *Executor) sendAnswer(server uint32, decisionRequest *wire.DecisionRequest, answer *wire.Answer) {
	answer.Id, answer.Shard = decisionRequest.Id, decisionRequest.Shard
	n.Links.SendAnswer(server, answer)
}

func (n *Executor) sendResponse(server uint32, request *wire.ShardRequest, response *wire.ShardResponse) {
	response.Id, response.Shard = request.Id, request.Shard
	n.Links.SendShardResponse(server, response)
}

// finishClock returns the result of n.merger, in memory that is never reused.
func (n *Executor) finishClock() vclock.Clock {
	n.builtClock = n.merger.FinishInto(n.builtClock[:0])
	return n.keptBytes.Clone(n.builtClock)
}
