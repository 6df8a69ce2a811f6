package feed

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// expiryInterval is the least time between two attempts of one server to raise the expiry time.
const expiryInterval = 250 * time.Millisecond

// expirer raises the cluster's expiry time when this server's change log exceeds the retention. A cursor needs the changes
// of every shard, so they share one such time, and each server takes the highest that it hears.
//
// Expiry is final, so the cached retention only tells when to try. The decision uses one that a transaction has read, and
// only the changes and ages up to the start of that transaction (H7). If it cannot be read, the log grows until the disk is nearly
// full. The cached size limit then applies: an expired cursor is an explicit error, and a full disk would stop every replica on it.
type expirer struct {
	*environment
	copier *copier
	dueAt  time.Duration

	isReading, isCheckingDisk bool
}

func (e *expirer) advance() {
	e.Log.Retention = e.Process.ChangeRetention
	if e.Process.Now < e.dueAt {
		return
	}
	e.dueAt, e.expiredApplicationTime = e.Process.Now+expiryInterval, e.Log.FindExpiredApplicationTime()
	if e.isReading {
		return
	}
	startTime := e.Process.GetClusterTime()
	if e.findExpiryTime(e.Process.ChangeRetention, startTime) == e.Log.GetExpiredTime() {
		return
	}
	if e.Process.MetadataVersion == 0 { // the retention's object may be absent although changes are retained
		e.expireIfDiskIsNearlyFull()
		return
	}
	e.isReading = true
	e.readRetention(func(retention *wire.ChangeRetention, failure *wire.Failure) {
		if e.isReading = false; failure != nil {
			e.expireIfDiskIsNearlyFull()
			return
		}
		e.RunExclusively(func() { e.expireThrough(e.findExpiryTime(retention, startTime)) })
	})
}

// expireIfDiskIsNearlyFull applies only the size limit of the cached retention.
func (e *expirer) expireIfDiskIsNearlyFull() {
	if e.IsDiskNearlyFull == nil || e.isCheckingDisk {
		return
	}
	var isNearlyFull bool
	e.isCheckingDisk = true
	e.RunAsync(func() error {
		isNearlyFull = e.IsDiskNearlyFull()
		return nil
	}, func() {
		e.isCheckingDisk = false
		if cached, now := e.Process.ChangeRetention, e.Process.GetClusterTime(); isNearlyFull && cached != nil {
			e.expireThrough(e.findExpiryTime(&wire.ChangeRetention{MaxBytes: cached.MaxBytes, MaxAgeMs: now/1000 + 1}, now))
		}
	})
}

func (e *expirer) findExpiryTime(retention *wire.ChangeRetention, clusterTime uint64) committime.Time {
	return e.Log.FindExpiryTime(retention, e.Process.Layout, clusterTime, e.copier.listRanges())
}
