package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const weightSchema = `{"type": "object", "required": ["weightKg"], "properties": {"weightKg": {"type": "integer"}, "stops": {"items": {"type": "string"}}}}`

type schemaCluster struct {
	*devcluster.Cluster
	client                  *qgraph.Client
	addressFlag, schemaPath string
}

func startSchemaCluster(t *testing.T) *schemaCluster {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 8})
	return &schemaCluster{local, connectTo(t, local, 0), formatAddressFlag(local), writeWeightSchema(t)}
}

func writeWeightSchema(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "schema.json")
	requireNoError(t, os.WriteFile(path, []byte(weightSchema), 0o600))
	return path
}

func (c *schemaCluster) post(t *testing.T, index int, path string, body any) string {
	encoded, err := json.Marshal(body)
	requireNoError(t, err)
	request, err := http.NewRequestWithContext(newStepContext(t), http.MethodPost, c.GetURL(index)+path, strings.NewReader(string(encoded)))
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return string(text)
}

func putValue(ctx context.Context, client *qgraph.Client, key, value string) error {
	return client.Update(ctx, func(tx *qgraph.Tx) error { return tx.Put(key, []byte(value)) })
}

func expectSchemaViolation(t *testing.T, err error, key, path string) {
	t.Helper()
	expectErrorIs(t, err, qgraph.ErrInvalid)
	expectText(t, err.Error(), fmt.Sprintf(`object %q violates the schema of "shipment/" at %q`, key, path))
}

func waitForSchemaCheck(t *testing.T, client *qgraph.Client) (status qgraph.SchemaStatus) {
	waitUntil(t, func() error {
		list, err := client.ListSchemas(newStepContext(t))
		if requireNoError(t, err); list.Schemas[0].Progress < 1 {
			return fmt.Errorf("the check has not finished: %v", list)
		}
		status = list.Schemas[0]
		return nil
	})
	return status
}

func TestSchemas(t *testing.T) {
	c := startSchemaCluster(t)
	putObject(t, c.client, "shipment/old", `{"weightKg": "heavy", `)
	putObject(t, c.client, "shipment/1", `{"weightKg": 5}`)
	t.Run("existing_objects", c.testExistingObjects)
	t.Run("writers", c.testWriters)
	t.Run("batches", c.testBatches)
	t.Run("restore", c.testRestore)
	t.Run("versions", c.testVersions)
}

func (c *schemaCluster) testExistingObjects(t *testing.T) {
	for _, verb := range []string{"check", "set"} {
		stdout, stderr, err := runCommand(t, "schema", verb, "shipment/", c.schemaPath, c.addressFlag)
		expectText(t, fmt.Sprint(stdout, stderr, err), `"shipment/old" at "": it is not JSON`, "1 of 2 objects were invalid", "exit status 1")
	}
	expectText(t, expectSuccess(t, "schema", "list", c.addressFlag), `"shipment/" 1 of 2 objects were invalid "shipment/old"`)
	expectText(t, expectSuccess(t, "schema", "show", "shipment/", c.addressFlag), `"required":["weightKg"]`)
	// An invalid object may keep its value.
	requireNoError(t, c.client.Update(newStepContext(t), func(tx *qgraph.Tx) error {
		return errors.Join(tx.AddRef("shipment/old", qgraph.Ref{Label: "next", Key: "shipment/1"}), tx.SetGroup("shipment/old", "north"))
	}))
}

func (c *schemaCluster) testWriters(t *testing.T) {
	ctx := newStepContext(t)
	for index := range 3 { // two of them have served no commit since the schema was set
		expectSchemaViolation(t, putValue(ctx, connectTo(t, c.Cluster, index), "shipment/2", `{"weightKg": 5, "stops": ["a", 1]}`), "shipment/2", "/stops/1")
	}
	large := `{"weightKg": 5, "stops": [` + strings.Repeat(`"a", `, 100_000)
	requireNoError(t, putValue(ctx, c.client, "shipment/2", large+`"b"]}`))
	expectSchemaViolation(t, putValue(ctx, c.client, "shipment/2", large+`1]}`), "shipment/2", "/stops/100000")
	expectErrorIs(t, c.client.Update(ctx, func(tx *qgraph.Tx) (err error) {
		for number := range 25 {
			err = errors.Join(err, tx.Put(fmt.Sprint("shipment/large/", number), []byte(`{"weightKg": 5, "stops": [`+strings.Repeat(`"",`, 200_000)+`""]}`)))
		}
		return err
	}), qgraph.ErrTooLarge)
	requireNoError(t, c.client.Update(ctx, func(tx *qgraph.Tx) error {
		return errors.Join(tx.Delete("shipment/2"), tx.Put("truck/1", []byte("text")))
	}))

	expectFailure(t, `at "/weightKg"`, "put", "shipment/2", `{"weightKg": "5"}`, c.addressFlag)
	expectFailure(t, "missing property 'weightKg'", "patch", "shipment/1", `[{"op": "remove", "path": "/weightKg"}]`, c.addressFlag)
	operations := []any{map[string]any{"put": map[string]any{"key": "shipment/2", "value": "{}"}}}
	expectText(t, c.post(t, 1, "/v1/commit", map[string]any{"operations": operations}), "invalid_argument", "violates the schema")
	path := filepath.Join(t.TempDir(), "shipments.jsonl")
	requireNoError(t, os.WriteFile(path, []byte(`{"key": "shipment/2", "value": {"weightKg": 1.5}, "group": "north"}`), 0o600))
	expectFailure(t, `object "shipment/2" violates`, "import", path, "--group-field=group", c.addressFlag)
	if object := getObjects(t, c.client, "shipment/2")[0]; object.Exists {
		t.Errorf("shipment/2 has the value %.100s, expected it to be absent", object.Value)
	}
}

