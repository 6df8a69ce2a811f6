package invariants

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
)

// CheckSnapshot audits a snapshot of the run that recorded has, after CheckFinalState. client serves the
// snapshot, which was started at startTime, after SetUp. The snapshot must keep every invariant, and the
// history must stay strictly serializable with it as one more read-only transaction.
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
	extended := &history.History{Attempts: slices.Clip(recorded.Attempts), Outcomes: slices.Clip(recorded.Outcomes)}
	extended.AddEvent(history.Event{Attempt: reads, Outcome: &history.Outcome{ID: reads.ID, Committed: true, Time: s.recorder.GetTime()}})
	return history.Check(extended, history.Options{}).Err()
}
