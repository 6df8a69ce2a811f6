package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The delay runs from the start of a commit to its frame. With 9 servers, some leaders share no shard with a session server.
func TestChangesAreVisibleWithin100Milliseconds(t *testing.T) {
	t.Parallel()
	const commitCount, keyCount, maxDelay = 400, 100, 100 * time.Millisecond
	for _, serverCount := range []int{5, 9} {
		for _, counters := range [][]string{nil, {"load"}} {
			t.Run(fmt.Sprintf("%d_servers/%d_counters", serverCount, len(counters)), func(t *testing.T) {
				t.Parallel()
				s := startBoardCluster(t, serverCount, 8)
				expected := map[string]string{}
				for i := range keyCount {
					expected[fmt.Sprint("truck/", i)] = "first"
				}
				keys := slices.Sorted(maps.Keys(expected))
				s.writeBoardValues(nil, maps.Clone(expected), expected)
				var boards []*board
				for i := range s.servers {
					boards = append(boards, s.startBoard(txn.WatchOptions{Keys: keys, Counters: counters}, s.servers[i:i+1]))
				}
				s.waitForBoards(boards, expected)

				frameCount, peerBatchCount, startedAt := 0, 0, s.now
				s.observeResponses = func(batch *wire.ResponseBatch) { frameCount += len(batch.WatchFrames) }
				s.editPeerBatch = func(*server, *wire.PeerBatch) { peerBatchCount++ }
				writer, committedAt := s.addClient(0), map[string]time.Duration{}
				writing := writer.startTask(func(running *task) {
					for i := 0; i < commitCount && running.sleep(s.random.drawDuration(time.Millisecond, 400*time.Millisecond)) == nil; i++ {
						key, value := keys[i%keyCount], fmt.Sprint(i)
						committedAt[value], expected[key] = s.now, value
						if err := writer.engine.Run(running, txn.Options{}, func(tx *txn.Tx) error { return tx.Put(key, []byte(value)) }); err != nil {
							s.failf("commit %d: %w", i, err)
						}
					}
				})
				for !writing.isFinished {
					s.runFor(time.Second)
				}
				s.waitForBoards(boards, expected)
				var delays []time.Duration
				for _, b := range boards {
					for value, at := range committedAt {
						delays = append(delays, b.shownAt[value]-at)
					}
				}
				slices.Sort(delays)
				p99 := delays[len(delays)*99/100]
				t.Logf("p50 %v, p99 %v, maximum %v; per commit %.2f frames to a board and %.1f batches between servers, in %v", delays[len(delays)/2], p99,
					delays[len(delays)-1], float64(frameCount)/float64(len(delays)), float64(peerBatchCount)/commitCount, s.now-startedAt)
				if delays[0] <= 0 || p99 > maxDelay {
					t.Errorf("the delays start at %v and have a p99 of %v, expected every change within %v", delays[0], p99, maxDelay)
				}
			})
		}
	}
}
