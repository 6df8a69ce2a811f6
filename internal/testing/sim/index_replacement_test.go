package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// rotateSlots keeps slotCount objects with distinct slots, and checks that the index serves them and refuses a duplicate.
func (s *simulation) rotateSlots(c *client, t *task, slotCount int) {
	run := func(options txn.Options, function func(*txn.Tx) error) error {
		return (&caller{c, t, 0}).Run(options, function)
	}
	for s.isInjectingFaults && t.sleep(s.random.drawAround(50*time.Millisecond)) == nil {
		offset := s.random.IntN(1000)
		err := run(txn.Options{}, func(tx *txn.Tx) (err error) {
			for number := range slotCount {
				err = errors.Join(err, putSlot(tx, fmt.Sprint("slot/", number), offset+number))
			}
			return err
		})
		if err != nil {
			s.checkClientError(err)
			continue
		}
		var count int
		err = run(txn.Options{ReadOnly: true}, func(tx *txn.Tx) (err error) {
			count, err = tx.Count(txn.Query{Index: "slot"})
			return err
		})
		if errors.Is(err, txn.ErrInvalid) || err == nil && count != slotCount {
			s.failf("the count is %d with the error %v, expected %d", count, err, slotCount)
		}
		err = run(txn.Options{}, func(tx *txn.Tx) error {
			object, err := tx.Get("slot/0")
			return errors.Join(err, tx.Put("slot/copy", object.Value))
		})
		if err == nil {
			s.failf("a duplicate has been committed")
		}
	}
}

func TestIndexIsServedAndEnforcedDuringItsReplacement(t *testing.T) {
	t.Parallel()
	const slotCount = 3
	scenario{faults: []string{"crash", "partition", "lost_reply"}, counters: []string{"sim_replaced_indexes"}, script: func(s *simulation) {
		indexes, readyID := &indexAdministration{simulation: s, pageSize: 4}, uint64(0)
		s.indexes = indexes // finishLoad waits for its task
		for range 2 {
			c := s.addClient(0)
			c.startTask(func(t *task) {
				for readyID == 0 && s.isInjectingFaults && t.sleep(pollInterval) == nil {
				}
				s.rotateSlots(c, t, slotCount)
			})
		}
		indexes.startLoop(func(c *client, t *task) (time.Duration, error) {
			hasWork, err := indexes.newBuilder(c).Step(t)
			if err != nil || hasWork && s.random.drawBool(0.9) {
				return time.Millisecond, err
			}
			definition := &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}, IsUnique: true, PartitionCount: 2 + s.random.Uint32N(3)}
			statuses, err := indexes.sendRequest(c, t, &wire.IndexRequest{Create: definition, Replaces: true})
			if len(statuses) > 0 && statuses[0].State == wire.IndexState_INDEX_STATE_READY && statuses[0].Id != readyID {
				s.counters["sim_replaced_indexes"] += min(readyID, 1)
				readyID = statuses[0].Id
			}
			return time.Millisecond, err
		})
		s.runFor(s.config.faultPhase)
	}}.run(t)
}
