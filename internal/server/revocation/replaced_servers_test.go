package revocation

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestRevocationNeedsNoReplacedServer(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		c.replicators["s1"].GetLayout().Shards = []*wire.ReplicaSet{{Servers: []uint32{1, 2, 3}}}
		for _, name := range []string{"s3", "s4", "s5"} {
			c.isolatedNames.Store(name, true)
		}
		_, failure := c.replicators["s1"].HandleChange(t.Context(), &wire.RevocationChange{Name: "alice", IsRevoked: true})
		if !c.replicators["s2"].List.IsRevoked("alice") {
			t.Fatal("s2 accepts the revoked name")
		}
		var violation error
		if failure.GetCode() == wire.Code_CODE_UNAVAILABLE {
			violation = errors.New(failure.Message)
		} else if failure != nil {
			t.Fatalf("got %v, expected success or unavailable", failure)
		}
		knownbug.ExpectFailure(t, violation)
	})
}
