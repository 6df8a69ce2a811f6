package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
)

// Each lock has the oldest priority and the longest lease, and is granted before the previous one expires.
func TestSeriesOfLocksWithReadsDoesNotStarveAWriter(t *testing.T) {
	t.Parallel()
	const lockInterval, writerTimeout = 500 * time.Millisecond, 6 * advisory.MaxLease
	s := startSingleLeaderCluster(t)
	s.mustCommit(t, s.putValue("old", 0))
	reader := s.addClient(0)
	requestLock := func() *wire.Response {
		lock := &wire.LockRequest{
			Member: s.random.Uint64(), Priority: 1, RunUs: uint32(time.Minute.Microseconds()),
			Parts: []*wire.Part{{Reads: []*wire.Read{{Key: s.findKey(0)}}}},
		}
		return s.exchangeRequest(t, reader, &wire.Request{Operation: &wire.Request_Lock{Lock: lock}})
	}
	if response := requestLock(); response.Grant == nil {
		t.Fatalf("the first lock request gave %v, expected a grant", response)
	}
	getResult := s.startTransaction(nil, writerTimeout, s.putValue("new", 0))
	isDone, err := getResult()
	for ; !isDone; isDone, err = getResult() {
		s.runFor(lockInterval)
		requestLock()
	}
	s.mustCommit(t, s.putValue("after the last lock", 0))
	if err != nil {
		t.Errorf("the writer got %v during the series of locks", err)
	}
}
