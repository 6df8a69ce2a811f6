package feed

import (
	"time"
)

const (
	// expiryInterval is the least time between two attempts of one server to raise the expiry time.
	expiryInterval = 250 * time.Millisecond
	// disabledMaxAge is the retention under a layout without one. It covers the time that a new layout takes to spread.
	disabledMaxAge = time.Second
)

// expirer raises the cluster's expiry time when this server's change log exceeds the retention. A cursor needs the changes
// of every shard, so they share one such time, and each server takes the highest that it hears.
//
// Expiry is final, so it uses only a retention that is known to have been current at some time, and only the log and the
// ages up to that time (H7).
type expirer struct {
	*environment
	copier *copier
	dueAt  time.Duration
}

func (e *expirer) advance() {
	retention := e.Process.Layout.ChangeRetention
	e.Log.Retention = retention
	if e.Process.Now < e.dueAt {
		return
	}
	e.dueAt = e.Process.Now + expiryInterval
	confirmedTime := e.GetLayoutConfirmedTime()
	if retention == nil {
		confirmedTime -= min(confirmedTime, uint64(disabledMaxAge.Microseconds()))
	}
	e.expireThrough(e.Log.FindExpiryTime(retention, confirmedTime, e.copier.listRanges()))
}
