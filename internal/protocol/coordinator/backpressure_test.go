package coordinator

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

func TestRefusalOfCallResultsIsNotRepeatedForOtherAttempts(t *testing.T) {
	for _, concernsOnlyResults := range []bool{false, true} {
		table := &Table{process: &nodestate.State{RecentSyncLatency: time.Second}}
		table.recordRefusal(&wire.VoteReply{Shard: 3, Failure: &wire.Failure{Code: wire.Code_CODE_OVERLOADED, ConcernsOnlyResults: concernsOnlyResults}})
		attempt := &row{participants: []participantState{{shard: 1}, {shard: 3}}}
		if failure := table.checkBackpressure(attempt); (failure == nil) != concernsOnlyResults {
			t.Errorf("after a refusal with ConcernsOnlyResults %t, another attempt got %v", concernsOnlyResults, failure)
		}
	}
}
