package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// runView returns the error of a view of key through c, whose deadline is timeLimit.
func (s *simulation) runView(c *client, key string, timeLimit time.Duration) (err error) {
	viewing := s.startTask(func(running *task) {
		err = (&caller{c, running, timeLimit}).Run(txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
			_, err := tx.Get(key)
			return err
		})
	})
	for !viewing.isFinished {
		s.runFor(time.Millisecond)
	}
	return err
}

func TestViewFailsAsUnavailableWithoutAMajorityAndWithoutAnyServer(t *testing.T) {
	t.Parallel()
	const timeLimit = 20 * time.Second
	s := startClusterWithCache(t, 1<<20)
	s.mustCommit(t, s.putValue("value", 0))
	c := s.addClient(1 << 20)
	if err := s.runView(c, s.findKey(0), timeLimit); err != nil {
		t.Fatal(err)
	}
	for _, failed := range [][]*server{s.servers[1:], s.servers[:1]} {
		for _, v := range failed {
			s.killServer(v, false, time.Hour)
		}
		if err := s.runView(c, s.findKey(0), timeLimit); !errors.Is(err, txn.ErrUnavailable) {
			t.Errorf("got %v, expected ErrUnavailable within %v", err, timeLimit)
		}
	}
}

func TestViewOfAnObjectWithoutAnIntactCopyFailsAsUnavailable(t *testing.T) {
	t.Parallel()
	const timeLimit = 10 * time.Second
	s := startClusterWithCache(t, 1)
	s.mustCommit(t, applyToKeys([]string{"a", "b"}, func(tx *txn.Tx, key string) error { return tx.Put(key, nil) }))
	for p := range s.allProcesses {
		p.handleInput(0, func() { p.node.RequestCheckpoint(func() {}) })
	}
	s.runFor(time.Second)
	for _, v := range s.servers {
		v.damageBody("a")
	}
	c := s.addClient(0)
	if err := s.runView(c, "a", timeLimit); !errors.Is(err, txn.ErrUnavailable) || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("got %v, expected ErrUnavailable for the damage within %v", err, timeLimit)
	}
	if err := s.runView(c, "b", timeLimit); err != nil {
		t.Errorf("got %v, expected the intact object within %v", err, timeLimit)
	}
}
