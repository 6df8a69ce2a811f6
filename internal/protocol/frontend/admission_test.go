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
