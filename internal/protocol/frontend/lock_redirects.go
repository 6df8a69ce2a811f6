package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// When a depot becomes hot, the first requests name one of its trucks, or reach another server than its leader. Each
// would hold the depot for several round trips, and they are the oldest, so the whole queue would wait for them.
// So a leader names its queue instead of granting such a lock, and the clients ask again there.

// getRedirectThreshold returns wire.ShardLock.RedirectThreshold for a lock of requests.
func getRedirectThreshold(requests []*lockRequest, threshold int) uint32 {
	if slices.ContainsFunc(requests, func(r *lockRequest) bool { return !r.mayRedirect() }) {
		return 0
	}
	return uint32(threshold)
}

func (r *lockRequest) mayRedirect() bool { return r.FollowsRedirect && r.canShareLock() }

// findShard returns the shard on which r expects key, if it writes key.
func (r *lockRequest) findShard(key string) (shard uint32, found bool) {
	for _, part := range r.Parts {
		if slices.ContainsFunc(part.Writes, func(write *wire.Write) bool { return write.Key == key }) {
			return part.Shard, true
		}
	}
	return 0, false
}

// redirectRequests sends the requests of q that write key to that object's leader.
func (ls *lockService) redirectRequests(q *lockQueue, key string) {
	for _, r := range slices.Clone(q.requests) {
		if shard, found := r.findShard(key); found && r.mayRedirect() {
			shard = ls.locator.chooseShard(key, 0, wire.EncodeLocation(shard))
			leader := ls.findLeader(shard)
			redirect := &wire.LockGrant{Key: key, Shards: []uint32{shard}, LeaderAddress: leader.GetAddress(), LeaderHttpAddress: leader.GetHttpAddress()}
			ls.process.Counters.LockRedirects++
			ls.answerLockRequest(r, &wire.Response{Grant: redirect})
		}
	}
}

// hasLostLeadership reports whether lock has queued at this server as the leader of its object, and another leads now.
// That one gets the new requests, and each turn through this one would cost it several round trips.
func (ls *lockService) hasLostLeadership(lock *advisoryLock) bool {
	return lock.wasLeader && !ls.leadsShard(lock.shards[0]) && ls.routes.FindLeader(lock.shards[0]) != 0
}

// findLeader returns nil if shard has no known leader.
func (ls *lockService) findLeader(shard uint32) *wire.ServerInfo {
	return ls.process.Layout.FindServer(ls.routes.FindLeader(shard))
}
