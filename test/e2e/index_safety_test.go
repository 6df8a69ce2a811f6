package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const expiredValue = `{"at":"2020-01-01","status":"open"}`

// storeReadyIndex adds an index without entries, as cluster version 2 has stored it, to an empty registry.
func storeReadyIndex(t *testing.T, local *devcluster.Cluster, definition *wire.IndexDefinition) {
	connected, err := session.Connect(newStepContext(t), session.Config{Addresses: local.GetAddresses(), IsMaintenance: true})
	requireNoError(t, err)
	defer connected.Close()
	definition.PartitionCount = index.DefaultPartitionCount
	registry := &wire.IndexRegistry{
		Catalog: &wire.IndexCatalog{Version: 1, Indexes: []*wire.CatalogIndex{{Id: 1, Definition: definition, State: wire.IndexState_INDEX_STATE_READY}}},
		LastId:  1, Records: []*wire.IndexRecord{{Id: 1, Definition: definition, ChangedVersion: 1}},
	}
	requireNoError(t, connected.Engine.Run(newStepContext(t), txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
		return tx.Put(index.RegistryKey, wire.Encode(registry))
	}))
	waitForOutput(t, "ready", "index", "list", formatAddressFlag(local))
}

// waitForOutput repeats a command until its standard output or error contains expected.
func waitForOutput(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	waitUntil(t, func() error {
		if stdout, stderr, err := runCommand(t, arguments...); !strings.Contains(stdout+stderr, expected) {
			return fmt.Errorf("%v printed %q and returned %v, expected %q", arguments, stdout+stderr, err, expected)
		}
		return nil
	})
}

func waitForDeletion(t *testing.T, client *qgraph.Client, key string) {
	t.Helper()
	waitUntil(t, func() error {
		if getObjects(t, client, key)[0].Exists {
			return fmt.Errorf("%s exists", key)
		}
		return nil
	})
}

// expectToOutlastSweeps waits for two sweeps of another index, so that one of every index has lain between them.
func expectToOutlastSweeps(t *testing.T, client *qgraph.Client, key string) {
	t.Helper()
	requireNoError(t, client.CreateIndex(newStepContext(t), qgraph.Index{Name: "probe", Prefix: "probe/", Fields: []string{"at:time"}, ExpireAfter: new(time.Duration)}))
	for range 2 {
		putObject(t, client, "probe/1", expiredValue)
		waitForDeletion(t, client, "probe/1")
	}
	if !getObjects(t, client, key)[0].Exists {
		t.Fatalf("%s has been deleted", key)
	}
}

func TestAmbiguousConditionDeletesNothing(t *testing.T) {
	local := clustertest.Start(t, singleServer)
	address, client := formatAddressFlag(local), connectTo(t, local, 0)
	storeReadyIndex(t, local, &wire.IndexDefinition{
		Name: "old", Prefix: "shipment/", Fields: []string{"at:time"}, Conditions: []string{"status != 'open'"}, ExpireAfterSeconds: new(uint32),
	})
	putObject(t, client, "shipment/open", expiredValue)
	putObject(t, client, "shipment/done", `{"at":"2020-01-01T00:00:00Z","status":"done"}`)
	putObject(t, client, "shipment/postgres", `{"at":"2020-01-01 00:00:00+00","status":"done"}`)
	expectToOutlastSweeps(t, client, "shipment/open")
	waitForOutput(t, "0s (paused)", "index", "list", address)
	waitForOutput(t, "warning: index old: it may cover other objects than intended, so its expiry is stopped", "status", address)
	expectText(t, expectSuccess(t, "verify", address), `index "old" takes the values of 1 objects as null`, "0 differ")
	expectFailure(t, "cannot resume", "index", "resume-expiry", "old", address)
	expectFailure(t, "is ambiguous", "scan", "--index=old", "--equal=NULL", address)

	creation := []string{"index", "create", "--prefix=shipment/", "--field=at:time", "--expire-after=0s", address}
	expectFailure(t, "is ambiguous", append(creation, "new", "--where=status != 'open'")...)
	expectSuccess(t, append(creation, "old", "--where=status != open", "--replace")...)
	waitForDeletion(t, client, "shipment/done")
	waitForDeletion(t, client, "shipment/postgres")
	expectToOutlastSweeps(t, client, "shipment/open")
	if warnings := getStatusReport(t, local.GetAddresses()[0]).IndexWarnings; len(warnings) > 0 {
		t.Errorf("the warnings are %v, expected none", warnings)
	}
}

