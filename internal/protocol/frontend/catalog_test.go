package frontend

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestQueryOfASuspendedIndexIsRepeatedOnlyBriefly(t *testing.T) {
	catalogs := &startReadLeaders(nil).frontend.catalogs
	catalogs.adoptCatalog(&wire.IndexCatalog{Version: 1, Indexes: []*wire.CatalogIndex{{
		Id: 1, State: wire.IndexState_INDEX_STATE_DROPPING, AwaitsReplacement: true,
		Definition: &wire.IndexDefinition{Name: "plate", Fields: []string{"plate"}, PartitionCount: 2},
	}}})
	for _, expected := range []wire.Code{wire.Code_CODE_RETRY, wire.Code_CODE_INVALID} {
		catalogs.process.Now += timeouts.Outage + time.Millisecond
		if _, failure := catalogs.compileWithCatalog(&session{}, &wire.Query{Index: "plate"}); failure.GetCode() != expected {
			t.Errorf("the failure is %v, expected %v", failure, expected)
		}
	}
}
