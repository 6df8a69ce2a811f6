package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestUpdateThatReadsAHotObjectGetsItsUniqueViolation(t *testing.T) {
	t.Parallel()
	var violation error
	runQuietScript(t, 1, func(*node.Limits) {}, func(s *simulation) {
		const writerCount, timeout = 6, 3 * time.Second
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
		err := s.runTransaction(nil, timeout, func(tx *txn.Tx) error {
			_, err := tx.GetMany("depot")
			return errors.Join(err, putSlot(tx, "slot/second", 1))
		})
		if !errors.Is(err, txn.ErrUniqueViolation) {
			violation = fmt.Errorf("the update returned %v, expected a unique violation", err)
		}
		isWriting = false
	})
	knownbug.ExpectFailure(t, violation)
}
