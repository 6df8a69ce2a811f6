package callworker

import (
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/sequencer"
)

// RequestLock implements sequencer.Environment.
func (q *queue) RequestLock(lock *sequencer.Lock) {
	lock.Request.Member = q.worker.runtime.DrawRandom()
	q.worker.submitRequest(&wire.Request{Operation: &wire.Request_Lock{Lock: lock.Request}}, func(response *wire.Response) {
		granted := wire.Copy(response)
		finishRequest := func(items []*wire.Item) {
			now := q.lock()
			defer q.unlock()
			q.sequencer.FinishLockRequest(lock, granted.Grant, items, now)
		}
		// A batch uses no prepared value. This read waits for the decision of the lock's previous holder.
		read := &wire.ReadRequest{Transaction: granted.Grant.GetLock(), SkipsCache: true}
		for _, item := range granted.Items {
			if item.SpeculativeBallot != 0 && len(read.Keys) < keyspace.MaxKeysPerRead {
				read.Keys = append(read.Keys, item.Key)
			}
		}
		if len(read.Keys) == 0 {
			finishRequest(granted.Items)
			return
		}
		q.worker.submitRequest(&wire.Request{Operation: &wire.Request_Read{Read: read}}, func(response *wire.Response) {
			finishRequest(append(granted.Items, wire.Copy(response).Items...))
		})
	})
}

// ReleaseLock implements sequencer.Environment.
func (q *queue) ReleaseLock(grant *wire.LockGrant) {
	q.worker.runtime.PostRelease(&wire.Release{Transaction: grant.Lock, Shards: grant.Shards})
}
