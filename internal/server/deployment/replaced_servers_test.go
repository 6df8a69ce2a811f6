package deployment

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestDeploymentNeedsNoReplacedServer(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		synctest.Wait()
		c.layout.Shards = []*wire.ReplicaSet{{Servers: []uint32{1, 2, 3}}}
		for _, index := range []int{2, 3, 4} {
			c.isolated.Store(index, true)
		}
		var violation error
		if failure := c.deployCode(0, "v1 f"); failure.GetCode() == wire.Code_CODE_UNAVAILABLE {
			violation = errors.New(failure.Message)
		} else if failure != nil {
			t.Fatalf("got %v, expected success or unavailable", failure)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
