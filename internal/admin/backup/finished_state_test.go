package backup

import (
	"bytes"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestStateOfAFinishedRestoreDoesNotReplaceTheNextOne(t *testing.T) {
	const objectCount = 10
	ctx, target := t.Context(), startSmallCluster(t)
	file, _ := buildFile(t, objectCount)
	summary := &wire.BackupSummary{Snapshot: 1, ObjectCount: objectCount}
	// The cluster is as if all objects had been deleted after that restore.
	interrupted := newRestorer(target, summary, SilentProgress{})
	state, err := interrupted.begin(ctx)
	requireNoError(t, err)
	requireNoError(t, interrupted.states.editState(ctx, func(stored *restoreState) { stored.IsComplete = true }))
	requireNoError(t, interrupted.sendStep(ctx, wire.RestoreStep_RESTORE_STEP_FINISH, state.ID))

	requireNoError(t, newRestorer(target, summary, SilentProgress{}).run(ctx, bytes.NewReader(file)))
	if lines, err := exportLines(t, target, ""); err != nil || len(lines) != objectCount {
		t.Errorf("the cluster has %d objects, with the error %v, expected %d", len(lines), err, objectCount)
	}
}
