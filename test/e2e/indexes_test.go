package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func expectText(t *testing.T, actual string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(strings.Join(strings.Fields(actual), " "), expected) {
			t.Fatalf("got the text below, expected %q in it\n%s", expected, actual)
		}
	}
}

// importShipments loads the shipments from first up to end. Every other one is in a group.
func importShipments(t *testing.T, addressFlag string, first, end int) {
	var lines []byte
	for number := first; number < end; number++ {
		lines = fmt.Appendf(lines, `{"key":"shipment/%d","value":{"number":%[1]d,"priority":%d},"refs":[{"label":"depot","key":"shipment/0"}],"group":%q}`+"\n",
			number, number%5, []string{"", "north", "", "south"}[number%4])
	}
	path := filepath.Join(t.TempDir(), "shipments.jsonl")
	requireNoError(t, os.WriteFile(path, lines, 0o600))
	expectSuccess(t, "import", path, "--group-field=group", addressFlag)
}

func TestIndexesAreBuiltBesideWritersAndRestored(t *testing.T) {
	const shipmentCount = 2000
	config := devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 32}
	source := clustertest.Start(t, config)
	addressFlag, client := formatAddressFlag(source), connectTo(t, source, 0)
	importShipments(t, addressFlag, 0, shipmentCount/2)

	var isBuilt atomic.Bool
	var writers errgroup.Group
	for writer := range 4 {
		writers.Go(func() (err error) {
			for count := 0; !isBuilt.Load() && err == nil; count++ {
				number := []int{writer, (count*4 + writer) % (shipmentCount / 2)}[count%2]
				err = client.Update(newStepContext(t), func(tx *qgraph.Tx) error {
					key := fmt.Sprint("shipment/", number)
					return errors.Join(qgraph.PutJSON(tx, key, map[string]int{"number": number, "priority": number%5 + 5*count}, qgraph.Ref{Key: key}),
						tx.SetGroup(key, fmt.Sprint(count%7)))
				})
			}
			return err
		})
	}
	expectOutput(t, "index number is ready\n", "index", "create", "number", "--prefix=shipment/", "--field=number", "--unique", addressFlag)
	expectSuccess(t, "index", "create", "urgent", "--field=priority", "--field=number", "--where=number < 100", "--partitions=4", addressFlag)
	expectSuccess(t, "index", "create", "referrers", "--field=*:ref", addressFlag)
	isBuilt.Store(true)
	requireNoError(t, writers.Wait())
	importShipments(t, addressFlag, shipmentCount/2, shipmentCount)
	const expectedSummary = "checked 3 indexes, with 4100 entries: 0 differ"
	expectText(t, expectSuccess(t, "verify", addressFlag), expectedSummary)
	if count := strings.Count(expectSuccess(t, "export", addressFlag), "\n"); count != shipmentCount {
		t.Errorf("the export has %d lines, expected %d", count, shipmentCount)
	}

	backupPath := filepath.Join(t.TempDir(), "backup")
	expectSuccess(t, "backup", backupPath, addressFlag)
	targetFlag := formatAddressFlag(clustertest.Start(t, config))
	expectSuccess(t, "index", "create", "other", "--field=a", targetFlag)
	expectFailure(t, `it has the index "other"`, "restore", backupPath, targetFlag)
	expectOutput(t, "dropped other\n", "index", "drop", "other", targetFlag)
	expectSuccess(t, "restore", backupPath, targetFlag)
	expectText(t, expectSuccess(t, "index", "list", targetFlag), `number "shipment/" number - true 16 - ready urgent "" priority, number number < 100 false 4 - ready`)
	expectText(t, expectSuccess(t, "verify", targetFlag), expectedSummary)
	expectFailure(t, `"shipment/new" has the same values as "shipment/7" in index "number"`, "put", "shipment/new", `{"number": 7.0}`, targetFlag)
}

func TestVerifyFindsWrongIndexEntries(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 4})
	client, definition := connectTo(t, local, 0), &wire.IndexDefinition{Name: "size", Fields: []string{"size"}, PartitionCount: 2}
	putObject(t, client, "a", `{"size":1}`)
	requireNoError(t, client.CreateIndex(newStepContext(t), qgraph.Index{Name: "size", Fields: definition.Fields, Partitions: 2}))
	x, err := index.Compile(&wire.CatalogIndex{Id: 1, Definition: definition})
	requireNoError(t, err)
	connected, err := session.Connect(newStepContext(t), session.Config{Addresses: local.GetAddresses()})
	requireNoError(t, err)
	defer connected.Close()
	requireNoError(t, connected.Engine.Run(newStepContext(t), txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
		stored, storedErr := x.ListEntryKeys("a", txn.EncodeContent([]byte(`{"size":1}`), nil))
		planted, plantedErr := x.ListEntryKeys("b", nil)
		return errors.Join(storedErr, plantedErr, tx.Delete(stored[0]), tx.Put(planted[0], []byte("b")))
	}))
	stdout, stderr, err := runCommand(t, "verify", formatAddressFlag(local))
	expectText(t, fmt.Sprint(stdout, stderr, err), `index "size" lacks an entry of "a"`, `has an entry of "b" that`, "1 indexes differ", "exit status 1")
}

