package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Each board has the keys of another group, and one key on another shard. A message takes 1 ms. Resolved times come every
// 50 ms, which alone makes a first frame or a change wait for about 40 ms.
func TestSessionServerAddsNoTicksToTheDelayOfFrames(t *testing.T) {
	t.Parallel()
	const boardCount, keyCount, maxMeanDelay = 60, 113, 95 * time.Millisecond
	s := startBoardCluster(t, 9, 64)
	var openingTime, changeTime, moveTime time.Duration
	for index := range boardCount {
		group, expected := fmt.Sprint("depot", index), map[string]string{}
		keys := listNumberedKeys(group+"/", keyCount)
		err := s.runTransaction(s.servers[:1], livenessTimeout, applyToKeys(keys, func(tx *txn.Tx, key string) error {
			if expected[key] = "first"; key == keys[1] {
				return errors.Join(tx.Put(key, []byte("first")), tx.SetGroup(key, "other"+group))
			}
			return errors.Join(tx.Put(key, []byte("first")), tx.SetGroup(key, group))
		}))
		if err != nil {
			t.Fatal(err)
		}
		var b *board
		measureFrameDelay := func(value string, start func()) time.Duration {
			s.runFor(s.random.drawDuration(100*time.Millisecond, 200*time.Millisecond))
			startedAt := s.now
			start()
			s.waitForBoards([]*board{b}, expected)
			return (b.shownAt[value] - startedAt) / boardCount
		}
		write := func(value string) { s.writeBoardValues(s.servers[:1], map[string]string{keys[0]: value}, expected) }
		openingTime += measureFrameDelay("first", func() { b = s.startBoard(txn.WatchOptions{Keys: keys}, s.servers[1:]) })
		changeTime += measureFrameDelay("second", func() { write("second") })
		moveTime += measureFrameDelay("third", func() {
			b.client.startTask(func(running *task) { b.client.getPool().ChangeSessionServer(running, s.now) })
			write("third")
		})
	}
	t.Logf("the mean delays are %v for a first frame, %v for a change, and %v for one during a move", openingTime, changeTime, moveTime)
	if max(openingTime, moveTime) > maxMeanDelay {
		t.Errorf("a first frame took %v and a change during a move %v, expected at most %v", openingTime, moveTime, maxMeanDelay)
	}
}
