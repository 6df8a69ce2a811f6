package batch

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

func checkModels(mutation Mutation) (stateCount int, err error) {
	overlayCount, overlayError := explore.CheckModel(OverlayModel{mutation})
	lifecycleCount, lifecycleError := explore.CheckModel(LifecycleModel{mutation})
	return overlayCount + lifecycleCount, errors.Join(overlayError, lifecycleError)
}

func TestRulesHold(t *testing.T) {
	stateCount, err := checkModels("")
	if t.Logf("%d states", stateCount); err != nil {
		t.Error(err)
	}
}

func TestEveryMutationIsCaught(t *testing.T) {
	for _, mutation := range []Mutation{
		keepFailedWrites, putAfterOperation, deleteAfterAdd, removeAfterAddRef, reportRefusedWrite, keepStoredVersion,
		returnBeforeCommit, cancelAfterSend, acknowledgePending, sendAfterReturn, shareFailure, retainAtArbitraryPart,
	} {
		if _, err := checkModels(mutation); err == nil {
			t.Errorf("mutation %q violates no property", mutation)
		} else {
			t.Log(err)
		}
	}
}
