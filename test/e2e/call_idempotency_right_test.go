package e2e

import (
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func TestReaderStoresNoCallResultUnderAnIdempotencyKey(t *testing.T) {
	c := startSecuredCluster(t)
	c.deployCallFunctions(t)
	idempotencyKey := qgraph.WithIdempotencyKey("key")
	for name, calls := range map[string][]string{"reader": nil, "other-caller": {"increment"}} {
		client := c.connectAs(t, name, auth.Rights{Read: []string{"public/"}, Call: calls})
		expectResult(t, client, name, "get-caller", "public/1")
		expectCallError(t, client, qgraph.ErrPermissionDenied, "get-caller", "public/1", idempotencyKey)
	}
	for name, rights := range map[string]auth.Rights{"writer": {Write: []string{"own/"}}, "caller": {Call: []string{"get-caller"}}} {
		expectResult(t, c.connectAs(t, name, rights), name, "get-caller", "own/1", idempotencyKey)
	}
}
