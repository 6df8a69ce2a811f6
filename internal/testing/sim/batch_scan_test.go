package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Each transaction creates one object. Every second one asks for the versions of the objects that it has scanned.
func TestBatchMemberScansOnlyStoredVersions(t *testing.T) {
	t.Parallel()
	const prefix = "item/{q}/"
	s := startSingleLeaderCluster(t)
	scanVersions := func(tx *txn.Tx) (map[string]uint64, error) {
		objects, err := tx.Scan(prefix, txn.ScanOptions{})
		versions := map[string]uint64{}
		for _, object := range objects {
			versions[object.Key] = object.Version()
		}
		return versions, err
	}
	scanned := map[int]map[string]uint64{}
	s.runContendedBursts(t, s.addClient(1<<20), 6, func(tx *txn.Tx, serialNumber int) (err error) {
		if serialNumber%2 == 1 {
			scanned[serialNumber], err = scanVersions(tx)
		}
		return errors.Join(err, tx.Put(fmt.Sprint(prefix, serialNumber), nil))
	})
	var stored map[string]uint64
	s.mustCommit(t, func(tx *txn.Tx) (err error) { stored, err = scanVersions(tx); return err })
	for serialNumber, versions := range scanned {
		for key, version := range versions {
			if version != stored[key] {
				t.Errorf("transaction %d scanned %s with the version %d, expected the stored %d", serialNumber, key, version, stored[key])
			}
		}
	}
}
