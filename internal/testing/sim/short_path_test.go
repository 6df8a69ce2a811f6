package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// countDuring returns the growth of a counter over all servers while c commits function.
func (s *simulation) countDuring(t *testing.T, name string, c *client, function func(*txn.Tx) error) uint64 {
	sumCounters := func() (sum uint64) {
		for _, v := range s.servers {
			sum += v.processes[0].node.GetStatus().Counters[name]
		}
		return sum
	}
	before, err := sumCounters(), errors.New("the transaction has not ended")
	s.startTask(func(running *task) { err = c.engine.Run(running, txn.Options{}, function) })
	if s.runFor(time.Second); err != nil {
		t.Fatal(err)
	}
	return sumCounters() - before
}

func TestTransactionOnOneShardTakesTheShortPath(t *testing.T) {
	t.Parallel()
	s := startContendedCluster(t, 500*time.Microsecond)
	c := s.addClient(0)
	s.countDuring(t, "requests", c, func(tx *txn.Tx) error {
		return errors.Join(tx.Put("{d}/truck", nil, txn.Ref{Label: "load", Key: "{d}/coils"}), tx.Put("{d}/coils", nil))
	})
	followRef := func(tx *txn.Tx) error {
		truck, err := tx.Get("{d}/truck")
		if err == nil {
			_, err = tx.Get(truck.Refs[0].Key)
		}
		return errors.Join(err, tx.Add("{d}/truck", "trips", 1))
	}
	// The first transaction shows the client that it follows the label.
	for _, expected := range []uint64{3, 2} {
		if count := s.countDuring(t, "requests", c, followRef); count != expected {
			t.Errorf("the transaction took %d requests, expected %d", count, expected)
		}
	}
	if count := s.countDuring(t, "single_entry_commits", c, followRef); count != 1 {
		t.Errorf("%d commits took one log entry, expected 1", count)
	}
}
