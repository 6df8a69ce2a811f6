package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// advanceLink gives "link" and its next target a new value, and empties its previous target.
func advanceLink(tx *txn.Tx) error {
	objects, err := tx.GetMany("link")
	if err != nil {
		return err
	}
	previous := append(objects[0].Value, 0)[:1]
	next := []byte{previous[0] + 1}
	return errors.Join(tx.Put("link", next), tx.Put(formatTargetKey(previous), nil), tx.Put(formatTargetKey(next), next))
}

func formatTargetKey(value []byte) string { return fmt.Sprint("target/", value[0]%8) }

// A rerun reads a target outside its refreshed set. It may keep that only if the link has not advanced again (V4).
func TestViewKeepsOnlyNewReadsThatPrecedeItsRefresh(t *testing.T) {
	t.Parallel()
	const roundCount = 40
	scenario{counters: []string{"view_refreshes", "view_extensions"}, script: func(s *simulation) {
		var tasks []*task
		startRounds := func(options txn.Options, function func(*txn.Tx) error) {
			c := s.addClient(0)
			tasks = append(tasks, s.startTask(func(running *task) {
				for round := range roundCount {
					_ = running.sleep(s.random.drawAround(4 * s.config.networkLatency))
					err := c.engine.Run(running, options, function)
					if err != nil && !errors.Is(err, txn.ErrOverloaded) {
						s.failf("round %d: %w", round, err)
					}
				}
			}))
		}
		startRounds(txn.Options{}, advanceLink)
		startRounds(txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
			links, err := tx.GetMany("link")
			if err != nil || !links[0].Exists {
				return err
			}
			target, err := tx.Get(formatTargetKey(links[0].Value))
			if err == nil && string(target.Value) != string(links[0].Value) {
				return fmt.Errorf("the target has the value %v, expected the link's %v", target.Value, links[0].Value)
			}
			return err
		})
		s.waitForTasks(tasks)
	}}.run(t)
}
