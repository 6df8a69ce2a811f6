package auth

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestOnlyOwnCommitsAreAcknowledged(t *testing.T) {
	commit := func(id, nonce uint64) *wire.Request {
		return &wire.Request{Id: id, Operation: &wire.Request_Commit{Commit: &wire.Commit{AttemptNonce: nonce, Parts: []*wire.Part{{Shard: 7}}}}}
	}
	var filter AcknowledgementFilter
	filter.FilterRequests(&wire.RequestBatch{Requests: []*wire.Request{commit(1, 1), commit(2, 2), commit(3, 3), {Id: 3}, {Id: 4}, commit(4, 4), commit(5, 5)}})
	filter.ObserveResponses(&wire.ResponseBatch{Responses: []*wire.Response{{Id: 1}, {Id: 2, Failure: &wire.Failure{}}, {Id: 3}, {Id: 4}}})
	batch := &wire.RequestBatch{Acknowledgements: []*wire.Acknowledge{{AttemptNonce: 1, Shard: 8}}}
	for nonce := range uint64(7) {
		batch.Acknowledgements = append(batch.Acknowledgements, &wire.Acknowledge{AttemptNonce: nonce, Shard: 7})
	}
	filter.FilterRequests(batch)
	if passed := batch.Acknowledgements; len(passed) != 1 || passed[0].AttemptNonce != 1 || passed[0].Shard != 7 {
		t.Errorf("acknowledgements %v passed, expected only that of nonce 1 on shard 7", passed)
	}
}
