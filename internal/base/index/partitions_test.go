package index

import (
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestEntriesLieWithTheGroupThatTheirValueNames(t *testing.T) {
	for _, shardCount := range []uint32{1, 7, 1024, 16384} {
		for _, test := range []struct{ field, literal, group string }{
			{"depot", `"leeds"`, "leeds"},
			{"depot", `"depot/{leeds}"`, "leeds"},
			{"depot", `7.0e1`, "70"},
			{"depot", `-12345678901234567890123.50`, "-12345678901234567890123.5"},
			{"depot:nocase", `"LEEDS"`, "leeds"},
			{"depot:ref", `"depot/7"`, "depot/7"},
		} {
			x := compileRecord(&wire.IndexRecord{Definition: &wire.IndexDefinition{
				Name: "board", Fields: []string{test.field, "weight"}, PartitionBy: test.field, PartitionCount: shardCount, EncodingVersion: strictEncoding,
			}})
			entryKeys, err := x.ListEntryKeys("shipment/1", encodeContent(`{"depot":`+test.literal+`}`, "depot=depot/7"))
			prefixes := x.ListPartitionPrefixes(test.literal)
			if err != nil || len(prefixes) != 1 || !strings.HasPrefix(entryKeys[0], prefixes[0]) ||
				keyspace.FindShard(entryKeys[0], shardCount) != keyspace.FindGroupShard(keyspace.HashGroup(test.group), shardCount) {
				t.Errorf("%v on %d shards has the entries %q, the prefixes %.3q and the error %v", test, shardCount, entryKeys, prefixes, err)
			}
			if all := x.ListPartitionPrefixes(); len(all) != int(shardCount) || !slices.Contains(all, prefixes[0]) {
				t.Errorf("the index has %d partitions, expected %d with %q", len(all), shardCount, prefixes[0])
			}
		}
	}
}

func TestInvalidPartitioningNamesTheCause(t *testing.T) {
	for cause, definition := range map[string]*wire.IndexDefinition{
		"expected its first field": {Fields: []string{"due", "depot"}, PartitionBy: "depot"},
		"each of the 64 shards":    {Fields: []string{"depot"}, PartitionBy: "depot", PartitionCount: 16},
		"declare two indexes":      {Fields: []string{"due:time"}, PartitionBy: "due:time", ExpireAfterSeconds: new(uint32(1))},
	} {
		definition.Name = "board"
		failure := SetShardCount(definition, 64)
		if failure == nil {
			_, failure = newRegistry().CreateIndex(definition, wire.Version3)
		}
		if !strings.Contains(failure.GetMessage(), cause) {
			t.Errorf("the failure is %v, expected one with %q", failure, cause)
		}
	}
}

func TestNewFormsOfIndexesWaitForClusterVersion3(t *testing.T) {
	for _, definition := range []*wire.IndexDefinition{
		{Fields: []string{"depot"}, PartitionBy: "depot"}, {Fields: []string{"tags[]"}}, {Fields: []string{"name:nocase"}},
		{Fields: []string{"name"}, Conditions: []string{"tags[] = cold"}},
	} {
		definition.Name = "board"
		if _, failure := newRegistry().CreateIndex(definition, wire.Version2); !strings.Contains(failure.GetMessage(), "upgraded") {
			t.Errorf("the failure of %v is %v, expected one that asks for an upgrade", definition, failure)
		}
	}
}

func TestPartitioningThatAnOldServerHasStoredIsIgnoredWithAWarning(t *testing.T) {
	record := &wire.IndexRecord{Definition: &wire.IndexDefinition{Name: "board", Fields: []string{"depot"}, PartitionBy: "depot", PartitionCount: 16}}
	warning := Registry{}.describeWarning(record)
	if prefixes := compileRecord(record).ListPartitionPrefixes(`"leeds"`); len(prefixes) != 16 || !strings.Contains(warning, "not partitioned") {
		t.Errorf("a value is in %d partitions, and the warning is %q", len(prefixes), warning)
	}
}

func TestRestoreAndReplacementAdaptThePartitionCount(t *testing.T) {
	registry := newRegistry()
	id, _ := registry.RestoreIndex(&wire.IndexDefinition{
		Name: "board", Fields: []string{"depot"}, PartitionBy: "depot", PartitionCount: 64, EncodingVersion: strictEncoding,
	}, newLayout(1024))
	if count := registry.FindRecord(id).Definition.PartitionCount; count != 1024 {
		t.Errorf("the restored index has %d partitions, expected 1024", count)
	}
	id, failure := registry.ReplaceIndex(&wire.IndexDefinition{Name: "board", Fields: []string{"depot"}}, wire.Version3)
	if count := registry.FindRecord(id).GetDefinition().GetPartitionCount(); count != DefaultPartitionCount {
		t.Errorf("its replacement has %d partitions and the failure %v, expected %d", count, failure, DefaultPartitionCount)
	}
}
