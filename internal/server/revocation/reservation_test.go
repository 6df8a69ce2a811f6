package revocation

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// Each change that fails is stored by s1 alone, which then misses the change that succeeds.
func TestFailedChangeUndoesNoLaterConfirmedOne(t *testing.T) {
	for combination := range 8 {
		isRevokedAtFirst, isRevokedAtLast, hasQueryMajority := combination&1 != 0, combination&2 != 0, combination&4 != 0
		t.Run(fmt.Sprintf("first=%t,last=%t,queryMajority=%t", isRevokedAtFirst, isRevokedAtLast, hasQueryMajority), func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				c := newTestCluster()
				minority := c.replicators["s1"]
				confirmChange := func(isRevoked bool) {
					if _, failure := c.replicators["s5"].HandleChange(t.Context(), &wire.RevocationChange{Name: "alice", IsRevoked: isRevoked}); failure != nil {
						t.Fatal(failure)
					}
				}
				confirmChange(isRevokedAtFirst)
				for range 3 {
					change := &wire.RevocationChange{Name: "alice", IsRevoked: !isRevokedAtLast}
					if hasQueryMajority {
						c.isolatedNames.Clear()
						generation, isReserved, failure := minority.HandleQuery(t.Context(), change)
						if !isReserved {
							t.Fatalf("the query reserved no generation: %v", failure)
						}
						change.ExpectedGeneration = &generation
					}
					c.isolatedNames.Store("s1", true)
					if _, failure := minority.HandleChange(t.Context(), change); failure == nil {
						t.Fatal("a change succeeded without a majority")
					}
					if change.IsRevoked && !minority.List.IsRevoked("alice") {
						t.Fatal("the revoke had no effect on the minority")
					}
				}
				confirmChange(isRevokedAtLast)
				c.isolatedNames.Clear()
				minority.exchangeWithPeers(t.Context(), minority.listPeers(), len(c.replicators))
				for name, replicator := range c.replicators {
					if isRevoked := replicator.List.IsRevoked("alice"); isRevoked != isRevokedAtLast {
						t.Errorf("IsRevoked is %t on %s, expected %t", isRevoked, name, isRevokedAtLast)
					}
				}
			})
		})
	}
}

func TestReservationSurvivesRestart(t *testing.T) {
	restarted := NewList(func([]byte) error { return nil })
	if err := NewList(restarted.Load).merge(&wire.Revocations{Reservations: map[string]uint64{"alice": 4}}); err != nil {
		t.Fatal(err)
	}
	if err := restarted.setRevoked(true, "alice"); err != nil {
		t.Fatal(err)
	}
	if err := restarted.merge(&wire.Revocations{Generations: map[string]uint64{"alice": 4}}); err != nil || !restarted.IsRevoked("alice") {
		t.Errorf("the unrevoke with the reserved generation undid a later revoke, with error %v", err)
	}
}
