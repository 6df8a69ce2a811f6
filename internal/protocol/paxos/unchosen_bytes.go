package paxos

// Each leader may always have an equal share of Limits.UnchosenLogBytes in unchosen entries, so a shard without a quorum stops no other.
// Beyond that, they all share the limit once more. Ordinary entries fit the equal share, and so never change the shared counter.

// maxShardUnchosenBytes bounds what a failover has to replicate.
const maxShardUnchosenBytes = 32 << 20

// countUnchosenBytes follows each change of a leader's last or applied index.
func (r *Replica) countUnchosenBytes() {
	if !r.isLeader() {
		return
	}
	h, p := r.host, r.proposer
	if excessBytes := max(r.getUnchosenBytes()-h.unchosenShareBytes, 0); excessBytes != p.excessBytes {
		h.unchosenBytes.Add(int64(excessBytes - p.excessBytes))
		p.excessBytes = excessBytes
	}
}

func (r *Replica) getUnchosenBytes() int {
	return r.log.countBytes(r.appliedIndex, r.log.getLastIndex())
}

func (r *Replica) hasTooManyUnchosenBytes() bool {
	isLimitExceeded := r.host.unchosenBytes.Load() > int64(r.host.limits.UnchosenLogBytes)
	return isLimitExceeded && r.isLeader() && r.proposer.excessBytes > 0 || r.getUnchosenBytes() > maxShardUnchosenBytes
}
