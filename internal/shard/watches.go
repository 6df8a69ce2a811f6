package shard

import "github.com/dalmoor-freight/qgraph/internal/wire"

// IsServing implements watch.Leaders.
func (h *Host) IsServing(shard uint32) bool { return h.findLeader(shard) != nil }

// ConfirmBallot implements watch.Leaders.
func (h *Host) ConfirmBallot(shard uint32, done func(isConfirmed bool)) {
	h.shards[shard].replica.ConfirmBallotDeferred(done)
}

// VisitLockedKeys implements watch.Leaders. A vote that is not chosen yet needs no mention: its
// reply, and so its commit time, lies in the future.
func (h *Host) VisitLockedKeys(shard uint32, visit func(key string, time uint64)) {
	l := h.findLeader(shard)
	for _, v := range l.votes {
		if v.isDecideLogged && !v.isAbortLogged {
			continue // the commit has released its locks
		}
		for _, write := range v.Part.Writes {
			if l.objects.get(write.Key).findWriter() == v {
				visit(write.Key, v.replyTime)
			}
		}
	}
}

// publishCommit tells watchers of v's writes. commitTime is 0 if it is unknown. Once v is sealed,
// recovery may have told other shards of the commit without a time, so all must use bounds.
func (l *leader) publishCommit(v *vote, clock []byte, commitTime uint64) {
	if !l.host.Watches.IsWatched(l.number) {
		return
	}
	latest := uint64(0)
	if commitTime == 0 || v.isSealLogged {
		commitTime, latest = v.replyTime, l.lane.Process.GetClusterTime()
	}
	writes, version, earliestTime, latestTime := make([]wire.Write, len(v.Part.Writes)), v.index, commitTime, latest
	for i, write := range v.Part.Writes { // v may be reused before they are published
		writes[i] = wire.Write{Key: write.Key, Content: write.Content, Delete: write.Delete}
	}
	l.lane.RunExclusively(func() {
		for i := range writes {
			l.host.Watches.PublishWrite(l.number, &writes[i], version, clock, earliestTime, latestTime)
		}
	})
}
