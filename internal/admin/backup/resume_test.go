package backup

import (
	"bytes"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestRestoreStartsOverWithAnotherBackupOfTheSameState(t *testing.T) {
	const objectCount = 10
	ctx, target := t.Context(), startSmallCluster(t)
	file, _ := buildFile(t, objectCount)
	interrupted := newRestorer(target, &wire.BackupSummary{Snapshot: 2, StateId: 5}, SilentProgress{})
	_, err := interrupted.begin(ctx)
	requireNoError(t, err)
	requireNoError(t, interrupted.states.editState(ctx, func(stored *restoreState) { stored.RestoredCount = objectCount / 2 }))

	_, err = newRestorer(target, &wire.BackupSummary{Snapshot: 1, StateId: 6}, SilentProgress{}).begin(ctx)
	expectError(t, err, "another backup")
	summary := &wire.BackupSummary{Snapshot: 1, StateId: 5, ObjectCount: objectCount}
	requireNoError(t, newRestorer(target, summary, SilentProgress{}).run(ctx, bytes.NewReader(file)))
	lines, err := exportLines(t, target, "")
	if requireNoError(t, err); strings.Count(strings.Join(lines, ""), `"counters":{"count":7}`) != objectCount {
		t.Errorf("got %q, expected %d objects with a count of 7", lines, objectCount)
	}
}
