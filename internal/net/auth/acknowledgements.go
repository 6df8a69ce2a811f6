package auth

import (
	"slices"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

type attemptOnShard struct {
	id    wire.AttemptID
	shard uint32
}

// AcknowledgementFilter lets one session acknowledge only its own commits. Attempt IDs are not
// secret, and acknowledging another client's would make its Resolve report a commit as an abort.
// A dropped acknowledgement only makes the cluster keep an outcome until its retention ends.
// The zero value is ready, a nil filter allows everything, and it is safe for concurrent use.
type AcknowledgementFilter struct {
	mutex     sync.Mutex
	lastID    uint64                    // the highest request ID so far
	sent      map[uint64]attemptOnShard // by request ID
	committed map[attemptOnShard]struct{}
}

// FilterRequests records the commits of batch, and removes the acknowledgements that the session may not send.
func (f *AcknowledgementFilter) FilterRequests(batch *wire.RequestBatch) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	batch.Acknowledgements = slices.DeleteFunc(batch.Acknowledgements, func(acknowledgement *wire.Acknowledge) bool {
		attempt := attemptOnShard{wire.AttemptID{Time: acknowledgement.AttemptTime, Nonce: acknowledgement.AttemptNonce}, acknowledgement.Shard}
		_, isOwn := f.committed[attempt]
		delete(f.committed, attempt)
		return !isOwn
	})
	for _, request := range batch.Requests {
		// With a repeated ID, another request's success could be taken for that of a commit.
		if request.Id <= f.lastID {
			delete(f.sent, request.Id)
			continue
		}
		f.lastID = request.Id
		if id, shard, found := request.FindAttempt(); found {
			insertBounded(&f.sent, request.Id, attemptOnShard{id, shard})
		}
	}
}

// ObserveResponses records which of the session's commits have succeeded.
func (f *AcknowledgementFilter) ObserveResponses(batch *wire.ResponseBatch) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, response := range batch.Responses {
		attempt, found := f.sent[response.Id]
		delete(f.sent, response.Id)
		if found && response.ReportsCommit() {
			insertBounded(&f.committed, attempt, struct{}{})
		}
	}
}
