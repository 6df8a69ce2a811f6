package route

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// Parking is embedded in a request that may have to wait for a shard's leader.
type Parking struct {
	isParked  bool
	byteCount int
}

// Park counts a request of byteCount as waiting for a leader, or returns a failure if others use MaxParkedCount or MaxParkedBytes.
// A dead shard therefore cannot use up the request budget of the healthy ones.
func (t *Table) Park(request *Parking, byteCount int) *wire.Failure {
	switch {
	case request.isParked:
	case t.parkedCount >= t.MaxParkedCount || t.parkedBytes >= t.MaxParkedBytes:
		t.process.Counters.OverloadRefusals++
		failure := wire.NewFailure(wire.Code_CODE_RETRY, "%d requests are already waiting for a shard's leader", t.parkedCount)
		failure.LacksLeader = true
		return failure
	default:
		*request = Parking{true, byteCount}
		t.parkedCount++
		t.parkedBytes += byteCount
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
		t.parkedBytes -= request.byteCount
	}
}
