package home

import (
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// coordinatorChoice is the scratch memory of chooseCoordinator.
type coordinatorChoice struct {
	// replicaMarks[server] == markNumber if server is a replica of a shard that the commit touches.
	replicaMarks []uint64
	markNumber   uint64
}

// pendingCommit is what the response to a commit needs of its request.
type pendingCommit struct {
	operation
	writes       []cachedWrite
	inlineWrites [4]cachedWrite
}

// cachedWrite is a write whose result the client will cache.
type cachedWrite struct {
	keyHash   uint64
	partIndex int
}

func (h *Home) commit(op operation, commit *wire.Commit) {
	pending := h.unusedCommits.Take()
	pending.operation, pending.writes = op, pending.inlineWrites[:0]
	for i, part := range commit.Parts {
		if !commit.SkipsCache && len(part.Writes) <= keyspace.MaxSubscribedWrites {
			for _, write := range part.Writes {
				pending.writes = append(pending.writes, cachedWrite{keyspace.HashKey(write.Key), i})
			}
		}
	}
	reply := func(response *wire.Response) { h.finishCommit(pending, response) }
	if commit.IsDirect {
		h.process.Counters.DirectCommits++
	}
	server := h.chooseCoordinator(commit)
	if server == h.process.Server {
		h.commits.Commit(commit, server, reply)
		return
	}
	h.process.Counters.CommitsForwarded++
	batch, forwarded := h.links.SendRequest(server), &wire.ForwardedCommit{Id: h.startForward(server, reply), Commit: commit}
	batch.ForwardedCommits = append(batch.ForwardedCommits, forwarded)
	if commit.IsDirect {
		forwarded.PreparedShards = h.commits.PrepareLocalParts(commit, forwarded.Id, server)
	}
}

func (h *Home) finishCommit(pending *pendingCommit, response *wire.Response) {
	if response.Failure == nil {
		for _, write := range pending.writes {
			h.interest.Subscribe(pending.session.client, write.keyHash, response.VoteIndexes[write.partIndex])
		}
	}
	h.finish(pending.operation, response)
	h.unusedCommits.Release(pending)
}

// chooseCoordinator returns a live server outside every touched replica set, this one if possible,
// so that losing a replica set does not also lose the coordinator that would revoke its attempts.
// With a single shard there are no other shards' locks to release.
func (h *Home) chooseCoordinator(commit *wire.Commit) uint32 {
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
func (h *Home) HandleForwardedCommits(from uint32, batch *wire.PeerBatch) {
	for _, forwarded := range batch.ForwardedCommits {
		reply := func(response *wire.Response) {
			response.Id = forwarded.Id
			outgoing := h.links.Send(from)
			outgoing.ForwardedResponses = append(outgoing.ForwardedResponses, response)
		}
		// The home server has admitted the commit, so the number in progress is bounded.
		if len(forwarded.PreparedShards) > 0 {
			h.commits.CommitPrepared(forwarded, from, reply)
		} else {
			h.commits.Commit(forwarded.Commit, from, reply)
		}
	}
}
