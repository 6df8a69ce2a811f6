package e2e

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// plantDifference appends an empty value field to an object in a stopped server's store. The store's
// checksums stay valid.
func plantDifference(t *testing.T, server devcluster.Server, key string) {
	store, err := pebblestore.Open(pebblestore.Options{FS: vfs.Default, Directory: filepath.Join(server.DataDirectory, "data", "store"), MemoryBytes: 64 << 20})
	requireNoError(t, err)
	batch := &storage.Batch{}
	requireNoError(t, store.OpenSnapshot().Scan([]byte{0}, []byte{0xff}, func(storeKey, value []byte) bool {
		if bytes.HasSuffix(storeKey, []byte(key)) {
			batch.Mutations = append(batch.Mutations, storage.Mutation{Key: bytes.Clone(storeKey), Value: slices.Concat(value, []byte{0x0a, 0})})
		}
		return true
	}))
	requireNoError(t, errors.Join(store.Write(batch), store.Close()))
	if len(batch.Mutations) != 1 {
		t.Fatalf("the store has %d copies of %s, expected 1", len(batch.Mutations), key)
	}
}

func TestVerifyFindsAPlantedDifferenceAndADanglingReference(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5, ShardCount: 8})
	requireNoError(t, connectTo(t, local, 0).Update(newStepContext(t), func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put("depot/1", nil), tx.Put("truck/1", nil, qgraph.Ref{Label: "depot", Key: "depot/1"}, qgraph.Ref{Label: "load", Key: "shipment/9"}))
	}))
	expectLines := func(isSuccess bool, expectedLines ...string) {
		t.Helper()
		stdout, stderr, err := runCommand(t, "verify", formatAddressFlag(local))
		for _, line := range expectedLines {
			if (err == nil) != isSuccess || !strings.Contains(stdout, line) {
				t.Fatalf("got %v and the output below, expected %q\n%s%s", err, line, stdout, stderr)
			}
		}
	}
	expectLines(true, `dangling reference "load" from "truck/1" to "shipment/9"`, "checked 2 references: 1 are dangling", "compared 40 replicas", " 0 shards differ")

	rebuildServer := func() {
		requireNoError(t, errors.Join(local.Wipe(2), local.Restart(2)))
		requireNoError(t, local.WaitUntilReady(newStepContext(t)))
	}
	rebuildServer() // so that the objects are in its store, not only in its write-ahead log
	requireNoError(t, local.Terminate(2))
	expectLines(false, "incomplete: no answer from s3")
	plantDifference(t, local.GetServers()[2], "depot/1")
	requireNoError(t, local.Restart(2))
	requireNoError(t, local.WaitUntilReady(newStepContext(t)))
	expectLines(false, `replicas differ in object "depot/1"`, " against s3\n", " 1 shards differ")

	rebuildServer()
	expectLines(true, " 0 shards differ")
}

func TestVerifyDoesNotFetchTheObjectsThatReferencesLeadTo(t *testing.T) {
	const documentBytes, referrerCount = 500_000, 32
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 64})
	requireNoError(t, connectTo(t, local, 0).Update(newStepContext(t), func(tx *qgraph.Tx) error {
		err := tx.Put("document", make([]byte, documentBytes))
		for index := range referrerCount {
			err = errors.Join(err, tx.Put(formatTruckKey(index), nil, qgraph.Ref{Label: "manual", Key: "document"}))
		}
		return err
	}))
	countSentBytes := func() uint64 {
		report, err := local.GetStatus(newStepContext(t))
		requireNoError(t, err)
		return report.Servers[0].Counters["bytes_sent"]
	}
	previousBytes := countSentBytes()
	expectSuccess(t, "verify", formatAddressFlag(local))
	if sentBytes := countSentBytes() - previousBytes; sentBytes < documentBytes || sentBytes > 4*documentBytes {
		t.Errorf("the server sent %d bytes during verify, expected the document of %d bytes about once", sentBytes, documentBytes)
	}
}
