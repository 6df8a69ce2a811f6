package server

import (
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// maxUnappliedReplayBytes bounds the replayed entries that wait for the bases of their deltas.
const maxUnappliedReplayBytes = 16 << 20

// replayer passes the write-ahead log to a node. No event loop runs yet, so it also runs the node's reads of the store,
// many at a time.
type replayer struct {
	node          *node.Node
	reads         []asyncWork
	replayedBytes int // since the last reads
}

// asyncWork is the arguments of node.Environment.RunAsync.
type asyncWork struct {
	work func() error
	done func()
}

func (r *replayer) replayBatch(batch *wire.LogBatch) error {
	if err := r.node.Replay(batch); err != nil {
		return err
	}
	if r.replayedBytes += batch.SizeVT(); r.replayedBytes < maxUnappliedReplayBytes {
		return nil
	}
	return r.finishReads()
}

// finishReads returns once the node has no read left. Each completion may start more.
func (r *replayer) finishReads() error {
	for r.replayedBytes = 0; len(r.reads) > 0; {
		started := r.reads
		r.reads = nil
		var group errgroup.Group
		var nextIndex atomic.Int64
		for range min(workerCount, len(started)) { // a goroutine per read would spend a third of its time growing its stack
			group.Go(func() (err error) {
				for index := nextIndex.Add(1) - 1; err == nil && index < int64(len(started)); index = nextIndex.Add(1) - 1 {
					err = started[index].work()
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for _, read := range started {
			read.done()
		}
	}
	return nil
}
