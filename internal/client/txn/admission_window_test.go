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

func TestLimitStaysBelowTheRequestsThatServersAccept(t *testing.T) {
	const requestsPerClient = 4096
	var grants grantTable
	for serverCount := int64(1); serverCount <= 3; serverCount++ {
		limit, _ := grants.recordGrant(0, Destination{Server: uint32(serverCount)}, &wire.Response{TransactionLimit: 60_000})
		if expected := serverCount * requestsPerClient; limit >= expected || limit <= expected/2 {
			t.Errorf("the limit with %d servers is %d, expected a little under %d", serverCount, limit, expected)
		}
	}
}
