package inheritance

import (
	"math/rand/v2"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// The simulator's runs are too short for a grantor to drop a grant.
func TestGrantorWithBoundedMemoryGrantsEachRecordOnce(t *testing.T) {
	const requestCount = 2000
	state, random := nodestate.NewState(1, 11, &wire.Layout{}), rand.New(rand.NewPCG(1, 1))
	grantor := NewTable(state, link.NewTable(state, nil))
	isGranted, highestStopTimes := map[[2]uint64]bool{}, map[uint64]uint64{}
	for successor := uint64(1); successor <= requestCount; successor++ {
		server, stopTime := 2+random.Uint64N(2), 1+successor/10+random.Uint64N(3*maxClaimCount)
		request := &wire.Inheritance{StopTime: stopTime, Successor: successor, GrantorIncarnation: 11}
		switch record := [2]uint64{server, stopTime}; {
		case !grantor.grantRecord(uint32(server), request):
			if stopTime > highestStopTimes[server] {
				t.Fatalf("the newest record %v was refused", record)
			}
		case isGranted[record]:
			t.Fatalf("record %v was granted to a second successor", record)
		case !grantor.grantRecord(uint32(server), request):
			t.Fatalf("the repeated request for record %v was refused", record)
		default:
			isGranted[record], highestStopTimes[server] = true, max(highestStopTimes[server], stopTime)
		}
	}
	if count := len(grantor.grants); count != 2*maxClaimCount {
		t.Errorf("the grantor keeps %d grants, expected %d", count, 2*maxClaimCount)
	}
}