func TestObjectWithManyReferencesIsIndexed(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 4, MemoryBytes: 512 << 20})
	client, refs := connectTo(t, local, 0), make([]qgraph.Ref, 2*qgraph.MaxWrittenObjects)
	for i := range refs {
		refs[i].Key = fmt.Sprint(i)
	}
	putRefs := func(key string) error {
		return client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put(key, nil, refs...) })
	}
	longKey := strings.Repeat("k", qgraph.MaxKeyBytes)
	requireNoError(t, errors.Join(putRefs("before"), putRefs(longKey)))
	referrers := qgraph.Index{Name: "referrers", Fields: []string{"*:ref"}}
	expectError(t, client.CreateIndex(newStepContext(t), referrers), qgraph.ErrTooLarge)
	putObject(t, client, longKey, "")
	requireNoError(t, errors.Join(client.CreateIndex(newStepContext(t), referrers), putRefs("after")))
	expectError(t, putRefs(longKey), qgraph.ErrTooLarge)
	expectText(t, expectSuccess(t, "verify", "--skip-references", formatAddressFlag(local)), "with 40000 entries: 0 differ")
}

func TestObjectsExpireWithAServerDown(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 8})
	addressFlag, client := "--address="+local.GetAddresses()[0], connectTo(t, local, 0)
	putEvent := func(key, status string, age time.Duration) {
		putObject(t, client, key, fmt.Sprintf(`{"status":%q,"at":%q}`, status, time.Now().Add(-age).Format(time.RFC3339)))
	}
	putEvent("event/old", "done", 2*time.Hour)
	putEvent("event/open", "open", 2*time.Hour)
	putEvent("event/recent", "done", time.Minute)
	putEvent("other/old", "done", 2*time.Hour)
	putObject(t, client, "event/undated", `{"status":"done","at":0}`)
	expectFailure(t, "expected PATH:time", "index", "create", "expiry", "--field=at", "--expire-after=1h", addressFlag)
	expectFailure(t, "not negative", "index", "create", "expiry", "--field=at:time", "--expire-after=-1h", addressFlag)
	expectSuccess(t, "index", "create", "expiry", "--prefix=event/", "--field=at:time", "--where=status = done", "--expire-after=1h", addressFlag)
	expectText(t, expectSuccess(t, "index", "list", addressFlag), "16 1h0m0s ready")
	requireNoError(t, local.Kill(2))
	putEvent("event/due", "done", time.Hour-time.Second)
	waitUntil(t, func() error {
		const expected = "event/open event/recent event/undated other/old"
		var actual []string
		for _, object := range getObjects(t, client, "event/due", "event/old", "event/open", "event/recent", "event/undated", "other/old") {
			if object.Exists {
				actual = append(actual, object.Key)
			}
		}
		if strings.Join(actual, " ") != expected {
			return fmt.Errorf("the objects are %v, expected %s", actual, expected)
		}
		return nil
	})
}

func expectError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("got the error %.300v, expected %v", actual, expected)
	}
}

func expectViolation(t *testing.T, err error, expected qgraph.UniqueViolationError) {
	t.Helper()
	if violation, found := errors.AsType[*qgraph.UniqueViolationError](err); !found || *violation != expected || !errors.Is(err, qgraph.ErrUniqueViolation) {
		t.Fatalf("got the error %v, expected %v", err, &expected)
	}
}

