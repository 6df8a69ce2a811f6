package controller

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestFitnessFollowsTheFirstObservationAndLastingChanges(t *testing.T) {
	layout, reports := &wire.Layout{FaultTolerance: 1}, map[uint32]*wire.AdminResponse{}
	for id := uint32(1); id <= 5; id++ {
		layout.Servers, reports[id] = append(layout.Servers, &wire.ServerInfo{Id: id}), &wire.AdminResponse{Status: &wire.NodeStatus{}}
	}
	var tracker fitnessTracker
	now := time.Unix(1, 0)
	expectUnfitAfter := func(duration time.Duration, expected ...uint32) {
		t.Helper()
		tracker.updateFitness(layout, reports, now)
		now = now.Add(duration)
		if actual := slices.Sorted(maps.Keys(tracker.updateFitness(layout, reports, now))); !slices.Equal(actual, expected) {
			t.Errorf("the unfit servers are %v, expected %v", actual, expected)
		}
	}
	reports[1].Status.Degraded = true
	expectUnfitAfter(0, 1)
	reports[1].Status.Degraded, reports[2].Status.ServersOnProbation, reports[3].Status.ServersOnProbation = false, []uint32{4, 5}, []uint32{4}
	expectUnfitAfter(fitnessDelay/2, 1)
	expectUnfitAfter(fitnessDelay/2, 4)
}
