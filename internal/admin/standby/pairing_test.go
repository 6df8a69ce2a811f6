package standby

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestPrimaryLearnsTheAddressesOfItsFormerPrimary(t *testing.T) {
	north, south := startPair(t)
	requirePromotion(t, south, plannedOptions)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	waitUntil := func(description string, isTrue func() bool) {
		for !isTrue() {
			if south.Sleep(ctx, switchPollDelay, nil) != nil {
				t.Fatalf("timed out, expected %s", description)
			}
		}
	}
	followUntil := func(description string, isTrue func() bool) {
		var follower sync.WaitGroup
		defer follower.Wait()
		followCtx, stop := context.WithCancel(ctx)
		defer stop()
		follower.Go(func() { _ = Follow(followCtx, north, func(string) {}) })
		waitUntil(description, isTrue)
	}
	followUntil("a standby, and a delivered fence", func() bool {
		return requireLayout(t, north).IsStandby() && requireLayout(t, south).ClusterRole.Succession.IsFenced
	})
	expected := requireLayout(t, north).DescribeAsRemote().Addresses
	hasAddresses := func() bool {
		return slices.Equal(requireLayout(t, south).ClusterRole.Succession.Former.Addresses, expected)
	}
	outdateAddresses := func() {
		_, err := south.changeRole(ctx, requireLayout(t, south), func(change *wire.ClusterRoleChange) {
			change.Role.Succession.Former.Addresses = expected[:1]
		})
		requireNoError(t, err)
	}

	outdateAddresses()
	if requireNoError(t, Initialize(ctx, north, south, false)); !hasAddresses() {
		t.Error("Initialize has not stored the standby's addresses in the primary")
	}
	outdateAddresses()
	followUntil("the follower to store the standby's addresses in the primary", hasAddresses)
}