func TestIndexInterfacesAndRights(t *testing.T) {
	c := startSecuredCluster(t)
	c.deployCallFunctions(t)
	admin, writer := c.connectAs(t, "admin", auth.Rights{Admin: true}), c.connectAs(t, "writer", auth.Rights{Write: []string{"user/"}})
	restricted := c.connectAs(t, "restricted", auth.Rights{Write: []string{"user/own/"}})
	email := qgraph.Index{Name: "email", Prefix: "user/", Fields: []string{"email"}, Unique: true, Partitions: 16}
	putEmail := func(client *qgraph.Client, key string) error {
		return client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put(key, []byte(`{"email":"ann"}`)) })
	}
	listIndexes := func(client *qgraph.Client) []qgraph.IndexStatus {
		statuses, err := client.ListIndexes(newStepContext(t))
		requireNoError(t, err)
		return statuses
	}

	requireNoError(t, errors.Join(putEmail(writer, "user/1"), putEmail(writer, "user/2")))
	expectError(t, writer.CreateIndex(newStepContext(t), email), qgraph.ErrPermissionDenied)
	expectError(t, admin.CreateIndex(newStepContext(t), email), qgraph.ErrUniqueViolation)
	expectText(t, fmt.Sprint(listIndexes(writer)), "failed", `"user/1"`, `"user/2"`)
	for _, key := range []string{"user/2", "user/3"} { // values that do not fit are null, which may repeat
		putObject(t, writer, key, `{"email":["ann"]}`)
	}
	for range 2 {
		requireNoError(t, admin.CreateIndex(newStepContext(t), email))
	}
	expectError(t, admin.CreateIndex(newStepContext(t), qgraph.Index{Name: "email", Fields: email.Fields}), qgraph.ErrInvalid)
	expected := []qgraph.IndexStatus{{Index: email, State: qgraph.IndexReady, Progress: 1, ObjectCount: 3}}
	if actual := listIndexes(writer); !reflect.DeepEqual(actual, expected) || len(listIndexes(restricted)) > 0 {
		t.Fatalf("the writer lists %v and the restricted client %v, expected %v and none", actual, listIndexes(restricted), expected)
	}

	expectViolation(t, putEmail(writer, "user/2"), qgraph.UniqueViolationError{Index: "email", Key: "user/2", ExistingKey: "user/1"})
	expectViolation(t, putEmail(restricted, "user/own/1"), qgraph.UniqueViolationError{Index: "email", Key: "user/own/1"})
	_, err := writer.Call(newStepContext(t), "put-email", "user/2", []byte("user/2"))
	expectViolation(t, err, qgraph.UniqueViolationError{Index: "email", Key: "user/2", ExistingKey: "user/1"})
	_, err = restricted.Call(newStepContext(t), "put-email", "user/own/1", []byte("user/own/1"))
	expectViolation(t, err, qgraph.UniqueViolationError{Index: "email", Key: "user/own/1"})

	token, err := c.issuer.IssueToken("web", auth.Rights{Admin: true}, time.Hour)
	requireNoError(t, err)
	post := func(method, body string) string {
		request, err := http.NewRequestWithContext(newStepContext(t), http.MethodPost, "https://"+c.servers[0].httpAddress+"/v1/"+method, strings.NewReader(body))
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := (&http.Transport{TLSClientConfig: c.clientTLS, DisableKeepAlives: true}).RoundTrip(request)
		requireNoError(t, err)
		text, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		return fmt.Sprint(response.StatusCode, " ", strings.ReplaceAll(string(text), " ", ""))
	}
	const duplicate = `{"operations": [{"put": {"key": "user/4", "value": "{\"email\": \"ann\"}"}}]}`
	expectText(t, post("commit", duplicate), `409 {"code":"already_exists"`, `"uniqueViolation":{"index":"email","key":"user/4","existingKey":"user/1"}`)
	expectText(t, post("createindex", `{"name": "age", "fields": ["age"]}`), "200 ", `"state":"ready"`)
	expectText(t, post("createindex", `{"name": "bad", "fields": ["age"], "where": ["age"]}`), "400 ", `condition\"age\"isinvalid`)
	listed := post("listindexes", `{}`)
	expectText(t, listed, `"name":"email"`, `"name":"age"`)
	expectError(t, writer.DropIndex(newStepContext(t), "email"), qgraph.ErrPermissionDenied)
	expectText(t, post("dropindex", `{"name": "email", "expectedVersion": `+gjson.Get(listed, "version").Raw+"}"), "200 ")
	expectText(t, post("commit", duplicate), "200 ")
	expectError(t, admin.DropIndex(newStepContext(t), "email"), qgraph.ErrNotFound)
}

func TestImportSplitsABatchWithTooManyIndexEntries(t *testing.T) {
	addressFlag := formatAddressFlag(clustertest.Start(t, singleServer))
	expectSuccess(t, "index", "create", "referrers", "--field=*:ref", addressFlag)
	var targets, lines []string
	for number := range 300 {
		targets = append(targets, fmt.Sprintf(`"s/%d"`, number))
	}
	for number := range 300 { // 1 MiB, whose entries have 36 MB
		lines = append(lines, fmt.Sprintf(`{"key":"{route}/%0400d","refs":{"":[%s]}}`+"\n", number, strings.Join(targets, ",")))
	}
	importLines(t, addressFlag, lines)
	expectOutput(t, "300\n", "scan", "--refers-to=s/7", "--count", addressFlag)
}
