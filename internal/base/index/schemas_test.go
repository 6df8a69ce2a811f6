package index

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestSchemasOfVersion3AreCheckedAgainOnce(t *testing.T) {
	finishCheck := func(registry Registry) {
		registry.finishWork(func() {})
		registry.AddSchemaFindings(registry.ListCheckedSchemas()[0].CloneVT(), nil, &wire.SchemaFindings{ObjectCount: 1})
	}
	expectMigration := func(registry Registry, expected wire.SchemaState, objectCount uint64) {
		t.Helper()
		registry.MigrateSchemas(1)
		if status := registry.DescribeSchemas(1).Schemas[0]; status.State != expected || status.Findings.GetObjectCount() != objectCount {
			t.Errorf("the status is %v, expected %v after %d objects", status, expected, objectCount)
		}
	}
	upgraded, restored := newRegistry(), newRegistry()
	if _, failure := upgraded.ApplySchemaRequest(&wire.SchemaRequest{Set: &wire.Schema{Prefix: "a/", Document: `{"format":"uri"}`}}); failure != nil {
		t.Fatal(failure)
	}
	finishCheck(upgraded)
	expectMigration(upgraded, wire.SchemaState_SCHEMA_STATE_CHECKING, 0)
	finishCheck(upgraded)
	expectMigration(upgraded, wire.SchemaState_SCHEMA_STATE_VALID, 1)

	restored.ReplaceSchemas(upgraded.ListSchemas())
	finishCheck(restored)
	expectMigration(restored, wire.SchemaState_SCHEMA_STATE_VALID, 1)
}
