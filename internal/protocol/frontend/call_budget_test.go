package frontend

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestCallsOfManyClientsLeaveRoomForAnotherFunction(t *testing.T) {
	const clientCount, requestLimit = 6, 64
	h := startReadLeaders(nil).frontend
	h.limits.Requests, h.limits.RequestsPerClient = requestLimit, 1<<20
	h.admission.calls = newCallBudget(&h.limits)
	h.RunCall = func(*wire.CallRequest, func(*wire.Response)) {} // an admitted call stays in progress
	countAdmittedCalls := func(client uint32, functionName string) int {
		h.OpenSession(client, Identity{})
		previousCount := h.process.Counters.CallsRun
		for id := range uint64(requestLimit) {
			call := &wire.CallRequest{Name: functionName, Key: "depot", IgnoresLocation: true}
			call.SetAttemptID(h.process.GetClusterTime(), id+1)
			h.HandleRequests(client, wire.NewRequestFrame(&wire.RequestBatch{Requests: []*wire.Request{{Id: id + 1, Operation: &wire.Request_Call{Call: call}}}}))
		}
		return int(h.process.Counters.CallsRun - previousCount)
	}
	totalCount := 0
	for index := range uint32(clientCount) {
		totalCount += countAdmittedCalls(2+index, "wait")
	}
	if otherCount := countAdmittedCalls(2+clientCount, "reassign"); totalCount < requestLimit || totalCount > 2*requestLimit || otherCount < requestLimit/8 {
		t.Errorf("%d calls of one function and %d of another were admitted, expected %d to %d, and at least %d",
			totalCount, otherCount, requestLimit, 2*requestLimit, requestLimit/8)
	}
}
