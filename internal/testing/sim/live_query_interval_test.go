package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Every frame is followed by a cut that waits for a new member's page, and nothing advances it until the next is due.
func TestLiveQueryWithALongIntervalStaysCurrent(t *testing.T) {
	t.Parallel()
	const expectedFrameCount = 3
	newLiveIndexScenario(func(s *simulation, _ *indexAdministration) {
		frameCount, reader, writer := 0, s.addClient(0), s.addClient(0)
		writtenAt := map[string]time.Duration{}
		reader.startTask(func(t *task) {
			query := txn.Query{Index: "slot", Start: 0, Reverse: true, Limit: 5}
			watcher, err := reader.engine.Watch(t, txn.WatchOptions{Query: &query, Interval: 6 * time.Second})
			if err != nil {
				s.failf("opening the watch: %w", err)
				return
			}
			defer watcher.Close()
			for frameCount < expectedFrameCount && !t.isStopped {
				t.deadline = s.now + 100*time.Millisecond
				if frame, err := watcher.Next(t); err == nil {
					if frameCount++; frameCount > 1 && s.now-writtenAt[frame.Members[0]] > 2*time.Second {
						s.failf("the newest member of frame %d was written at %v", frameCount, writtenAt[frame.Members[0]])
					}
				} else if frameCount > 0 && !watcher.IsCurrent() {
					s.failf("the watcher is not current after frame %d: %w", frameCount, err)
					return
				}
			}
		})
		writer.startTask(func(t *task) {
			for number := 0; frameCount < expectedFrameCount && !t.isStopped; number++ {
				put := func(tx *txn.Tx) error {
					writtenAt[fmt.Sprint("slot/", number)] = s.now
					return tx.Put(fmt.Sprint("slot/", number), fmt.Appendf(nil, `{"slot":%d}`, number))
				}
				if err := writer.engine.Run(t, txn.Options{}, put); err != nil && !t.isStopped {
					s.failf("write %d: %w", number, err)
				}
			}
		})
		s.waitUntil("the frames", 30*time.Second, func() error {
			if frameCount < expectedFrameCount {
				return fmt.Errorf("got %d, expected %d", frameCount, expectedFrameCount)
			}
			return nil
		})
	}).run(t)
}
