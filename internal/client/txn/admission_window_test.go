package txn

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// One saturated server sends nearly all responses, and four others grant much more.
func TestBusySessionServerLimitsTheClientAndAnotherServerOnlyItsWindow(t *testing.T) {
	const lowLimit, highLimit = 50, 5000
	for _, isDirect := range []bool{false, true} {
		var grants grantTable
		var limit int64
		busy := Destination{Server: 1, IsDirect: isDirect}
		for index := range uint32(1000) {
			now := time.Duration(index) * time.Millisecond
			if index%25 == 0 {
				grants.recordGrant(now, Destination{Server: 2 + index%4, IsDirect: true}, &wire.Response{TransactionLimit: highLimit})
			}
			limit, _ = grants.recordGrant(now, busy, &wire.Response{TransactionLimit: lowLimit, IsSaturated: true})
		}
		if hasWindow := grants.findWindow(busy) != nil; hasWindow != isDirect || (limit == highLimit) != isDirect {
			t.Errorf("with IsDirect %t, the client's limit is %d and hasWindow is %t", isDirect, limit, hasWindow)
		}
	}
}