func TestRestorePausesExpiry(t *testing.T) {
	source, target, path := clustertest.Start(t, singleServer), clustertest.Start(t, singleServer), filepath.Join(t.TempDir(), "backup")
	sourceAddress, address := formatAddressFlag(source), formatAddressFlag(target)
	expectSuccess(t, "index", "create", "events", "--prefix=event/", "--field=at:time", "--expire-after=0s", sourceAddress)
	expectSuccess(t, "index", "pause-expiry", "events", sourceAddress)
	putObject(t, connectTo(t, source, 0), "event/1", expiredValue)
	expectSuccess(t, "backup", path, sourceAddress)

	_, stderr, err := runCommand(t, "restore", path, address)
	requireNoError(t, err)
	expectText(t, stderr, "its expiry is paused; `qgraph index resume-expiry events --address ")
	client := connectTo(t, target, 0)
	expectToOutlastSweeps(t, client, "event/1")
	waitForOutput(t, "0s (paused)", "index", "list", address)
	waitForOutput(t, "warning: index events: its expiry is paused", "status", address)
	expectSuccess(t, "index", "resume-expiry", "events", address)
	waitForDeletion(t, client, "event/1")
}

func TestReadyIndexOverDuplicatesIsReportedAndBlocksNoRestore(t *testing.T) {
	source, target, path := clustertest.Start(t, singleServer), clustertest.Start(t, singleServer), filepath.Join(t.TempDir(), "backup")
	address, client := formatAddressFlag(source), connectTo(t, source, 0)
	putObject(t, client, "truck/a", `{"plate":"AB-1"}`)
	putObject(t, client, "truck/b", `{"plate":"AB-1"}`)
	storeReadyIndex(t, source, &wire.IndexDefinition{Name: "plate", Prefix: "truck/", Fields: []string{"plate"}, IsUnique: true})
	waitForOutput(t, "its build may have missed a duplicate", "status", address)

	expectSuccess(t, "backup", path, address)
	_, stderr, err := runCommand(t, "restore", path, formatAddressFlag(target))
	requireNoError(t, err)
	expectText(t, stderr, `index "plate" cannot be built`, "truck/a", "truck/b")
	expectOutput(t, "2\n", "scan", "truck/", "--count", formatAddressFlag(target))

	replacement := []string{"index", "create", "plate", "--prefix=truck/", "--field=plate", "--unique", "--replace", address}
	expectFailure(t, "unique index violated", replacement...)
	putObject(t, client, "truck/b", `{"plate":"AB-2"}`)
	expectSuccess(t, replacement...)
	expectOutput(t, "2\n", "scan", "--index=plate", "--count", address)
}

func TestTimeWithoutAZoneIsRefused(t *testing.T) {
	local := clustertest.Start(t, singleServer)
	address, client := formatAddressFlag(local), connectTo(t, local, 0)
	const localTime = `{"due":"2027-01-08 10:00:00"}`
	putObject(t, client, "shipment/local", localTime)
	due := qgraph.Index{Name: "due", Prefix: "shipment/", Fields: []string{"due:time"}}
	err := client.CreateIndex(newStepContext(t), due)
	expectError(t, err, qgraph.ErrInvalid)
	expectText(t, err.Error(), "shipment/local", "has no zone")

	putObject(t, client, "shipment/local", `{"due":"2027-01-08 10:00:00+00"}`)
	requireNoError(t, client.CreateIndex(newStepContext(t), due))
	expectFailure(t, "has no zone", "put", "shipment/blind", localTime, address)
	expectError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) error {
		_, err := tx.Get("shipment/local")
		return errors.Join(err, tx.Put("shipment/local", []byte(localTime)))
	}), qgraph.ErrInvalid)

	expectSuccess(t, "index", "create", "due", "--prefix=shipment/", "--field=due:utctime", "--replace", address)
	putObject(t, client, "shipment/blind", localTime)
	expectOutput(t, "2\n", "scan", "--index=due", "--equal=2027-01-08T10:00Z", "--count", address)
}
