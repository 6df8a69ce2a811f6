package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

var errMemberFailed = errors.New("the member's own error")

// batchMember lengthens the hot object by one byte, and writes a marker of its own.
type batchMember struct {
	marker        string
	expectedError error // errMemberFailed, txn.ErrBound or nil
	seen          txn.Object
	stats         txn.Stats
	err           error
}

func (m *batchMember) run(tx *txn.Tx) (err error) {
	if m.seen, err = tx.Get("hot"); err != nil {
		return err
	}
	// This read is new in each run, so contexts can end between two members' turns.
	if _, err := tx.GetMany(fmt.Sprint("absent/", len(m.seen.Value))); err != nil {
		return err
	}
	err = errors.Join(tx.Put("hot", append(slices.Clone(m.seen.Value), 0)), tx.Put(m.marker, nil))
	if errors.Is(m.expectedError, txn.ErrBound) {
		return errors.Join(err, tx.Add(m.marker, "n", 1, txn.Max(0)))
	}
	return errors.Join(err, m.expectedError)
}

// Some members fail, and the contexts of others end at any step of their batch. Pending attempts are resolved only
// after all but the retained records have been dropped.
func TestBatchMembersGetTheirOwnOutcomes(t *testing.T) {
	t.Parallel()
	const burstCount, burstLength = 12, 8
	scenario{configure: func(c *config) {
		configureSize(3, 1, 8)(c)
		c.transactionCount, c.watcherCount, c.takesSnapshots = 1, 0, false
		c.acknowledgementLoss, c.limits.OutcomeRetention, c.limits.RequestsPerClient = 0, time.Hour, 1024
	}, counters: []string{"sim_batches"}, script: func(s *simulation) {
		if err := s.runTransaction(nil, 0, func(tx *txn.Tx) error { return tx.Put("hot", nil) }); err != nil {
			s.failf("the set-up failed: %w", err)
		}
		var members []*batchMember
		c, commitLatency := s.addClient(1<<20), s.config.getCommitLatency()
		for range burstCount {
			for range burstLength {
				m := &batchMember{marker: fmt.Sprint("marker/", len(members))}
				if members = append(members, m); s.random.drawBool(0.2) {
					m.expectedError = drawElement(s.random, errMemberFailed, errMemberFailed, txn.ErrBound)
				}
				timeout := drawElement(s.random, 0, time.Duration(s.random.Int64N(int64(10*commitLatency))))
				options := txn.Options{Stats: &m.stats}
				s.startTask(func(running *task) { m.err = (&caller{c, running, timeout}).Run(options, m.run) })
			}
			s.runFor(400 * time.Millisecond)
		}
		s.runFor(10 * time.Second)
		checker := s.startTask(func(running *task) { s.checkBatchMembers(&caller{client: c, task: running}, members) })
		for !checker.isFinished {
			s.runFor(pollInterval)
		}
	}}.run(t)
}

func (s *simulation) checkBatchMembers(c *caller, members []*batchMember) {
	var seen []txn.Object
	for _, m := range members {
		isCommitted, err := m.err == nil, error(nil)
		switch pending, isPending := errors.AsType[*txn.PendingError](m.err); {
		case isPending:
			isCommitted, err = c.Resolve(pending.Attempt)
		case errors.Is(m.err, m.expectedError):
			seen = append(seen, m.seen)
		case !errors.Is(m.err, context.DeadlineExceeded):
			s.failf("%s returned %v, expected %v", m.marker, m.err, m.expectedError)
		}
		if m.err != nil && m.stats.Clock != nil {
			s.failf("%s returned %v with Stats.Clock %v, expected nil", m.marker, m.err, m.stats.Clock)
		}
		readError := c.Run(txn.Options{}, func(tx *txn.Tx) error { _, err := tx.Get(m.marker); return err })
		if err != nil || isCommitted != (readError == nil) {
			s.failf("%s returned %v and has committed=%t (%v), but its read returns %v", m.marker, m.err, isCommitted, err, readError)
		}
	}
	for _, earlier := range seen {
		for _, later := range seen {
			if len(earlier.Value) < len(later.Value) && earlier.Version() >= later.Version() {
				s.failf("write %d has the version %d, and write %d has %d",
					len(earlier.Value), earlier.Version(), len(later.Value), later.Version())
			}
		}
	}
}

// Members that fail keep the object that they have read. Some ask for its version at once, and others after the batch.
func TestBatchShowsOneVersionPerWrite(t *testing.T) {
	t.Parallel()
	scenario{configure: func(c *config) {
		configureSize(3, 1, 8)(c)
		c.transactionCount, c.watcherCount, c.takesSnapshots, c.limits.RequestsPerClient = 1, 0, false, 1024
	}, counters: []string{"sim_batches"}, script: func(s *simulation) {
		versionByLength, c := map[int]uint64{}, s.addClient(1<<20)
		recordVersion := func(object txn.Object, version uint64) {
			if earlier, found := versionByLength[len(object.Value)]; found && earlier != version {
				s.failf("write %d has the versions %d and %d", len(object.Value), earlier, version)
			}
			versionByLength[len(object.Value)] = version
		}
		for round := range 12 {
			limit := len(versionByLength) + 3
			for index := range 8 {
				s.startTask(func(running *task) {
					var seen txn.Object
					var version uint64
					err := (&caller{client: c, task: running}).Run(txn.Options{}, func(tx *txn.Tx) error {
						objects, err := tx.GetMany("hot")
						if err != nil {
							return err
						}
						if seen = objects[0]; index%2 == 0 {
							version = seen.Version()
						}
						if len(seen.Value) >= limit {
							return errMemberFailed
						}
						if round%2 == 0 { // the front end then changes the commit's parts
							err = errors.Join(tx.Put("moved", nil), tx.SetGroup("moved", fmt.Sprint(limit)))
						}
						return errors.Join(err, tx.Put("hot", append(slices.Clone(seen.Value), 0)))
					})
					if err == nil || errors.Is(err, errMemberFailed) {
						recordVersion(seen, cmp.Or(version, seen.Version()))
					}
				})
			}
			s.runFor(400 * time.Millisecond)
		}
	}}.run(t)
}
