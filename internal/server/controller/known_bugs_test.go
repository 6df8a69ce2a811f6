package controller

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// upgradedNetwork reports each server as ready with the latest binary.
type upgradedNetwork struct{ *fakeCluster }

func (n upgradedNetwork) CallAdmin(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	response, err := n.fakeCluster.CallAdmin(ctx, address, request)
	if status := response.GetStatus(); status != nil {
		status.BinaryVersion, status.Ready = wire.BinaryVersion, true
	}
	return response, err
}

func TestStatusNamesTheCauseOfABlockedMigration(t *testing.T) {
	const cause = "too many revocations"
	bubble.Run(t, func(t *testing.T) {
		f, checkCount := newFakeCluster(t, 5), 0
		f.layout.ClusterVersion = wire.Version2
		controller := f.controllers[1]
		controller.Network = upgradedNetwork{f}
		controller.CheckMigration = func(context.Context, *wire.Layout) error {
			checkCount++
			return errors.New(cause)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		statuses := make(chan string, 1)
		time.AfterFunc(9*time.Second, func() { statuses <- controller.GetStatus().String() })
		go controller.Run(ctx)
		controller.RunUpgrade(ctx)
		status := <-statuses
		if checkCount == 0 {
			t.Fatal("the controller has not tried to raise the cluster version")
		}
		if !strings.Contains(status, cause) {
			t.Errorf("the status %q lacks %q", status, cause)
		}
	})
}

// startingNode has the cluster time 0.
type startingNode struct{ *fakeCluster }

func (startingNode) GetClusterTime() uint64 { return 0 }

// The primary is lost a day after its promotion. Its standby has the commits of the first hour.
func TestPromotionWithASlowClockExceedsTheTimesOfLostCommits(t *testing.T) {
	const copiedAge, lostAge = time.Hour, 24 * time.Hour
	firstPromotion := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	controller := New(Config{Self: newServerInfo(1), Node: startingNode{newFakeCluster(t, 5)}})
	promoteAt := func(wallTime time.Time) (commitClockBase uint64) {
		layout := &wire.Layout{ClusterVersion: wire.BinaryVersion, ClusterRole: &wire.ClusterRole{Term: uint64(wallTime.UnixMilli())}}
		controller.raiseCommitClockToTerm(layout)
		return layout.CommitClockJumps[0].CommitTime
	}
	lostTime := promoteAt(firstPromotion) + uint64(lostAge.Microseconds())
	checkPromotion := func(wallTime time.Time) error {
		if base := promoteAt(wallTime); base <= lostTime {
			return fmt.Errorf("new commits start at microsecond %d, and a lost one has %d", base, lostTime)
		}
		return nil
	}
	if err := checkPromotion(firstPromotion.Add(lostAge)); err != nil {
		t.Fatalf("with a correct clock: %v", err)
	}
	knownbug.ExpectFailure(t, checkPromotion(firstPromotion.Add(copiedAge)))
}
