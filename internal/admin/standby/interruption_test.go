package standby

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

func TestPlainPromotionRefusesAnAbandonedAcceptedLoss(t *testing.T) {
	north, south := startPair(t)
	_, err := newStore(t, south).sealStandby(t.Context(), nil, unplannedOptions.Report)
	requireNoError(t, err)

	if _, err := Promote(t.Context(), south, plannedOptions); !errors.Is(err, errLossNotAccepted) {
		t.Errorf("the promotion returned %v, expected %v", err, errLossNotAccepted)
	}
	if requireLayout(t, north).RefusesWrites() || !requireLayout(t, south).IsStandby() {
		t.Error("the refused promotion has changed a role")
	}
	if _, progress, err := newStore(t, south).fetchState(t.Context()); err != nil || !progress.IsSealed || !progress.AcceptsLoss {
		t.Errorf("the progress is %v with the error %v, expected a seal that accepts a loss", progress, err)
	}
	requirePromotion(t, south, unplannedOptions)
}

func TestStalledSwitchDoesNotCompleteAnAbandonedAcceptedLoss(t *testing.T) {
	_, south := startPair(t)
	stalled := newSwitch(t, south)
	confirmed, err := stalled.run(t.Context())
	requireNoError(t, err)
	_, err = newStore(t, south).sealStandby(t.Context(), nil, unplannedOptions.Report)
	requireNoError(t, err)
	if _, err := stalled.store.sealStandby(t.Context(), confirmed, plannedOptions.Report); !errors.Is(err, errLossNotAccepted) {
		t.Errorf("the stalled switch returned %v, expected %v", err, errLossNotAccepted)
	}
}

func TestInterruptedSwitchRefusesAfterThePromotionOfAThirdCluster(t *testing.T) {
	north, south := startPair(t)
	interrupted := newSwitch(t, south)
	confirmed, err := interrupted.run(t.Context())
	requireNoError(t, err)
	_, err = interrupted.store.sealStandby(t.Context(), confirmed, plannedOptions.Report)
	requireNoError(t, err)
	_, err = north.callAdmin(t.Context(), &wire.AdminRequest{Fence: &wire.RemoteCluster{Id: 3, Term: confirmed.FenceTerm + 1}})
	requireNoError(t, err)
	for requireLayout(t, north).Fence.Id != 3 {
		time.Sleep(switchPollDelay)
	}
	_, err = north.changeRole(t.Context(), requireLayout(t, north), func(*wire.ClusterRoleChange) {}) // so that every server has the fence
	requireNoError(t, err)
	if _, err := Promote(t.Context(), south, plannedOptions); err == nil || !strings.Contains(err.Error(), "0000000000000003 has been promoted") {
		t.Errorf("the promotion returned %v, expected a refusal that names the third cluster", err)
	}
}

func TestSwitchDoesNotOverrideAFenceThatArrivesDuringItsPause(t *testing.T) {
	north := startCluster(t)
	paused, err := north.changeRole(t.Context(), requireLayout(t, north), func(change *wire.ClusterRoleChange) { change.Role.IsPaused = true })
	requireNoError(t, err)
	for _, server := range paused.Servers {
		_, err := transport.CallAdmin(t.Context(), server.Address, "", transport.Options{}, &wire.AdminRequest{Fence: &wire.RemoteCluster{Id: 3, Term: 1}})
		requireNoError(t, err)
	}
	_, err = north.changeRole(t.Context(), paused, func(change *wire.ClusterRoleChange) { change.Fence = &wire.RemoteCluster{Id: 2, Term: 2} })
	if !errors.Is(err, errRoleOutdated) {
		t.Errorf("the fence of the switch returned %v, expected %v", err, errRoleOutdated)
	}
}

// failingRuntime has no server once hasFailed is set.
type failingRuntime struct {
	txn.Runtime
	hasFailed *atomic.Bool
}

func (r failingRuntime) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	if r.hasFailed.Load() {
		return nil, false, txn.ErrUnavailable
	}
	return r.Runtime.Call(ctx, request, options)
}

func TestPauseEndsInTimeIfTheStandbyFailsAfterTheLastCut(t *testing.T) {
	north, south := startPair(t)
	var hasFailed atomic.Bool
	config := south.config
	config.WrapRuntime = func(inner txn.Runtime) txn.Runtime { return failingRuntime{inner, &hasFailed} }
	failing, err := Connect(t.Context(), config)
	requireNoError(t, err)
	defer failing.Close()
	interrupted := newSwitch(t, failing)
	interrupted.primary = north
	hasFailed.Store(true)

	current := &replicator{progress: newProgressTracker(&wire.StandbyProgress{Cursor: "~"})} // it follows every cursor
	startedAt := time.Now()
	if err := interrupted.prepareHandover(t.Context(), current, new(handover)); err == nil || time.Since(startedAt) > 4*pauseTimeout {
		t.Errorf("the pause has ended with %v after %v, expected an error after %v", err, time.Since(startedAt), pauseTimeout)
	}
}

func TestInitializeStoresThePrimarysCurrentAddresses(t *testing.T) {
	north, south := startPair(t)
	_, err := south.changePairedRole(t.Context(), requireLayout(t, south), func(_ *wire.Layout, role *wire.ClusterRole) { role.Pairing.Primary.Addresses = nil })
	requireNoError(t, err)
	requireNoError(t, Initialize(t.Context(), south, north, false))
	requirePromotion(t, south, plannedOptions)
}
