package sim

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestIndexAuditOmitsTheAbortedRunOfACommittedAttempt(t *testing.T) {
	t.Parallel()
	buildLog := func(run uint64, key string, decision byte) *shardAudit {
		vote := &wire.Vote{AttemptTime: 1, AttemptNonce: 2, Run: run, Part: &wire.Part{Writes: []*wire.Write{{Key: key}}}}
		return &shardAudit{votes: []*auditedVote{{Vote: vote, decision: decision}}}
	}
	logs := []*shardAudit{buildLog(1, "entry", abortEntry), buildLog(2, "object", commitEntry)}
	writes := collectCommittedWrites(logs)[wire.AttemptID{Time: 1, Nonce: 2}]
	if len(writes) != 1 || writes[0].Key != "object" {
		t.Fatalf("the attempt's writes are %v, expected only that of the committed run", writes)
	}
}
