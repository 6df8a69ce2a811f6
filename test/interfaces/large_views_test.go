package interfaces

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// The TypeScript client has the same test in transactions.test.ts.
func TestViewFetchesChangesThatExceedOneResponse(t *testing.T) {
	const objectCount, valueBytes = 12, 1_000_000
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 4})
	reader, writer := connectClient(t, local.GetAddresses()), connectClient(t, local.GetAddresses())
	var keys []string
	for index := range objectCount {
		keys = append(keys, fmt.Sprint("large/", index))
	}
	writeAll := func(generation byte) error {
		return writer.Update(t.Context(), func(tx *qgraph.Tx) (err error) {
			for _, key := range keys {
				err = errors.Join(err, tx.Put(key, bytes.Repeat([]byte{generation}, valueBytes)))
			}
			return err
		})
	}
	requireNoError(t, writeAll(0))
	var runCount byte
	var generations []byte
	requireNoError(t, reader.View(t.Context(), func(tx *qgraph.Tx) error {
		objects, err := tx.GetMany(keys...)
		if runCount++; err != nil || runCount > 2 {
			return err
		}
		generations = nil
		for _, object := range objects {
			generations = append(generations, object.Value[valueBytes-1])
		}
		return writeAll(runCount)
	}))
	if runCount != 2 || !bytes.Equal(generations, bytes.Repeat([]byte{1}, objectCount)) {
		t.Errorf("the view read the generations %v in %d runs, expected only 1 in 2 runs", generations, runCount)
	}
}