// testBatches lets the writers of a hot object overwrite each other's values within one commit.
func (c *schemaCluster) testBatches(t *testing.T) {
	var writers errgroup.Group
	for writer := range 16 {
		writers.Go(func() error {
			for step := range 30 {
				isValid := (writer+step)%8 != 0
				err := c.client.Update(newStepContext(t), func(tx *qgraph.Tx) error {
					_, err := tx.Get("shipment/1")
					return errors.Join(err, tx.Put("shipment/1", fmt.Appendf(nil, map[bool]string{true: `{"weightKg": %d}`, false: `{"weightKg": "%d"}`}[isValid], step)))
				})
				if isValid && err != nil || !isValid && !errors.Is(err, qgraph.ErrInvalid) {
					return fmt.Errorf("a write with valid=%v gave the error %w", isValid, err)
				}
			}
			return nil
		})
	}
	requireNoError(t, writers.Wait())
}

func (c *schemaCluster) testRestore(t *testing.T) {
	path, target := filepath.Join(t.TempDir(), "backup"), startSchemaCluster(t)
	expectSuccess(t, "backup", path, c.addressFlag)
	expectSuccess(t, "schema", "set", "truck/", c.schemaPath, target.addressFlag)
	expectFailure(t, `it has a schema for the prefix "truck/"`, "restore", path, target.addressFlag)
	expectSuccess(t, "schema", "drop", "truck/", target.addressFlag)
	expectSuccess(t, "restore", path, target.addressFlag)
	restored := connectTo(t, target.Cluster, 1)
	expectSchemaViolation(t, putValue(newStepContext(t), restored, "shipment/2", `[]`), "shipment/2", "")
	if status := waitForSchemaCheck(t, restored); status.State != qgraph.SchemaInvalid || status.Violations[0].Key != "shipment/old" {
		t.Errorf("the restored schema is %v, expected the violation of shipment/old", status)
	}
}

func (c *schemaCluster) testVersions(t *testing.T) {
	ctx := newStepContext(t)
	list, err := c.client.ListSchemas(ctx)
	requireNoError(t, err)
	atVersion := qgraph.SchemaOptions{ExpectedVersion: list.Version}
	expectErrorIs(t, c.client.SetSchema(ctx, "shipment/", `{"requird": []}`, atVersion), qgraph.ErrInvalid)
	requireNoError(t, c.client.SetSchema(ctx, "truck/", `true`, atVersion)) // another prefix is no conflict
	requireNoError(t, c.client.SetSchema(ctx, "shipment/", `{"type": "array"}`, atVersion))
	requireNoError(t, c.client.SetSchema(ctx, "shipment/", `{"type":"array"}`, atVersion))
	expectErrorIs(t, c.client.DropSchema(ctx, "shipment/", atVersion), qgraph.ErrOutdatedVersion)
	for index := range 3 {
		requireNoError(t, putValue(ctx, connectTo(t, c.Cluster, index), "shipment/2", `[]`))
	}

	expectText(t, c.post(t, 2, "/v1/schemas/drop", map[string]any{"prefix": "shipment/"}), "aborted")
	listed := gjson.Parse(c.post(t, 2, "/v1/schemas/list", map[string]any{}))
	expectText(t, listed.Get("schemas.#.prefix").Raw, `["shipment/","truck/"]`)
	delayed := map[string]any{"prefix": "shipment/", "document": "false", "expectedVersion": listed.Get("version").Str}
	expectText(t, c.post(t, 2, "/v1/schemas/drop", map[string]any{"prefix": "shipment/", "expectedVersion": listed.Get("version").Str}), `"version"`)
	expectText(t, c.post(t, 2, "/v1/schemas/set", delayed), "aborted")
	expectErrorIs(t, c.client.DropSchema(ctx, "shipment/", qgraph.SchemaOptions{}), qgraph.ErrNotFound)
	for index := range 3 {
		requireNoError(t, putValue(ctx, connectTo(t, c.Cluster, index), "shipment/2", `text`))
	}
}

