package revocation

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestRevokeIsNotConfirmedWhileAServerOfAnOlderReleaseIsDown(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		delete(c.replicators, "s5")
		c.isolatedNames.Store("s5", true)
		c.expectUnconfirmedChangesAtVersion1(t, "4 of 5 servers have applied", "CA file", "s5")
	})
}

func TestChangeThatAnOlderReleaseRefusesReportsItsEffect(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		delete(c.replicators, "s5")
		c.expectUnconfirmedChangesAtVersion1(t, "4 of 5 servers have applied", "CA file", "s5")
	})
}

func TestChangeIsNotConfirmedWhileAServerCanBeRolledBack(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		newTestCluster().expectUnconfirmedChangesAtVersion1(t, "5 of 5 servers have applied", "CA file")
	})
}

// expectUnconfirmedChangesAtVersion1 requires that a revoke and an unrevoke fail with expectedTexts, and that each reachable replicator applies them.
func (c *testCluster) expectUnconfirmedChangesAtVersion1(t *testing.T, expectedTexts ...string) {
	c.replicators["s1"].GetLayout().ClusterVersion = wire.Version1
	for _, isRevoked := range []bool{true, false} {
		_, failure := c.replicators["s1"].HandleChange(t.Context(), &wire.RevocationChange{Name: "alice", IsRevoked: isRevoked})
		for _, expected := range expectedTexts {
			if !strings.Contains(failure.GetMessage(), expected) {
				t.Errorf("with isRevoked=%t, the failure is %v, expected one with %q", isRevoked, failure, expected)
			}
		}
		for name, replicator := range c.replicators {
			if !c.isIsolated(name) && replicator.List.IsRevoked("alice") != isRevoked {
				t.Errorf("%s has not applied the change with isRevoked=%t", name, isRevoked)
			}
		}
	}
}

// The servers cannot order a revoke at the isolated s1 and an unrevoke at the majority. The revoke wins if s1 has the unrevoke's reservation.
func TestChangesOnBothSidesOfAPartitionConvergeInEitherOrder(t *testing.T) {
	for combination := range 4 {
		isRevokeFirst, hasReservation := combination&1 != 0, combination&2 != 0
		t.Run(fmt.Sprintf("revokeFirst=%t,reservation=%t", isRevokeFirst, hasReservation), func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				c := newTestCluster()
				minority := c.replicators["s1"]
				expectRevoked := func(expected bool) {
					for name, replicator := range c.replicators {
						if replicator.List.IsRevoked("alice") != expected {
							t.Errorf("IsRevoked is %t on %s, expected %t", !expected, name, expected)
						}
					}
				}
				c.changeRevocation(t, "s2", true, true)
				c.isolatedNames.Store("s1", true)
				if hasReservation {
					if err := minority.List.merge(&wire.Revocations{Reservations: map[string]uint64{"alice": 4}}); err != nil {
						t.Fatal(err)
					}
				}
				for _, isRevoked := range []bool{isRevokeFirst, !isRevokeFirst} {
					if isRevoked {
						c.changeRevocation(t, "s1", true, false)
					} else {
						c.changeRevocation(t, "s2", false, true)
					}
				}
				c.isolatedNames.Clear()
				minority.exchangeWithPeers(t.Context(), minority.listPeers(), len(c.replicators))
				expectRevoked(hasReservation)
				c.changeRevocation(t, "s1", !hasReservation, true) // repeats the command that lost
				expectRevoked(!hasReservation)
			})
		})
	}
}

func (c *testCluster) changeRevocation(t *testing.T, server string, isRevoked, expectsSuccess bool) {
	t.Helper()
	_, failure := c.replicators[server].HandleChange(t.Context(), &wire.RevocationChange{Name: "alice", IsRevoked: isRevoked})
	if (failure == nil) != expectsSuccess {
		t.Fatalf("the change at %s returned %v, expected success: %t", server, failure, expectsSuccess)
	}
}

func TestRevokeWithoutAMajorityOutranksAMissedUnrevoke(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		c.changeRevocation(t, "s2", true, true)
		c.isolatedNames.Store("s1", true)
		c.changeRevocation(t, "s2", false, true)
		c.changeRevocation(t, "s1", true, false)
		c.isolatedNames.Clear()
		c.replicators["s1"].CatchUp(t.Context())
		var violation error
		if !c.replicators["s1"].List.IsRevoked("alice") {
			violation = errors.New("the earlier unrevoke has undone the revoke")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
