package frontend

import "testing"

func TestLargeRequestIsAdmittedBesideOthersUntilTheBudgetIsUsed(t *testing.T) {
	const limitBytes = 1 << 20
	budgets, client := startReadLeaders(nil).frontend.admission, &session{}
	budgets.limits = &Limits{Requests: 8, RequestsPerClient: 8, RequestBytes: limitBytes}
	for index, sizeBytes := range []int{100, limitBytes, 100} {
		op := new(operation)
		op.session, op.bytes = client, sizeBytes
		if failure := budgets.admit(op); (failure == nil) != (index < 2) {
			t.Errorf("request %d of %d bytes has the failure %v", index, sizeBytes, failure)
		}
	}
}

func TestCallsInProgressLeaveRoomForOtherRequestsClientsAndFunctions(t *testing.T) {
	for _, callBytes := range []int{10, 256 << 10} {
		budgets := startReadLeaders(nil).frontend.admission
		budgets.limits = &Limits{Requests: 256, RequestsPerClient: 1 << 20, RequestBytes: 16 << 20}
		budgets.calls = newCallBudget(budgets.limits)
		admit := func(client *session, functionHash uint64, sizeBytes int) bool {
			op := new(operation)
			op.session, op.bytes, op.isCall, op.functionHash = client, sizeBytes, functionHash != 0, functionHash
			return budgets.admit(op) == nil
		}
		first, second := &session{}, &session{}
		for _, step := range []struct {
			client       *session
			functionHash uint64
		}{{first, 1}, {second, 1}, {first, 2}, {first, 3}} {
			admittedCount := 0
			for admit(step.client, step.functionHash, callBytes) {
				admittedCount++
			}
			if admittedCount == 0 || admittedCount > budgets.limits.Requests {
				t.Errorf("%d calls of function %d with %d bytes were admitted, expected 1 to %d", admittedCount, step.functionHash, callBytes, budgets.limits.Requests)
			}
			if !admit(second, 0, 100) {
				t.Errorf("calls of function %d with %d bytes get another request refused", step.functionHash, callBytes)
			}
		}
	}
}