// migrate is the function of docs/schemas.md.
func migrate(ctx context.Context, client *qgraph.Client, name, prefix string, convert func(qgraph.Object) ([]byte, error)) error {
	cursorKey, background := "migration/"+name, qgraph.InBackground()
	for {
		var page qgraph.Page
		err := client.View(ctx, func(tx *qgraph.Tx) error {
			stored, err := tx.GetMany(cursorKey)
			if err == nil {
				page, err = tx.Query(qgraph.Query{Prefix: prefix, KeysOnly: true, Limit: 200, Cursor: string(stored[0].Value)})
			}
			return err
		}, background)
		if err != nil {
			return err
		}
		err = client.Update(ctx, func(tx *qgraph.Tx) error {
			objects, err := tx.GetMany(page.Keys...)
			for _, object := range objects {
				var value []byte
				if err == nil && object.Exists {
					value, err = convert(object) // nil if it has the new form
				}
				if err == nil && value != nil {
					err = tx.Put(object.Key, value, object.Refs...)
				}
			}
			return errors.Join(err, tx.Put(cursorKey, []byte(page.Cursor)))
		}, background)
		if err != nil || page.Cursor == "" {
			return err
		}
	}
}

func TestMigrationResumesBesideWritersAndAFailover(t *testing.T) {
	const shipmentCount = 1000
	c, ctx := startSchemaCluster(t), newStepContext(t)
	importShipments(t, c.addressFlag, 0, shipmentCount)
	requireNoError(t, c.client.SetSchema(ctx, "shipment/", `{"anyOf": [{"required": ["number"]}, {"required": ["weightKg"]}]}`, qgraph.SchemaOptions{}))
	var isMigrated atomic.Bool
	var writer errgroup.Group
	writer.Go(func() error {
		for number := 0; !isMigrated.Load(); number += 37 {
			err := c.client.Update(ctx, func(tx *qgraph.Tx) error {
				return tx.Put(fmt.Sprint("shipment/", number%shipmentCount), []byte(`{"weightKg": -1}`), qgraph.Ref{Label: "depot", Key: "shipment/0"})
			})
			if _, isPending := errors.AsType[*qgraph.PendingError](err); err != nil && !isPending && !errors.Is(err, qgraph.ErrUnavailable) {
				return err
			}
		}
		return nil
	})
	errInterrupted, seenKeys := errors.New("interrupted"), map[string]bool{}
	convert := func(object qgraph.Object) ([]byte, error) {
		if seenKeys[object.Key] = true; gjson.GetBytes(object.Value, "weightKg").Exists() {
			return nil, nil
		}
		return fmt.Appendf(nil, `{"weightKg": %d}`, 10*gjson.GetBytes(object.Value, "number").Int()), nil
	}
	expectErrorIs(t, migrate(ctx, c.client, "weight", "shipment/", func(object qgraph.Object) ([]byte, error) {
		if len(seenKeys) == 500 {
			return nil, errInterrupted
		}
		return convert(object)
	}), errInterrupted)
	requireNoError(t, c.Kill(2))
	clear(seenKeys)
	waitUntil(t, func() error { return migrate(ctx, c.client, "weight", "shipment/", convert) })
	isMigrated.Store(true)
	if requireNoError(t, writer.Wait()); len(seenKeys) != 600 {
		t.Errorf("the second run has read %d objects, expected the 600 after the two committed pages", len(seenKeys))
	}
	requireNoError(t, c.client.SetSchema(ctx, "shipment/", weightSchema, qgraph.SchemaOptions{}))
	if status := waitForSchemaCheck(t, c.client); status.State != qgraph.SchemaValid || status.ObjectCount != shipmentCount {
		t.Errorf("the schema is %v, expected %d valid objects", status, shipmentCount)
	}
	requireNoError(t, c.Restart(2)) // it has missed the schema
	waitUntil(t, func() error {
		restarted, err := qgraph.Connect(ctx, qgraph.Config{Addresses: c.GetAddresses()[2:], DisableDiscovery: true})
		if err == nil {
			defer restarted.Close()
			err = putValue(ctx, restarted, "shipment/1", `{"number": 1}`)
		}
		if !errors.Is(err, qgraph.ErrUnavailable) {
			expectSchemaViolation(t, err, "shipment/1", "")
			return nil
		}
		return err
	})
	for number := range shipmentCount {
		object := getObjects(t, c.client, fmt.Sprint("shipment/", number))[0]
		if weight := gjson.GetBytes(object.Value, "weightKg").Int(); weight != -1 && weight != int64(10*number) || len(object.Refs) != 1 {
			t.Fatalf("%s is %s with the references %v", object.Key, object.Value, object.Refs)
		}
	}
}

func TestArchiveHasTheSchemasOfItsState(t *testing.T) {
	authority, archive := newFleetAuthority(t), t.TempDir()
	source, restored := authority.startCluster(t), authority.startCluster(t)
	source.mustRun("changes", "enable")
	source.mustRun("schema", "set", "truck/", writeWeightSchema(t))
	stop := source.startContinuousBackup(archive, "before")
	source.mustRun("schema", "drop", "truck/")
	source.mustRun("schema", "set", "shipment/", writeWeightSchema(t))
	source.waitUntilArchived(archive, "after")
	requireNoError(t, stop(os.Interrupt))
	restored.mustRun("restore", archive, "--as-of=latest")
	restored.mustRun("put", "truck/1", "red")
	restored.expectFailure("violates the schema", "put", "shipment/1", "coils")
}
