package checkload

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/history"
	"github.com/dalmoor-freight/qgraph/internal/txn"
)

// CheckSnapshot audits a snapshot of the run that recorded has, after CheckFinalState. client serves the
// snapshot, which was started at startTime, after SetUp. The snapshot must keep every invariant, include
// each commit acknowledged before startTime, and be a prefix of a serial order of the commits (S9).
func (s *Suite) CheckSnapshot(recorded *history.History, startTime time.Duration, client Client) error {
	reads := s.recorder.StartAttempt("snapshot", 0)
	reads.StartTime = startTime
	err := s.NewWorker(client, 0).visitGroups(&cursor{}, func(load workload, group int) error {
		before := *reads
		return client.Run(txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
			*reads = before
			return load.audit(&attempt{Attempt: reads, tx: tx}, group)
		})
	})
	if err != nil {
		return err
	}
	relaxed := relaxHistory(recorded)
	relaxed.AddEvent(history.Event{Attempt: reads, Outcome: &history.Outcome{ID: reads.ID, Committed: true, Time: s.recorder.GetTime()}})
	return history.Check(relaxed, history.Options{}).Err()
}

// relaxHistory drops what orders independent commits among each other: real time, and the read-only
// transactions before the final audit.
func relaxHistory(recorded *history.History) *history.History {
	relaxed, isKept := &history.History{}, map[history.ID]bool{}
	for _, original := range recorded.Attempts {
		if copied := *original; copied.IsFinal {
			relaxed.Attempts, isKept[copied.ID] = append(relaxed.Attempts, original), true
		} else if slices.ContainsFunc(copied.Operations, isWrite) {
			copied.StartTime = 0
			relaxed.Attempts, isKept[copied.ID] = append(relaxed.Attempts, &copied), true
		}
	}
	for _, outcome := range recorded.Outcomes {
		if isKept[outcome.ID] {
			relaxed.Outcomes = append(relaxed.Outcomes, outcome)
		}
	}
	return relaxed
}
