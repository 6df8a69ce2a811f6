package sim

import "github.com/dalmoor-freight/qgraph/internal/client/txn"

// workload generates the requests of a run, and judges their results.
type workload interface {
	newRequestSource(c *caller, seed uint64) requestSource
	// CountPending returns the number of attempts that wait for ResolveNext.
	CountPending() int
	// checkHistory fails the run unless every transaction, watch and snapshot is correct.
	checkHistory(finalLogs []*shardAudit)
}

// requestSource makes the requests of one task.
type requestSource interface {
	SetUp() error
	Step() error
	ResolveNext() (found bool, err error)
	CheckFinalState() error
	// newWatchAudit returns nil if the workload has nothing to watch.
	newWatchAudit() (watchAudit, txn.WatchOptions)
}

// watchAudit records the frames of one watch.
type watchAudit interface {
	ApplyFrame(frame txn.Frame)
	// CheckCurrent returns nil if the frames so far lead to the current state.
	CheckCurrent() error
}
