package paxos

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A leader that does not serve yet may have applied no entry, so its checkpoint has no configuration.
func TestRepairWithoutAConfigurationIsRefused(t *testing.T) {
	configuration, err := (&wire.Configuration{Voters: []*wire.Voter{{Server: 1}}}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	leader, follower := new(Replica), new(Replica)
	follower.log.append(append([]byte{configurationEntry}, configuration...), Ballot{})
	if follower.ReplaceMachineState(leader.CaptureChosenState(), func() {}) {
		t.Error("ReplaceMachineState has accepted the state at index 0")
	}
	if follower.log.configurations[0].Configuration == nil {
		t.Error("the first configuration is nil, which IsVoter dereferences")
	}
}
