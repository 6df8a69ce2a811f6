package shard

// IsServing implements watch.Leaders.
func (h *Host) IsServing(shard uint32) bool { return h.findLeader(shard) != nil }

// ConfirmBallot implements watch.Leaders.
func (h *Host) ConfirmBallot(shard uint32, done func(isConfirmed bool)) {
	h.shards[shard].replica.ConfirmBallot(done)
}

// VisitLockedKeys implements watch.Leaders. A vote that is not chosen yet needs no mention: its
// reply, and so its commit time, lies in the future.
func (h *Host) VisitLockedKeys(shard uint32, visit func(key string, time uint64)) {
	l := h.findLeader(shard)
	for _, v := range l.votes {
		for _, write := range v.Part.Writes {
			if l.objects[write.Key].findWriter() == v {
				visit(write.Key, v.replyTime)
			}
		}
	}
}

// publishCommit tells watchers of v's writes. commitTime is 0 if it is unknown. Once v is sealed,
// recovery may have told other shards of the commit without a time, so all must use bounds.
func (l *leader) publishCommit(v *vote, clock []byte, commitTime uint64) {
	latestTime := uint64(0)
	if commitTime == 0 || v.isSealLogged {
		commitTime, latestTime = v.replyTime, l.host.Process.GetClusterTime()
	}
	for _, write := range v.Part.Writes {
		l.host.Watches.PublishWrite(l.number, write, v.index, clock, commitTime, latestTime)
	}
}
