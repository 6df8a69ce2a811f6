package readset

import (
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func expectChanges(t *testing.T, tracker *Tracker, knownCount uint64, expected ...Name) {
	t.Helper()
	if changes, found := tracker.ListChanges(knownCount); !found || !slices.Equal(changes, expected) {
		t.Fatalf("the changes after %d are %v (found: %t), expected %v", knownCount, changes, found, expected)
	}
}

func TestTrackerKeepsChangesUntilTheFrontEndHasThem(t *testing.T) {
	table := NewTable(&Budget{Limit: 100}, 1)
	tracker, _ := table.Open(&wire.ShardView{Id: 1, Added: &wire.Part{
		Reads:  []*wire.Read{{Key: "body"}, {Key: "counted", Counter: "n"}},
		Ranges: []*wire.RangeRead{{Start: "{t}/a", End: "{t}/c"}},
	}}, 0)
	table.RecordCommit(&wire.Part{
		Writes: []*wire.Write{{Key: "counted"}, {Key: "{t}/c"}, {Key: "other", Delete: true}},
		Adds:   []*wire.Add{{Key: "body", Counter: "n"}, {Key: "counted", Counter: "m"}},
	})
	expectChanges(t, tracker, 0)
	body, counter, entry := Name{Key: "body"}, Name{"counted", "n"}, Name{Key: "{t}/b"}
	for range 2 {
		table.RecordCommit(&wire.Part{Writes: []*wire.Write{{Key: "body"}, {Key: "counted", Delete: true}, {Key: "{t}/b"}}})
	}
	tracker.MarkReported(body)
	table.RecordCommit(&wire.Part{Writes: []*wire.Write{{Key: "body"}}})
	expectChanges(t, tracker, 0, body, counter, entry, body)
	if _, knownCount := table.Open(&wire.ShardView{Id: 1, Tracker: tracker.ID + 1, ChangeCount: 9}, 0); knownCount != 0 {
		t.Fatalf("the change count of another tracker gave the known count %d, expected 0", knownCount)
	}
	_, knownCount := table.Open(&wire.ShardView{Id: 1, Tracker: tracker.ID, ChangeCount: 1}, 0)
	expectChanges(t, tracker, knownCount, counter, entry, body)
}

func TestTrackersStayWithinTheirBudget(t *testing.T) {
	budget := &Budget{Limit: 2*trackerCost + 2}
	table := NewTable(budget, 1)
	idle, _ := table.Open(&wire.ShardView{Id: 1}, 0)
	request := &wire.ShardView{Id: 2, Added: &wire.Part{Ranges: []*wire.RangeRead{{Start: "a"}}}}
	growing, _ := table.Open(request, 0)
	table.RecordCommit(&wire.Part{Writes: []*wire.Write{{Key: "a"}, {Key: "b"}, {Key: "c"}}})
	if reopened, _ := table.Open(request, 1); idle.IsRemoved() || !growing.IsRemoved() || reopened.ID == growing.ID {
		t.Fatal("expected only the tracker that exceeded the budget to be removed, and its successor to have another ID")
	}
	if table.RemoveExpired(trackerTimeout + 1); !idle.IsRemoved() || budget.usedCount != trackerCost+1 {
		t.Fatalf("%d of the budget is used after the first tracker's timeout, expected %d", budget.usedCount, trackerCost+1)
	}
}
