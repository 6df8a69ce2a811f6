package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/coordinator"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
	"github.com/dalmoor-freight/qgraph/internal/protocol/subscription"
)

// commitService completes a commit's parts, and passes it to a coordinator.
type commitService struct {
	process     *nodestate.State
	links       *link.Table
	routes      *route.Table
	coordinator *coordinator.Table
	calls       *callTable
	forwards    *forwardTable
	locator     *locator
	catalogs    *catalogCache
	locks       *lockService
	placer      *affinity.Placer
	schemas     schemaChecker
	interest    *subscription.Queue // of the sessionTable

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
	parking     route.Parking
	lock        *advisoryLock // or nil
	writer      *copyWriter   // or nil
}

// cachedWrite is a write whose result the client will cache.
type cachedWrite struct {
	keyHash   uint64
	partIndex int
}

func (cs *commitService) startCommit(op *operation, commit *wire.Commit, plan relocation.Result, indexed indexedCommit) {
	if commit.OmitsMembers && cs.process.ChangeRetention != nil {
		cs.refuseCommit(op, commit, membersMissing)
		return
	}
	cs.releaseMoveLocks(op.moveLocks, commit.Parts)
	op.commit, op.cachedWrites = pendingCommit{plan: plan, indexed: indexed}, op.cachedWrites[:0]
	pending := &op.commit
	if op.moves == nil {
		pending.shardCount = len(commit.Parts)
	}
	if op.moves == nil && !slices.ContainsFunc(op.joins, affinity.Join.IsTransfer) {
		pending.sample = cs.placer.DrawSample(commit.Parts, indexed.entries.ListPartitions(), op.contention)
	}
	cs.process.Counters.IndexEntryWrites += uint64(indexed.entries.AddWrites(commit))
	if cs.process.ChangeRetention != nil {
		cs.attachOrigin(op.session, commit)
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
	cs.locks.recordLeaderlessCommit(commit)
	pending.lock = cs.locks.endCommittedLock(commit)
	pending.writer = cs.locks.trackWrites(commit, pending.lock)
	defer cs.locks.advanceCopies()
	if commit.IsDirect {
		cs.process.Counters.DirectCommits++
	}
	server := cs.chooseCoordinator(commit)
	if server == cs.process.Server {
		cs.coordinator.Commit(commit, server, op.finishCommit)
		return
	}
	// The coordinator parks the commit, but it is in this server's budget.
	lacksLeader := slices.ContainsFunc(commit.Parts, func(part *wire.Part) bool { return cs.routes.FindLeader(part.Shard) == 0 })
	if lacksLeader {
		if failure := cs.routes.Park(&pending.parking, op.bytes); failure != nil {
			cs.finishCommit(op, &wire.Response{Failure: failure})
			return
		}
	}
	cs.process.Counters.CommitsForwarded++
	commit.Members, commit.Annotation = nil, "" // the parts have them
	forwarded := &wire.ForwardedCommit{Id: cs.forwards.startForward(server, coordinator.MaxTimeoutExtension, op.finishCommit), Commit: commit}
	batch := cs.links.SendRequest(server)
	batch.ForwardedCommits = append(batch.ForwardedCommits, forwarded)
	// A commit outside a queue meets no conflict while it lacks a leader; see lockService.checkOutage.
	if commit.HasAdvisoryLock || commit.IsDirect && (!lacksLeader || commit.ContendedKey != "") {
		forwarded.PreparedShards = cs.coordinator.PrepareLocalParts(commit, forwarded.Id, server)
	}
}

// finishCommit takes a coordinator's response, of which it keeps only the failure.
func (cs *commitService) finishCommit(op *operation, outcome *wire.Response) {
	pending, response := &op.commit, &op.group.response
	cs.routes.Unpark(&pending.parking)
	if outcome.Failure == nil {
		cs.locks.countTurn(pending.lock, &cs.process.Counters.LockTurnCommits)
	} else {
		cs.locks.countTurn(pending.lock, &cs.process.Counters.LockTurnAborts)
	}
	if pending.writer != nil {
		cs.locks.copies.finishWrites(pending.writer, outcome.Failure, cs.process.Now)
		cs.locks.advanceCopies()
	}
	if outcome.Failure != nil && cs.handleIndexRefusal(op, outcome.Failure) {
		return
	}
	op.versions, op.clock = append(op.versions[:0], outcome.Versions...), append(op.clock[:0], outcome.Clock...)
	response.Failure, response.Versions, response.Clock = outcome.Failure, op.versions, op.clock
	if len(op.joins) > 0 && response.Failure.GetCode() == wire.Code_CODE_UNAVAILABLE {
		response.Failure = joinUnavailable // the next attempt has a retry count, and so no join
	}
	cs.locator.recordRedirects(response.Failure.GetRedirects())
	if response.Failure == nil {
		op.moveLocks = nil
	}
	if response.Failure == nil && pending.plan.IsChanged {
		response.Items = pending.plannedPuts.buildItems(response.Versions)
		response.Versions, response.Redirects = nil, pending.plan.Redirects
		cs.locator.recordRedirects(response.Redirects)
	}
	if response.Failure == nil && pending.shardCount > 0 {
		cs.process.Counters.ClientCommits++
		cs.process.Counters.ClientCommitShards += uint64(pending.shardCount)
		cs.placer.SubmitSample(pending.sample)
	}
	if len(response.Versions) > 0 {
		for _, write := range op.cachedWrites {
			cs.interest.Subscribe(op.session.client, write.keyHash, response.Versions[write.partIndex])
		}
		response.Versions = pending.indexed.entries.RemoveAddedVersions(response.Versions)
	}
	// The target of a move checks adds against the counters that the move carries.
	if code := response.Failure.GetCode(); code == wire.Code_CODE_BOUND || code == wire.Code_CODE_TOO_LARGE {
		cs.refuseAfterValidation(op, pending.plan.MoveReads, response.Failure)
	} else {
		op.finish(response)
	}
}

// chooseCoordinator returns a live server outside every touched replica set, this one if possible,
// so that losing a replica set does not also lose the coordinator that would revoke its attempts.
// With a single shard there are no other shards' locks to release. With preferred zones, it stays in this server's zone.
func (cs *commitService) chooseCoordinator(commit *wire.Commit) uint32 {
	self, servers := cs.process.Server, cs.process.Layout.Servers
	if len(commit.Parts) == 1 || cs.process.Layout.IsFullyReplicated() {
		return self
	}
	if missingCount := int(servers[len(servers)-1].Id) + 1 - len(cs.replicaMarks); missingCount > 0 {
		cs.replicaMarks = append(cs.replicaMarks, make([]uint64, missingCount)...)
	}
	cs.markNumber++
	for _, part := range commit.Parts {
		if cs.routes.FindLeader(part.Shard) == 0 && cs.routes.CheckAvailability(part.Shard) != nil {
			return self // refuses at once
		}
		for _, server := range cs.routes.GetServers(part.Shard) {
			if int(server) < len(cs.replicaMarks) {
				cs.replicaMarks[server] = cs.markNumber
			}
		}
	}
	if int(self) >= len(cs.replicaMarks) || cs.replicaMarks[self] != cs.markNumber {
		return self
	}
	start, nearest := int(commit.AttemptNonce%uint64(len(servers))), self
	for i := range servers {
		server := servers[(start+i)%len(servers)].Id
		isNear := len(cs.process.Layout.PreferredZones) == 0 || servers[(start+i)%len(servers)].Zone == cs.process.Layout.FindServer(self).GetZone()
		if !isNear || cs.replicaMarks[server] == cs.markNumber || !cs.links.IsResponsive(server) {
			continue
		}
		if !commit.IsDirect {
			return server
		}
		// Each batch on a hot object waits for its predecessor's decision, so their rate is one per round trip to the coordinator.
		if nearest == self || cs.links.GetRoundTrip(server) < cs.links.GetRoundTrip(nearest) {
			nearest = server
		}
	}
	return nearest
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
			h.coordinator.CommitPrepared(forwarded, from, reply)
		} else {
			h.coordinator.Commit(forwarded.Commit, from, reply)
		}
	}
}
