package index

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func (r Registry) listReadableIDs() (ids []uint64) {
	for _, x := range MustCompileCatalog(r.Catalog).ListIndexes() {
		if x.IsReadable() {
			ids = append(ids, x.ID)
		}
	}
	return ids
}

func TestStoredConditionThatMayCoverOtherObjectsDeletesNothing(t *testing.T) {
	for _, text := range []string{"hold = null", "hold != null", "released:time = null", "released:time != 2030-01-01"} {
		if AllowsExpiry(newVersion2Registry(newDefinition(text)).Records[0]) {
			t.Errorf("an index of cluster version 2 with %s deletes objects", text)
		}
	}
}

func TestMigrationSuspendsAndReplacesAnIndexThatMayAnswerWrongly(t *testing.T) {
	for _, definition := range []*wire.IndexDefinition{
		newDefinition("hold = null"),
		{Name: "plate", Fields: []string{"plate"}, IsUnique: true},
		{Name: "due", Fields: []string{"due:time"}},
		{Name: "board", Fields: []string{"depot"}, PartitionBy: "depot"},
	} {
		registry := newVersion2Registry(definition)
		if !registry.MigrateIndexes() {
			t.Fatalf("%v is not migrated", definition)
		}
		registry.finishWork(func() {
			old := MustCompileCatalog(registry.Catalog).FindByName(definition.Name)
			if old.ID == 1 && (old.IsReadable() || !old.AwaitsReplacement) {
				t.Errorf("the catalog %v serves the old index, or refuses its queries for good", registry.Catalog)
			}
		})
		replacement := registry.FindRecord(2)
		if ids := registry.listReadableIDs(); len(ids) != 1 || ids[0] != 2 || !findDefects(replacement).isEmpty() || registry.MigrateIndexes() {
			t.Errorf("the registry is %v, expected only a ready replacement without defects", registry)
		}
		if AllowsExpiry(replacement) {
			t.Errorf("the replacement of %v deletes objects before an operator has resumed its expiry", definition)
		}
	}
}

func TestSuspendedIndexStaysEnforcedUntilAnOperatorReplacesIt(t *testing.T) {
	unique := &wire.IndexDefinition{Name: "old", Fields: []string{"plate"}, IsUnique: true}
	failed, ambiguous := newVersion2Registry(unique.CloneVT()), newVersion2Registry(newDefinition("status != 'open'"))
	for _, registry := range []Registry{failed, ambiguous, newVersion2Registry(newDefinition(`status = "\ud800"`))} {
		registry.MigrateIndexes()
		if replacement := registry.FindRecord(2); replacement != nil {
			registry.PublishCatalog(1)
			registry.InstalledVersion, replacement.Error = registry.Catalog.Version, "a duplicate"
		}
		registry.finishWork(func() {})
		if listed := registry.FindListed(1); listed == nil || listed.AwaitsReplacement || len(registry.listReadableIDs()) > 0 || registry.MigrateIndexes() {
			t.Fatalf("the registry is %v, expected a maintained index that refuses queries, and no further replacement", registry)
		}
		if warning := registry.ListStatuses(1)[0].Warning; !strings.Contains(warning, "answers no query") || len(registry.ListDeclared()) != 1 {
			t.Errorf("the warning is %q, and the declared indexes are %v", warning, registry.ListDeclared())
		}
		id, _ := registry.ReplaceIndex(unique, wire.Version4)
		registry.finishWork(func() {
			if registry.FindListed(1) == nil && len(registry.listReadableIDs()) == 0 {
				t.Fatalf("the catalog %v has dropped the old index before its replacement is ready", registry.Catalog)
			}
		})
		if ids := registry.listReadableIDs(); len(ids) != 1 || ids[0] != id {
			t.Errorf("the readable indexes are %v, expected %d", ids, id)
		}
	}
}

func TestNocaseIndexOfVersion3RefusesOnlyCherokeeUntilItIsReplaced(t *testing.T) {
	registry := newRegistry()
	registry.CreateIndex(&wire.IndexDefinition{Name: "name", Fields: []string{"name:nocase"}}, wire.Version3)
	registry.CreateIndex(&wire.IndexDefinition{Name: "plain", Fields: []string{"name"}}, wire.Version3)
	registry.finishWork(func() {})
	old := compileRecord(registry.Records[0])
	for _, query := range []*wire.Query{{Equal: []string{`"\uab70"`}}, {Prefix: "Ꭰ"}, {Start: `"Ꭰ"`}, {Equal: []string{`"a"`}}} {
		if _, _, err := old.EncodeRange(query.Equal, query); (err == nil) != strings.Contains(query.String(), `\"a\"`) {
			t.Errorf("the query %v has the error %v", query, err)
		}
	}
	registry.MigrateIndexes()
	registry.finishWork(func() {
		if ids := registry.listReadableIDs(); len(ids) < 2 {
			t.Fatalf("only the indexes %v are readable", ids)
		}
	})
	rebuilt := compileRecord(registry.FindRecord(3))
	upper, _ := rebuilt.EncodeValues(`"Ꭰ"`)
	if lower, err := rebuilt.EncodeValues(`"\uab70"`); err != nil || lower != upper || !old.IsRebuiltAs(rebuilt) || registry.LastId != 3 {
		t.Errorf("the cases are encoded as %q and %q with the error %v, in the registry %v", upper, lower, err, registry)
	}
}

