package participant

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// buildDamageFailure answers a request that needs an unreadable item. If an intact replica is alive,
// this one is about to hand its leadership over, so the client retries.
func (s *Shard) buildDamageFailure() *wire.Failure {
	if s.replica.HasIntactPeer() {
		return wire.NewFailure(wire.Code_CODE_RETRY, "the replica of shard %d on server %d is damaged",
			s.number, s.executor.Process.Server)
	}
	failure := wire.NewFailure(wire.Code_CODE_UNAVAILABLE,
		"the stored data of shard %d is damaged, and no intact replica is reachable", s.number)
	failure.UnavailableShard = new(s.number)
	return failure
}
