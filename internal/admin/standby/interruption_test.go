package standby

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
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
