package controller

import (
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestOnlyARestoreOfAnotherClustersBackupChangesAncestorsAndPromotion(t *testing.T) {
	const ownID, sourceID, otherID = 1, 2, 3
	const finish, cancel = wire.RestoreStep_RESTORE_STEP_FINISH, wire.RestoreStep_RESTORE_STEP_CANCEL
	for name, test := range map[string]struct {
		isPromoted, isCopyExpected              bool
		lastStep                                wire.RestoreStep
		ancestors, requested, expectedAncestors []uint64
	}{
		"own backup":                     {false, false, finish, nil, []uint64{ownID}, nil},
		"own backup of a copy":           {false, true, finish, []uint64{sourceID}, []uint64{ownID, sourceID}, []uint64{sourceID}},
		"own backup after a promotion":   {true, false, finish, []uint64{sourceID}, []uint64{ownID, sourceID}, []uint64{sourceID}},
		"canceled after a promotion":     {true, false, cancel, []uint64{sourceID}, []uint64{otherID}, []uint64{sourceID}},
		"other backup after a promotion": {true, true, finish, []uint64{sourceID}, []uint64{sourceID}, []uint64{sourceID}},
		"backup of a descendant":         {false, true, finish, nil, []uint64{otherID, ownID}, []uint64{otherID}},
	} {
		layout := &wire.Layout{ClusterId: ownID, AncestorClusterIds: test.ancestors, Restore: &wire.Restore{Id: 10, IsFinished: true, IsPromoted: test.isPromoted}}
		// A run that takes over a canceled restore begins it again, with the same ID.
		for _, step := range []wire.RestoreStep{wire.RestoreStep_RESTORE_STEP_BEGIN, cancel, wire.RestoreStep_RESTORE_STEP_BEGIN, test.lastStep} {
			err := applyRestoreStep(layout, &wire.RestoreRequest{Step: step, Id: 11, AncestorClusterIds: test.requested})
			if err != nil || layout.IsRestoring() != (step == wire.RestoreStep_RESTORE_STEP_BEGIN) {
				t.Fatalf("%s: step %v gave the error %v and the restore %v", name, step, err, layout.Restore)
			}
		}
		if !slices.Equal(layout.AncestorClusterIds, test.expectedAncestors) || layout.IsUnpromotedCopy() != test.isCopyExpected {
			t.Errorf("%s: got the ancestors %v and IsUnpromotedCopy %v, expected %v and %v",
				name, layout.AncestorClusterIds, layout.IsUnpromotedCopy(), test.expectedAncestors, test.isCopyExpected)
		}
	}
}
