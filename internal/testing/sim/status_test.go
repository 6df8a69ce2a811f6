package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A server encodes its status outside the event loop, and panics if the size changes meanwhile.
func TestStatusSharesNoMemoryWithTheNode(t *testing.T) {
	t.Parallel()
	s := startContendedCluster(t, time.Millisecond)
	for p := range s.allProcesses {
		status := p.node.GetStatus()
		expected := status.CloneVT()
		for _, replica := range status.Replicas {
			replica.Configuration.Voters[0].Incarnation++
		}
		if len(status.Replicas) == 0 || !wire.Equal(p.node.GetStatus(), expected) {
			t.Fatalf("%v has %d replicas, or a change of its status has changed them", p, len(status.Replicas))
		}
	}
}