// Upper-case Cherokee folds to itself, and so precedes Chinese. An index of version 4 is the control.
func TestNocaseIndexOfVersion3OrdersCherokeeOrRefuses(t *testing.T) {
	checkOrder := func(clusterVersion uint32, query *wire.Query) error {
		registry := newRegistry()
		registry.CreateIndex(&wire.IndexDefinition{Name: "name", Fields: []string{"name:nocase"}}, clusterVersion)
		registry.finishWork(func() {})
		x := compileRecord(registry.Records[0])
		start, end, err := x.EncodeRange(nil, query)
		if err != nil || len(registry.listReadableIDs()) == 0 {
			return nil
		}
		cherokee, cherokeeErr := x.fields[0].encodeLiteral(`"Ꭰ"`)
		chinese, chineseErr := x.fields[0].encodeLiteral(`"中"`)
		if err := errors.Join(cherokeeErr, chineseErr); err != nil {
			t.Fatal(err)
		}
		if start <= cherokee && cherokee < end && chinese < cherokee {
			return fmt.Errorf("the query {%v} returns Ꭰ after 中", query)
		}
		return nil
	}
	for _, query := range []*wire.Query{{Start: `"中"`}, {}} {
		if err := checkOrder(wire.Version4, query); err != nil {
			t.Fatal(err)
		}
		knownbug.ExpectFailure(t, checkOrder(wire.Version3, query))
	}
}

func TestStandbyOfVersion3GetsTheFormerEncodingUntilItsUpgrade(t *testing.T) {
	standby := newRegistry()
	for number := range MaxIndexCount - 1 {
		standby.CreateIndex(&wire.IndexDefinition{Name: fmt.Sprint(number), Fields: []string{"a"}}, wire.Version3)
	}
	definition := &wire.IndexDefinition{
		Name: "name", Fields: []string{"name:nocase"}, Conditions: []string{`name:nocase != "Ꭰ"`}, PartitionCount: 2, EncodingVersion: foldedCherokeeEncoding,
	}
	for _, step := range []struct{ clusterVersion, id, encoding uint32 }{{3, 64, 1}, {3, 64, 1}, {4, 65, 2}, {4, 65, 2}} {
		id, failure := standby.RestoreIndex(definition, &wire.Layout{ClusterVersion: step.clusterVersion})
		if id != uint64(step.id) || standby.FindRecord(id).Definition.EncodingVersion != step.encoding {
			t.Fatalf("got the failure %v and the registry %v, expected %+v", failure, standby, step)
		}
	}
	definition.IsUnique = true
	if CheckRestorable(definition, &wire.Layout{ClusterVersion: wire.Version3}) == nil {
		t.Error("a cluster of version 3 takes a unique index whose condition it would misread")
	}
}

func TestConditionThatOrdersTheCasesOfCherokeeDifferentlyIsADefect(t *testing.T) {
	for text, expectedDefect := range map[string]bool{
		`name:nocase > "中"`: true, `name:nocase <= "a中"`: true, `name:nocase = "\uab70"`: true,
		`name:nocase != "中"`: false, `name:nocase < "m"`: false, `name:nocase < "한"`: false, `name > "中"`: false,
	} {
		definition := newDefinition(text)
		definition.Fields, definition.PartitionCount, definition.EncodingVersion = []string{"created:time", "plate:nocase"}, 2, strictEncoding
		record := &wire.IndexRecord{Definition: definition, ClusterVersion: wire.Version3}
		if AllowsExpiry(record) == expectedDefect {
			t.Errorf("an index of cluster version 3 with %s: AllowsExpiry is %t", text, expectedDefect)
		}
		definition.IsUnique, definition.EncodingVersion = true, foldedCherokeeEncoding
		if failure := CheckRestorable(definition, &wire.Layout{ClusterVersion: wire.Version3}); (failure != nil) != expectedDefect {
			t.Errorf("a copy of a unique index with %s has the failure %v, expected one: %t", text, failure, expectedDefect)
		}
	}
}

func TestFullRegistryIsMigrated(t *testing.T) {
	registry := newRegistry()
	for number := range MaxIndexCount {
		registry.CreateIndex(&wire.IndexDefinition{Name: fmt.Sprint(number), Fields: []string{"plate"}, IsUnique: true}, wire.Version2)
	}
	registry.finishWork(func() {})
	registry.MigrateIndexes()
	registry.finishWork(func() {})
	if ids := registry.listReadableIDs(); len(ids) != MaxIndexCount || ids[0] <= MaxIndexCount {
		t.Errorf("the readable indexes are %v, expected %d replacements", ids, MaxIndexCount)
	}
}

func TestRestoredIndexThatMayAnswerWronglyIsNeverReadable(t *testing.T) {
	registry, definition := newRegistry(), newDefinition("hold = null")
	definition.PartitionCount = DefaultPartitionCount
	registry.RestoreIndex(definition, &wire.Layout{ClusterVersion: wire.Version4})
	registry.finishWork(func() {
		if ids := registry.listReadableIDs(); len(ids) > 0 {
			t.Fatalf("the indexes %v are readable", ids)
		}
	})
	registry.expectStatuses(t, "1 ready true")
	registry.MigrateIndexes()
	registry.finishWork(func() {})
	if ids := registry.listReadableIDs(); len(ids) != 1 {
		t.Errorf("the readable indexes are %v, expected the replacement", ids)
	}
}
