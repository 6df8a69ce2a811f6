package metadata

import (
	"context"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// maxStagedWriteCount is half of what a transaction may write.
const maxStagedWriteCount = keyspace.MaxWrittenObjects / 2

// Stage writes the entities of initial, in as many transactions as they need, into a cluster whose metadata has version
// 0. Servers ignore them until Activate. initial must pass CheckLimits.
func Stage(ctx context.Context, engine *txn.Engine, initial *wire.Metadata) error {
	for remainingCount := 1; remainingCount > 0; {
		err := engine.Run(ctx, transactionOptions, func(tx *txn.Tx) (err error) {
			remainingCount, err = writeInitialEntities(tx, initial)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Activate makes initial, which has been staged, version 1 of the metadata when tx commits.
func Activate(tx *txn.Tx, initial *wire.Metadata) error {
	remainingCount, err := writeInitialEntities(tx, initial)
	if err != nil {
		return err
	} else if remainingCount > 0 {
		return fmt.Errorf("%d entries of the metadata are not staged", remainingCount)
	}
	return raiseVersion(tx, new(wire.MetadataVersion), 0)
}

func writeInitialEntities(tx *txn.Tx, initial *wire.Metadata) (remainingCount int, _ error) {
	stored, _, err := readObjects(tx)
	if err != nil {
		return 0, err
	} else if stored.Version != 0 {
		return 0, fmt.Errorf("the metadata has version %d, expected 0", stored.Version)
	}
	keys := listChangedKeys(stored, initial)
	writeCount := min(len(keys), maxStagedWriteCount)
	return len(keys) - writeCount, writeEntities(tx, initial, keys[:writeCount])
}
