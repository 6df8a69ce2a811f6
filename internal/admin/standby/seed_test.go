package standby

import (
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/changeset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// startSeeder returns a replicator of a new pairing.
func startSeeder(t *testing.T, primary, standby *Cluster) *replicator {
	requireNoError(t, Initialize(t.Context(), standby, primary, true))
	seeder, err := startReplicator(t.Context(), newStore(t, standby), func(string) {})
	requireNoError(t, err)
	seeder.primary = primary
	return seeder
}

func TestBatchOfAnEarlierSeedingOfTheSameProcessCannotCommit(t *testing.T) {
	north, south := startCluster(t), startCluster(t)
	seeder := startSeeder(t, north, south)
	checkBatch, err := seeder.store.newApplier().BeginDirectWrites(t.Context())
	requireNoError(t, err)
	commitBatch := func() error {
		return south.runTransaction(t.Context(), func(tx *txn.Tx) error { return errors.Join(checkBatch(tx), tx.Put("deleted/1", nil)) })
	}
	requireNoError(t, commitBatch())

	requireNoError(t, seeder.deleteObjects(t.Context(), seeder.store.newApplier(), changeset.NewSet()))
	if err := commitBatch(); !errors.Is(err, changeset.ErrTakenOver) {
		t.Errorf("the delayed batch returned %v, expected %v", err, changeset.ErrTakenOver)
	}
	requireNoError(t, south.checkEmpty(t.Context()))
}

func TestInterruptedSeedingKeepsTheMetadata(t *testing.T) {
	const kind wire.MetadataKind = "test"
	north, south := startCluster(t), startCluster(t)
	for cluster, name := range map[*Cluster]string{north: "north", south: "south"} {
		_, err := metadata.Update(t.Context(), cluster.Engine, nil, func(_ *txn.Tx, draft *wire.Metadata) error {
			draft.Put(kind, name, []byte(name))
			return nil
		})
		requireNoError(t, err)
	}
	expectEntity := func(expected string) {
		t.Helper()
		stored, err := metadata.Read(t.Context(), south.Engine)
		requireNoError(t, err)
		actual := ""
		for name := range stored.List(kind) {
			actual += name
		}
		if actual != expected {
			t.Errorf("the standby has the entities %q, expected %q", actual, expected)
		}
	}
	seeder := startSeeder(t, north, south)
	requireNoError(t, seeder.deleteObjects(t.Context(), seeder.store.newApplier(), changeset.NewSet()))
	expectEntity("south")
	_, err := seeder.seedStandby(t.Context(), seeder.store.newApplier())
	requireNoError(t, err)
	expectEntity("north")
}

// The first run stops after it has copied every object, and before it has stored the cursor.
func TestInterruptedSeedingDoesNotCopyItsObjectsAgain(t *testing.T) {
	const objectCount = 200
	north, south := startCluster(t), startCluster(t)
	requireNoError(t, north.runTransaction(t.Context(), func(tx *txn.Tx) (err error) {
		for index := range objectCount {
			err = errors.Join(err, tx.Put(fmt.Sprint("truck/", index), nil))
		}
		return err
	}))
	checkSeeding := func(isInterrupted bool) error {
		seeder, copiedCount := startSeeder(t, north, south), uint64(0)
		if isInterrupted {
			requireNoError(t, seeder.deleteObjects(t.Context(), seeder.store.newApplier(), changeset.NewSet()))
			_, err := seeder.copyObjects(t.Context(), seeder.store.newApplier(), changeset.NewSet())
			requireNoError(t, err)
			copiedCount = seeder.progress.get().SeededObjectCount
		}
		_, err := seeder.seedStandby(t.Context(), seeder.store.newApplier())
		requireNoError(t, err)
		if copiedCount += seeder.progress.get().SeededObjectCount; copiedCount < objectCount || copiedCount > objectCount*3/2 {
			return fmt.Errorf("%d objects were copied, expected about %d", copiedCount, objectCount)
		}
		return nil
	}
	requireNoError(t, checkSeeding(false))
	knownbug.ExpectFailure(t, checkSeeding(true))
}
