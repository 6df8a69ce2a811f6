package server

import (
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
		group.SetLimit(workerCount)
		for _, read := range started {
			group.Go(read.work)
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
