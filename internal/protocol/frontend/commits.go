package frontend

import (
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/coordinator"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
)

// coordinatorChoice is the scratch memory of chooseCoordinator.
type coordinatorChoice struct {
	// replicaMarks[server] == markNumber if server is a replica of a shard that the commit touches.
	replicaMarks []uint64
	markNumber   uint64
}

// pendingCommit is what the response to a commit needs of its request.
type pendingCommit struct {
	plan        relocation.Result
	shardCount  int // 0 unless the commit is a client's
	sample      *affinity.Sample
	plannedPuts plannedPuts
	indexed     indexedCommit
	writer      *copyWriter // or nil
}

// cachedWrite is a write whose result the client will cache.
type cachedWrite struct {
	keyHash   uint64
	partIndex int
}

func (h *Frontend) startCommit(op *operation, commit *wire.Commit, plan relocation.Result, indexed indexedCommit) {
	if commit.OmitsMembers && h.process.ChangeRetention != nil {
		h.refuseCommit(op, commit, membersMissing)
		return
	}
	h.releaseMoveLocks(op.moveLocks, commit.Parts)
	op.commit, op.cachedWrites = pendingCommit{plan: plan, indexed: indexed}, op.cachedWrites[:0]
	pending := &op.commit
	if op.moves == nil {
		pending.shardCount, pending.sample = len(commit.Parts), h.placer.DrawSample(commit.Parts, op.contention)
	}
	h.process.Counters.IndexEntryWrites += uint64(indexed.entries.AddWrites(commit))
	if h.process.ChangeRetention != nil {
		h.attachOrigin(op.session, commit)
	}
	commit.BackgroundCostUs = uint32(op.getBackgroundCost().Microseconds())
	commit.SkipsCache = commit.SkipsCache || plan.IsChanged
	for i, part := range commit.Parts {
		if !commit.SkipsCache && len(part.Writes) <= keyspace.MaxSubscribedWrites {
			for _, write := range part.Writes {
				if !index.IsEntryKey(write.Key) {
					op.cachedWrites = append(op.cachedWrites, cachedWrite{keyspace.HashKey(write.Key), i})
				}
			}
		}
	}
	if (commit.ReturnsVersions || commit.IsBatch) && plan.IsChanged {
		pending.plannedPuts = listPlannedPuts(commit.Parts)
	}
	pending.writer = h.trackWrites(commit, h.endCommittedLock(commit))
	defer h.advanceCopies()
	if commit.IsDirect {
		h.process.Counters.DirectCommits++
	}
	server := h.chooseCoordinator(commit)
	if server == h.process.Server {
		h.commits.Commit(commit, server, op.finishCommit)
		return
	}
	h.process.Counters.CommitsForwarded++
	commit.Members = nil // the parts have them
	forwarded := &wire.ForwardedCommit{Id: h.startForward(server, coordinator.MaxTimeoutExtension, op.finishCommit), Commit: commit}
	batch := h.links.SendRequest(server)
	batch.ForwardedCommits = append(batch.ForwardedCommits, forwarded)
	if commit.IsDirect || commit.HasAdvisoryLock {
		forwarded.PreparedShards = h.commits.PrepareLocalParts(commit, forwarded.Id, server)
	}
}

// finishCommit takes a coordinator's response, of which it keeps only the failure.
func (h *Frontend) finishCommit(op *operation, outcome *wire.Response) {
	pending, response := &op.commit, &op.group.response
	if pending.writer != nil {
		h.copies.finishWrites(pending.writer, outcome.Failure, h.process.Now)
		h.advanceCopies()
	}
	if outcome.Failure != nil && h.handleIndexRefusal(op, outcome.Failure) {
		return
	}
	op.versions, op.clock = append(op.versions[:0], outcome.Versions...), append(op.clock[:0], outcome.Clock...)
	response.Failure, response.Versions, response.Clock = outcome.Failure, op.versions, op.clock
	h.recordRedirects(response.Failure.GetRedirects())
	if response.Failure == nil {
		op.moveLocks = nil
	}
	if response.Failure == nil && pending.plan.IsChanged {
		response.Items = pending.plannedPuts.buildItems(response.Versions)
		response.Versions, response.Redirects = nil, pending.plan.Redirects
		h.recordRedirects(response.Redirects)
	}
	if response.Failure == nil && pending.shardCount > 0 {
		h.process.Counters.ClientCommits++
		h.process.Counters.ClientCommitShards += uint64(pending.shardCount)
		h.placer.SubmitSample(pending.sample)
	}
	if len(response.Versions) > 0 {
		for _, write := range op.cachedWrites {
			h.interest.Subscribe(op.session.client, write.keyHash, response.Versions[write.partIndex])
		}
		response.Versions = pending.indexed.entries.RemoveAddedVersions(response.Versions)
	}
	// The target of a move checks adds against the counters that the move carries.
	if code := response.Failure.GetCode(); code == wire.Code_CODE_BOUND || code == wire.Code_CODE_TOO_LARGE {
		h.refuseAfterValidation(op, pending.plan.MoveReads, response.Failure)
	} else {
		h.finish(op, response)
	}
}

// chooseCoordinator returns a live server outside every touched replica set, this one if possible,
// so that losing a replica set does not also lose the coordinator that would revoke its attempts.
// With a single shard there are no other shards' locks to release.
func (h *Frontend) chooseCoordinator(commit *wire.Commit) uint32 {
	self, servers := h.process.Server, h.process.Layout.Servers
	if len(commit.Parts) == 1 || h.process.Layout.IsFullyReplicated() {
		return self
	}
	if missingCount := int(servers[len(servers)-1].Id) + 1 - len(h.replicaMarks); missingCount > 0 {
		h.replicaMarks = append(h.replicaMarks, make([]uint64, missingCount)...)
	}
	h.markNumber++
	for _, part := range commit.Parts {
		if h.routes.FindLeader(part.Shard) == 0 && h.routes.CheckAvailability(part.Shard) != nil {
			return self // refuses at once
		}
		for _, server := range h.routes.GetServers(part.Shard) {
			if int(server) < len(h.replicaMarks) {
				h.replicaMarks[server] = h.markNumber
			}
		}
	}
	if int(self) >= len(h.replicaMarks) || h.replicaMarks[self] != h.markNumber {
		return self
	}
	start := int(commit.AttemptNonce % uint64(len(servers)))
	if commit.IsDirect {
		// A hot object's commits wait for each other, so they share one coordinator, which then stops pacing.
		start = int(self) + len(servers)/2
	}
	for i := range servers {
		server := servers[(start+i)%len(servers)].Id
		if h.replicaMarks[server] != h.markNumber && h.links.IsResponsive(server) {
			return server
		}
	}
	return self
}

// HandleForwardedCommits must precede the rest of batch, which may hold vote replies for them.
func (h *Frontend) HandleForwardedCommits(from uint32, batch *wire.PeerBatch) {
	for _, forwarded := range batch.ForwardedCommits {
		reply := func(response *wire.Response) {
			response = response.CloneVT()
			response.Id = forwarded.Id
			outgoing := h.links.Send(from)
			outgoing.ForwardedResponses = append(outgoing.ForwardedResponses, response)
		}
		if forwarded.Commit.GetIsDirect() {
			h.process.Counters.ForwardedDirectCommits++
		}
		// The session server has admitted the commit, so the number in progress is bounded.
		if len(forwarded.PreparedShards) > 0 {
			h.commits.CommitPrepared(forwarded, from, reply)
		} else {
			h.commits.Commit(forwarded.Commit, from, reply)
		}
	}
}
