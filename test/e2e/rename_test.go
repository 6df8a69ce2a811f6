package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph"
)

// It follows "Migrations" in docs/schemas.md, for a member that an index sums and one by which a range right selects.
func TestRenameKeepsSumsAndRangeRightsAtEachStep(t *testing.T) {
	const shipmentCount = 300 // two pages of migrate
	c := &depotCluster{tlsCluster: startTLSCluster(t)}
	admin := connect(t, c.newClientConfig(0, c.issueToken(t, "--admin")))
	createIndex := func(name string, fields ...string) {
		requireNoError(t, admin.CreateIndex(newStepContext(t), qgraph.Index{Name: name, Prefix: "shipment/", Fields: fields}))
	}
	// newCheck returns the read of a dispatcher's program.
	newCheck := func(indexName, depotField, weightField string) func() {
		dispatcher := connect(t, c.newClientConfig(0, c.issueToken(t, "--read-range", fmt.Sprintf(`shipment/: %s = "leeds"`, depotField))))
		return func() {
			var totals qgraph.Totals
			err := dispatcher.View(newStepContext(t), func(tx *qgraph.Tx) (err error) {
				if _, err = tx.Get("shipment/0"); err == nil {
					totals, err = tx.Sum(qgraph.Query{Index: indexName, Equal: []any{"leeds"}}, weightField)
				}
				return err
			})
			if expected := fmt.Sprint(2 * shipmentCount); err != nil || totals.Sum.String() != expected {
				t.Errorf("index %s has the sum %s and the error %v, expected %s", indexName, totals.Sum, err, expected)
			}
		}
	}
	convertAll := func(name, schema string, check func(), edit func(value map[string]any)) {
		requireNoError(t, migrate(newStepContext(t), admin, name, "shipment/", func(object qgraph.Object) ([]byte, error) {
			if object.Key == "shipment/99" { // the last key, so the first page is converted
				check()
			}
			value, err := qgraph.DecodeJSON[map[string]any](object)
			if err != nil {
				return nil, err
			}
			edit(value)
			return json.Marshal(value)
		}))
		requireNoError(t, admin.SetSchema(newStepContext(t), "shipment/", schema, qgraph.SchemaOptions{}))
		if status := waitForSchemaCheck(t, admin); status.State != qgraph.SchemaValid {
			t.Errorf("after the migration %s, the schema is %v", name, status)
		}
		check()
	}
	requireNoError(t, admin.Update(newStepContext(t), func(tx *qgraph.Tx) (err error) {
		for number := 0; err == nil && number < shipmentCount; number++ {
			err = tx.Put(fmt.Sprint("shipment/", number), []byte(`{"depot": "leeds", "weight": 2}`))
		}
		return err
	}))
	createIndex("former", "depot", "weight")

	convertAll("copy", `{"required": ["depot", "weight", "site", "weightKg"]}`, newCheck("former", "depot", "weight"), func(value map[string]any) {
		value["site"], value["weightKg"] = value["depot"], value["weight"]
	})
	createIndex("renamed", "site", "weightKg")
	checkRenamed := newCheck("renamed", "site", "weightKg")
	checkRenamed()
	requireNoError(t, admin.DropIndex(newStepContext(t), "former"))
	requireNoError(t, admin.SetSchema(newStepContext(t), "shipment/", `{"required": ["site", "weightKg"]}`, qgraph.SchemaOptions{}))
	convertAll("remove", `{"required": ["site", "weightKg"], "properties": {"depot": false, "weight": false}}`, checkRenamed, func(value map[string]any) {
		delete(value, "depot")
		delete(value, "weight")
	})
}
