package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// startWritersBesideATakenSlot stores slot 1 under a unique index, and overwrites the object depot without a pause.
func (s *simulation) startWritersBesideATakenSlot() (stop func()) {
	const writerCount = 6
	indexes := &indexAdministration{simulation: s, pageSize: 4}
	indexes.runToCompletion("the build", &wire.IndexRequest{Create: &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}, IsUnique: true}})
	s.checkClientError(s.runTransaction(nil, 0, func(tx *txn.Tx) error { return putSlot(tx, "slot/first", 1) }))
	isWriting := true
	for range writerCount {
		c := s.addClient(0)
		c.startTask(func(t *task) {
			for isWriting && t.Err() == nil {
				s.checkClientError(c.engine.Run(t, txn.Options{}, func(tx *txn.Tx) error { return tx.Put("depot", fmt.Append(nil, s.now)) }))
			}
		})
	}
	s.runFor(100 * time.Millisecond)
	return func() { isWriting = false }
}

func TestUpdateThatReadsAHotObjectGetsItsUniqueViolation(t *testing.T) {
	t.Parallel()
	var violation error
	runQuietScript(t, 1, func(*node.Limits) {}, func(s *simulation) {
		const timeout = 3 * time.Second
		stopWriters := s.startWritersBesideATakenSlot()
		err := s.runTransaction(nil, timeout, func(tx *txn.Tx) error {
			_, err := tx.GetMany("depot")
			return errors.Join(err, putSlot(tx, "slot/second", 1))
		})
		if !errors.Is(err, txn.ErrUniqueViolation) {
			violation = fmt.Errorf("the update returned %v, expected a unique violation", err)
		}
		stopWriters()
	})
	if violation != nil {
		t.Error(violation)
	}
}

// The update meets the violation while the hot object changes, so its later attempts keep their lock. Those
// must commit once the value is free, also if the update frees it itself.
func TestUpdateThatHasMetAViolationCommitsOnceTheValueIsFree(t *testing.T) {
	t.Parallel()
	for name, freeValue := range map[string]func(*txn.Tx) error{
		"it takes another value": func(tx *txn.Tx) error { return putSlot(tx, "slot/second", 2) },
		"it deletes the owner":   func(tx *txn.Tx) error { return tx.Delete("slot/first") },
	} {
		t.Run(name, func(t *testing.T) {
			runQuietScript(t, 8, func(*node.Limits) {}, func(s *simulation) {
				stopWriters := s.startWritersBesideATakenSlot()
				defer stopWriters()
				err := s.runTransaction(nil, 3*time.Second, func(tx *txn.Tx) error {
					_, err := tx.GetMany("depot")
					if err = errors.Join(err, putSlot(tx, "slot/second", 1)); err == nil && s.sumCounter("unique_violations") > 0 {
						err = freeValue(tx)
					}
					return err
				})
				if err != nil {
					s.failf("the update returned %w, expected a commit", err)
				}
			})
		})
	}
}
