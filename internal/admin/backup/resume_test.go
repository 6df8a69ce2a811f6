package backup

import (
	"bytes"
	"io"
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

func TestRestoreThatWasInterruptedAfterAdmittingApplicationsIsComplete(t *testing.T) {
	const objectCount = 10
	ctx, target := t.Context(), startSmallCluster(t)
	file, _ := buildFile(t, objectCount)
	definition := &wire.IndexDefinition{Name: "dropped", Prefix: "event/", Fields: []string{"at:time"}, PartitionCount: 2}
	summary := &wire.BackupSummary{Snapshot: 1, ObjectCount: objectCount, Indexes: []*wire.CatalogIndex{{Definition: definition}}}
	interrupted := newRestorer(target, summary, SilentProgress{})
	state, err := interrupted.begin(ctx)
	requireNoError(t, err)
	requireNoError(t, interrupted.writeObjects(ctx, bytes.NewReader(file), 0))
	requireNoError(t, interrupted.restoreIndexes(ctx, summary.Indexes))
	requireNoError(t, interrupted.states.editState(ctx, func(stored *restoreState) { stored.IsComplete = true }))
	requireNoError(t, interrupted.sendStep(ctx, wire.RestoreStep_RESTORE_STEP_FINISH, state.ID))

	if _, err := Backup(ctx, target, Destination{Stream: io.Discard}, SilentProgress{}); err != nil {
		t.Errorf("Backup of a cluster that serves applications returned: %v", err)
	}
	requireNoError(t, target.Engine.DropIndex(ctx, definition.Name))
	requireNoError(t, newRestorer(target, summary, SilentProgress{}).run(ctx, bytes.NewReader(file)))
	if indexes, err := target.Engine.ListIndexes(ctx); err != nil || len(indexes) > 0 {
		t.Errorf("ListIndexes returned %v and %v after the second run, expected no index", indexes, err)
	}
}
