package link

import (
	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// GetSyncedTimeLimit returns the time limit (H4) in the last batch from server, or this server's own.
func (t *Table) GetSyncedTimeLimit(server uint32) committime.Time {
	return t.get(server).syncedTimeLimit
}

// SetSyncedTimeLimit records this server's time limit. If the commit clock has passed the previous one,
// leaders may be waiting for it, so the replication peers get a batch.
func (t *Table) SetSyncedTimeLimit(limit committime.Time) {
	own := t.get(t.process.Server)
	if own.syncedTimeLimit < min(limit, t.process.CommitClock.GetHighestTime()) {
		for _, l := range t.active {
			if l != own && l.isReplicationPeer && l.isAlive() {
				t.openBatch(l)
			}
		}
	}
	own.syncedTimeLimit = limit
}

func (t *Table) writeCommitClock(batch *wire.PeerBatch) {
	batch.HighestTime = t.process.CommitClock.GetHighestTime()
	batch.HighestCommitTime = t.process.CommitClock.GetHighestCommitTime()
	batch.SyncedTimeLimit = t.GetSyncedTimeLimit(t.process.Server)
}

func (t *Table) readCommitClock(l *link, batch *wire.PeerBatch) {
	t.process.CommitClock.Observe(batch.HighestTime)
	t.process.CommitClock.ObserveCommit(batch.HighestCommitTime)
	l.syncedTimeLimit = batch.SyncedTimeLimit
}
