package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// buildStore finishes the builds of registry, and returns a store whose objects k0, k1, ... have values in the member v.
func buildStore(registry index.Registry, values []string) *store {
	for registry.PublishCatalog(1) {
		registry.InstalledVersion = registry.Catalog.Version
		for _, record := range registry.Records {
			record.Cursors = nil
		}
	}
	s := &store{catalog: index.MustCompileCatalog(registry.Catalog), items: map[string][]byte{}}
	for number, value := range values {
		s.putObject(fmt.Sprint("k", number), fmt.Sprintf(`{"v":%q}`, value))
	}
	return s
}

func TestCursorOfAnEarlierReleaseContinuesAfterTheRebuild(t *testing.T) {
	longPrefix := strings.Repeat("a", 200)
	for name, test := range map[string]struct {
		field, newField string // without newField, the index is migrated
		isUnique        bool
		clusterVersion  wire.ClusterVersion
		values          []string // ascending; the cursor is at the second
		isAccepted      bool
	}{
		"unique":                     {"v", "", true, wire.Version2, []string{"a", "中", "한"}, true},
		"time":                       {"v:time", "", false, wire.Version2, []string{"2030-01-01", "2030-01-02", "2030-01-03"}, true},
		"nocase":                     {"v:nocase", "", false, wire.Version3, []string{"a", "É", "Ꭰ"}, true},
		"nocase at Cherokee":         {"v:nocase", "", false, wire.Version3, []string{"a", "Ꭰ", "한"}, false},
		"nocase between the cases":   {"v:nocase", "", false, wire.Version3, []string{"a", "中", "Ꭰ"}, false},
		"nocase at a hash":           {"v:nocase", "", false, wire.Version3, []string{"a", longPrefix + "Ꭰ", "b"}, false},
		"replaced by another field":  {"v:nocase", "v", false, wire.Version3, []string{"a", "b", "c"}, false},
		"replaced with a new syntax": {`"v"`, `"v"`, false, wire.Version2, []string{"a", "b", "c"}, false},
	} {
		for _, isReverse := range []bool{false, true} {
			definition := &wire.IndexDefinition{
				Name: "x", Fields: []string{test.field}, IsUnique: test.isUnique, PartitionCount: 2, EncodingVersion: test.clusterVersion - wire.Version2,
			}
			registry, _ := index.DecodeRegistry(nil)
			registry.LastId, registry.Records = 1, []*wire.IndexRecord{{Id: 1, Definition: definition, ClusterVersion: test.clusterVersion}}
			s, query := buildStore(registry, test.values), &wire.Query{Index: "x", Limit: 2, IsReverse: isReverse}
			plan, _ := Compile(query, s.catalog, newLayout(test.clusterVersion), nil)
			query.Cursor = s.completeResult(NewEvaluator(plan)).Cursor
			plan, _ = Compile(query, s.catalog, newLayout(test.clusterVersion), nil)
			expectedKeys := s.completeResult(NewEvaluator(plan)).Keys

			if test.newField == "" {
				registry.MigrateIndexes()
			} else {
				registry.ReplaceIndex(&wire.IndexDefinition{Name: "x", Fields: []string{test.newField}}, wire.Version4)
			}
			if s = buildStore(registry, test.values); s.catalog.FindByName("x").ID != 2 {
				t.Fatalf("%s: the registry %v has no rebuilt index", name, registry)
			}
			plan, failure := Compile(query, s.catalog, newLayout(wire.Version4), nil)
			if (failure == nil) != test.isAccepted {
				t.Errorf("%s: got the failure %v, expected the cursor to be accepted: %t", name, failure, test.isAccepted)
			} else if failure == nil {
				if keys := s.completeResult(NewEvaluator(plan)).Keys; len(keys) != 1 || !slices.Equal(keys, expectedKeys) {
					t.Errorf("%s: the page has %q, expected %q", name, keys, expectedKeys)
				}
			}
		}
	}
}
