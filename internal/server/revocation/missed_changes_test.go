package revocation

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestRevokeIsNotConfirmedWhileAServerOfAnOlderReleaseIsDown(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster() // of cluster version 1
		delete(c.replicators, "s5")
		c.isolatedNames.Store("s5", true)
		var violation error
		if _, failure := c.replicators["s1"].HandleChange(t.Context(), &wire.RevocationChange{Name: "alice", IsRevoked: true}); failure == nil {
			violation = errors.New("the revoke has succeeded, although s5 will never apply it")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestRevokeWithoutAMajorityOutranksAMissedUnrevoke(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		changeRevocation := func(server string, isRevoked, expectsSuccess bool) {
			_, failure := c.replicators[server].HandleChange(t.Context(), &wire.RevocationChange{Name: "alice", IsRevoked: isRevoked})
			if (failure == nil) != expectsSuccess {
				t.Fatalf("the change at %s returned %v, expected success: %t", server, failure, expectsSuccess)
			}
		}
		changeRevocation("s2", true, true)
		c.isolatedNames.Store("s1", true)
		changeRevocation("s2", false, true)
		changeRevocation("s1", true, false)
		c.isolatedNames.Clear()
		c.replicators["s1"].CatchUp(t.Context())
		var violation error
		if !c.replicators["s1"].List.IsRevoked("alice") {
			violation = errors.New("the earlier unrevoke has undone the revoke")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
