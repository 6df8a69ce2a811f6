package changeset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/pipeline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// mergeCounts adds roundCount times to the counter of each of 500 objects, and returns the objects and the file's highest size.
func mergeCounts(t *testing.T, memoryBytes, roundCount int) (objects []*wire.SnapshotObject, fileBytes int64) {
	m, random := &Merger{MemoryBytes: memoryBytes}, rand.New(rand.NewPCG(1, 2))
	defer m.Reset()
	for round := range 1 + roundCount {
		for _, number := range random.Perm(500) {
			if key := fmt.Sprint("truck/", number); round == 0 {
				m.AddObject(&wire.SnapshotObject{Key: key, Counters: []*wire.SnapshotCounter{{Name: "trips", Value: 1000}}})
			} else {
				m.AddChange(&wire.FeedChange{Key: key, IsWritten: true, Content: fmt.Append(nil, round), Adds: []*wire.CounterDelta{{Counter: "trips", Delta: 1}}})
			}
			if err := m.LimitMemory(t.Context(), 100); err != nil {
				t.Fatal(err)
			} else if m.spilled != nil {
				fileBytes = max(fileBytes, m.spilled.size.Load())
			}
		}
	}
	err := m.ReadObjects(t.Context(), func(chunk []*wire.SnapshotObject) (pipeline.Finish, error) {
		return func() error {
			objects = append(objects, chunk...)
			return nil
		}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return objects, fileBytes
}

func TestMergerGivesOneOrderAndBoundsItsFile(t *testing.T) {
	const roundCount = 20
	expected, _ := mergeCounts(t, 1<<30, roundCount)
	if len(expected) != 500 || slices.ContainsFunc(expected, func(object *wire.SnapshotObject) bool {
		return string(object.Content) != fmt.Sprint(roundCount) || object.Counters[0].Value != 1000+roundCount
	}) {
		t.Fatalf("got %v, expected 500 objects of the last round", expected)
	}
	_, initialBytes := mergeCounts(t, 20_000, 0)
	spilled, fileBytes := mergeCounts(t, 20_000, roundCount)
	if !slices.EqualFunc(spilled, expected, wire.Equal) {
		t.Error("the objects or their order depend on MemoryBytes")
	}
	if initialBytes == 0 || fileBytes > 4*initialBytes {
		t.Errorf("the file has grown from %d to %d bytes, expected at most 4 times", initialBytes, fileBytes)
	}
}
