package route

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// Parking is embedded in a request that may have to wait for a shard's leader.
type Parking struct{ isParked bool }

// Park counts a request as waiting for a leader, or returns a failure if MaxParkedCount others are.
// A dead shard therefore cannot use up the request budget of the healthy ones.
func (t *Table) Park(request *Parking) *wire.Failure {
	switch {
	case request.isParked:
	case t.parkedCount >= t.MaxParkedCount:
		t.process.Counters.OverloadRefusals++
		return wire.NewFailure(wire.Code_CODE_RETRY, "%d requests are already waiting for a shard's leader", t.parkedCount)
	default:
		request.isParked = true
		t.parkedCount++
	}
	return nil
}

// CountParked returns the number of requests that wait for a leader.
func (t *Table) CountParked() int { return t.parkedCount }

// Unpark reverses Park. It does nothing if request is not parked.
func (t *Table) Unpark(request *Parking) {
	if request.isParked {
		request.isParked = false
		t.parkedCount--
	}
}
