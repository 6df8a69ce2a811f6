package connpool

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A controller of cluster version 2 has stored the cluster's own ID if it restored its own backup.
func TestClusterThatIsItsOwnAncestorKeepsItsClients(t *testing.T) {
	welcome := &wire.Welcome{ClusterId: 1, ShardCount: 1, CopiedClusterIds: []uint64{1}}
	if err := (dialTarget{clusterID: 1}).checkWelcome("server", welcome); err != nil {
		t.Error(err)
	}
}
