package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// No fault is injected. In each round two transactions compete, and any serial order lets only one write:
//
//	adder:  if flagKey is absent, add 1 to a counter of hotKey.
//	writer: if that counter is 0, read hotKey and create flagKey.
//
// Other clients keep rewriting hotKey's body, so the writer reads a prepared value and gets a dependent vote.
func TestDependentVoteWaitsForUndecidedAdd(t *testing.T) {
	t.Parallel()
	const roundCount, bodyWriterCount = 100, 4
	scenario{configure: func(c *config) {
		configureSize(5, 1, 2)(c)
		c.transactionCount, c.watcherCount, c.takesSnapshots = 1, 0, false
		c.limits.CacheBytes, c.limits.UnsyncedLogBytes = 16<<20, 64<<20
	}, script: func(s *simulation) {
		hotKey, isStopped := s.findKey(0), false
		if err := s.runTransaction(nil, 2*time.Second, s.putValue("0", 0)); err != nil {
			s.failf("creating %s failed: %w", hotKey, err)
		}
		for range bodyWriterCount {
			c := s.addClient(1 << 20)
			s.startTask(func(t *task) {
				for !isStopped && t.Err() == nil {
					_ = c.engine.Run(t, txn.Options{}, func(tx *txn.Tx) error {
						_, err := tx.Get(hotKey)
						return errors.Join(err, tx.Put(hotKey, []byte("1")))
					})
				}
			})
		}
		tag := "0"
		for i := 0; keyspace.FindShard(tag, 2) != 1; i++ {
			tag = fmt.Sprint(i)
		}
		adder, writer := s.addClient(0), s.addClient(0)
		commitLatency := 8 * (s.config.networkLatency + s.config.clientLatency + s.config.diskLatency)
		for round := range roundCount {
			flagKey, counter := fmt.Sprintf("flag/{%s}/%d", tag, round), fmt.Sprint("c", round)
			startTransaction := func(c *client, function func(*txn.Tx) error) *task {
				return s.startTask(func(t *task) {
					_ = t.sleep(time.Duration(s.random.Int64N(int64(commitLatency))))
					_ = c.engine.Run(t, txn.Options{}, function)
				})
			}
			tasks := []*task{
				startTransaction(adder, func(tx *txn.Tx) error {
					if _, err := tx.Get(flagKey); !errors.Is(err, txn.ErrNotFound) {
						return err
					}
					return tx.Add(hotKey, counter, 1)
				}),
				startTransaction(writer, func(tx *txn.Tx) error {
					if value, err := tx.GetCounter(hotKey, counter); err != nil || value != 0 {
						return err
					}
					_, err := tx.Get(hotKey)
					return errors.Join(err, tx.Put(flagKey, nil))
				}),
			}
			for slices.ContainsFunc(tasks, func(t *task) bool { return !t.isFinished }) {
				s.runFor(time.Millisecond)
			}
			var value int64
			var flag []txn.Object
			err := s.runTransaction(nil, 5*time.Second, func(tx *txn.Tx) (err error) {
				if value, err = tx.GetCounter(hotKey, counter); err == nil {
					flag, err = tx.GetMany(flagKey)
				}
				return err
			})
			if err == nil && value != 0 && flag[0].Exists {
				s.failf("write skew in round %d: counter is %d and %s exists, expected only one of them", round, value, flagKey)
			}
		}
		isStopped = true
		s.runFor(time.Second)
	}}.run(t)
}
