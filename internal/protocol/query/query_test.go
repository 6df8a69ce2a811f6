package query

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const shardCount = 8

// store answers scans as leaders do, but may end a page early.
type store struct {
	catalog               *index.Catalog
	items                 map[string][]byte // the contents of objects and entries
	random                *rand.Rand        // nil if pages are full
	roundCount, itemCount int
}

func newStore(fields ...string) *store {
	definition := &wire.IndexDefinition{Name: "x", Prefix: "k", Fields: fields, PartitionCount: 16}
	source := &wire.IndexCatalog{Indexes: []*wire.CatalogIndex{{Id: 1, Definition: definition, State: wire.IndexState_INDEX_STATE_READY}}}
	return &store{catalog: index.MustCompileCatalog(source), items: map[string][]byte{}}
}

func newLayout(clusterVersion wire.ClusterVersion) *wire.Layout {
	return &wire.Layout{Shards: make([]*wire.ReplicaSet, shardCount), ClusterVersion: clusterVersion}
}

// putObject deletes key if value is empty. It returns the changed items.
func (s *store) putObject(key, value string) (changes []*wire.Item) {
	x := s.catalog.FindByName("x")
	if previous, exists := s.items[key]; exists {
		entryKeys, _ := x.ListEntryKeys(key, previous)
		for _, removed := range append(entryKeys, key) {
			delete(s.items, removed)
			changes = append(changes, &wire.Item{Key: removed, Absent: true})
		}
	}
	if value != "" {
		s.items[key] = wire.Encode(&wire.Content{Value: []byte(value)})
		entryKeys, _ := x.ListEntryKeys(key, s.items[key])
		for _, added := range entryKeys {
			s.items[added] = index.EncodeEntryContent(key)
		}
		for _, added := range append(entryKeys, key) {
			changes = append(changes, &wire.Item{Key: added, Content: s.items[added]})
		}
	}
	return changes
}

func (s *store) scanRange(keys []string, scan *wire.ScanRequest) *wire.ShardResponse {
	response := &wire.ShardResponse{Range: &wire.RangeRead{Start: scan.Start, End: scan.End}}
	keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		return !isInRange(key, scan.Start, scan.End) || keyspace.FindShard(key, shardCount) != scan.Shard
	})
	if scan.IsReverse {
		slices.Reverse(keys)
	}
	limit := int(scan.Limit)
	if s.random != nil {
		limit = 1 + s.random.IntN(min(limit, 5))
	}
	if len(keys) > limit {
		if keys = keys[:limit]; scan.IsReverse {
			response.Range.Start = keys[limit-1]
		} else {
			response.Range.End = keys[limit-1] + "\x00"
		}
	}
	response.ItemCount, s.itemCount = uint32(len(keys)), s.itemCount+len(keys)
	for _, key := range keys {
		if !scan.CountsOnly {
			response.Items = append(response.Items, &wire.Item{Key: key, Content: s.items[key]})
		}
	}
	return response
}

func (s *store) completeResult(e *Evaluator) *wire.QueryResult {
	keys := slices.Sorted(maps.Keys(s.items))
	for scans := e.PlanScans(); len(scans) > 0; scans = e.PlanScans() {
		s.roundCount++
		for _, scan := range scans {
			e.AddPage(scan, s.scanRange(keys, scan))
		}
	}
	return e.BuildResult()
}

func (s *store) newEvaluator(t *testing.T, query *wire.Query) *Evaluator {
	t.Helper()
	plan, failure := Compile(query, s.catalog, newLayout(wire.BinaryVersion), nil)
	if failure != nil {
		t.Fatalf("query %v: %v", query, failure)
	}
	return NewEvaluator(plan)
}

func TestBoundsSelectValuesOfTheirType(t *testing.T) {
	s := newStore("v")
	values := []string{`null`, `false`, `true`, `-1.5`, `0`, `9`, `10`, `9007199254740993`, `""`, `"a"`, `"a\u0000"`, `"ab"`, `"b"`}
	for number, value := range values {
		s.putObject(fmt.Sprintf("k%02d", number), `{"v":`+value+`}`)
	}
	for _, test := range []struct {
		query    *wire.Query
		expected string
	}{
		{&wire.Query{}, strings.Join(values, " ")},
		{&wire.Query{End: `10`}, `-1.5 0 9`},
		{&wire.Query{End: `1e1`, IncludesEnd: true, IsReverse: true}, `10 9 0 -1.5`},
		{&wire.Query{Start: `9007199254740992`, ExcludesStart: true}, `9007199254740993`},
		{&wire.Query{Start: `"a"`, ExcludesStart: true}, `"a\u0000" "ab" "b"`},
		{&wire.Query{End: `"a"`, IncludesEnd: true}, `"" "a"`},
		{&wire.Query{Start: `false`}, `false true`},
		{&wire.Query{Start: `10`, End: `"a"`}, `10 9007199254740993 ""`},
		{&wire.Query{Start: `null`, ExcludesStart: true, Limit: 3}, `false true -1.5`},
		{&wire.Query{Prefix: "a"}, `"a" "a\u0000" "ab"`},
		{&wire.Query{Prefix: "a\x00"}, `"a\u0000"`},
		{&wire.Query{Prefix: "a", Start: `1`}, ``},
		{&wire.Query{Start: `9`, End: `0`}, ``},
		{&wire.Query{Equal: []string{`9.0`}, Prefix: "k0"}, `9`},
		{&wire.Query{Equal: []string{`9`}, Start: `"k06"`}, ``},
	} {
		test.query.Index = "x"
		var actual []string
		for _, key := range s.completeResult(s.newEvaluator(t, test.query)).Keys {
			actual = append(actual, values[10*(key[1]-'0')+key[2]-'0'])
		}
		if strings.Join(actual, " ") != test.expected {
			t.Errorf("query %v returned %s, expected %s", test.query, actual, test.expected)
		}
	}
}

func TestCursorBelongsToTheDefinitionOfItsIndex(t *testing.T) {
	s := newStore("v")
	s.putObject("k", `{"v":1}`)
	takeCursor := func(clusterVersion wire.ClusterVersion) string {
		plan, _ := Compile(&wire.Query{Index: "x", Limit: 1}, s.catalog, newLayout(clusterVersion), nil)
		return s.completeResult(NewEvaluator(plan)).Cursor
	}
	cursor, releasedCursor := takeCursor(wire.Version4), takeCursor(wire.Version3)
	for name, test := range map[string]struct {
		cursor     string
		edit       func(*wire.CatalogIndex)
		isAccepted bool
	}{
		"another ID":                    {cursor, func(x *wire.CatalogIndex) { x.Id, x.Definition.PartitionCount = 7, 4 }, true},
		"another field":                 {cursor, func(x *wire.CatalogIndex) { x.Definition.Fields = []string{"w"} }, false},
		"another prefix":                {cursor, func(x *wire.CatalogIndex) { x.Definition.Prefix = "" }, false},
		"from version 3":                {releasedCursor, func(*wire.CatalogIndex) {}, true},
		"from version 3, of another ID": {releasedCursor, func(x *wire.CatalogIndex) { x.Id = 7 }, false},
	} {
		source := s.catalog.GetSource().CloneVT()
		test.edit(source.Indexes[0])
		_, failure := Compile(&wire.Query{Index: "x", Cursor: test.cursor}, index.MustCompileCatalog(source), newLayout(wire.Version4), nil)
		if (failure == nil) != test.isAccepted {
			t.Errorf("%s: got the failure %v, expected the cursor to be accepted: %t", name, failure, test.isAccepted)
		}
	}
}

func TestInvalidQueriesNameTheirCause(t *testing.T) {
	s := newStore("v", "due:time")
	s.putObject("k", "{}")
	cursor := s.completeResult(s.newEvaluator(t, &wire.Query{Index: "x", Limit: 1})).Cursor
	canRead := func(key string) bool { return strings.HasPrefix(key, "k") }
	for expected, query := range map[string]*wire.Query{
		`index "y" does not exist`:             {Index: "y"},
		`--field '*:ref'`:                      {RefersTo: "k"},
		`the query has 3 values`:               {Index: "x", Equal: []string{"1", "null", "3"}},
		`does not fit field "v"`:               {Index: "x", Start: "[1]"},
		`does not fit field "due:time"`:        {Index: "x", Equal: []string{"1"}, End: `"noon"`},
		`is a time, so the query can have no`:  {Index: "x", Equal: []string{"1"}, Prefix: "2031"},
		`ordered only by its first 128`:        {Index: "x", Prefix: strings.Repeat("a", 129)},
		`end of a query without an index is 5`: {End: "5"},
		`without an index is null`:             {End: "null"},
		`same index and direction`:             {Index: "x", IsReverse: true, Cursor: cursor},
		`is not that of a page`:                {Cursor: cursor},
		`every key with prefix ""`:             {Start: `"k/1"`},
	} {
		if _, failure := Compile(query, s.catalog, newLayout(wire.BinaryVersion), canRead); !strings.Contains(failure.GetMessage(), expected) {
			t.Errorf("query %v has the failure %v, expected a message with %q", query, failure, expected)
		}
	}
	canReadNothing := func(string) bool { return false }
	if _, failure := Compile(&wire.Query{Index: "x", Start: "[1]"}, s.catalog, newLayout(wire.BinaryVersion), canReadNothing); failure.GetCode() != wire.Code_CODE_PERMISSION_DENIED {
		t.Errorf("an invalid query of an unreadable index has the failure %v, expected a denial", failure)
	}
}

// After each change, an evaluator has the result of a new one, and a change outside its ranges has not altered that.
func TestChangesKeepResultsCurrent(t *testing.T) {
	for seed := range uint64(300) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newStore("v")
		s.random = random
		changeObject := func() []*wire.Item {
			values := []string{"", fmt.Sprintf(`{"v":%d}`, random.IntN(8))}
			return s.putObject(fmt.Sprintf([]string{"k/%02d", "k{t}/%02d"}[seed%2], random.IntN(40)), values[min(random.IntN(3), 1)])
		}
		for range 40 {
			changeObject()
		}
		query := []*wire.Query{{Index: "x", Start: "1", End: "7"}, {Prefix: "k"}, {Prefix: "k{t}", Start: `"k{t}/05"`}}[seed%3]
		query.IsReverse, query.CountsOnly, query.Limit = random.IntN(2) == 0, random.IntN(3) == 0, random.Uint64N(12)
		e := s.newEvaluator(t, query)
		previous := s.completeResult(e)
		for range 20 {
			isStale := false
			for _, item := range changeObject() {
				shard := keyspace.FindShard(item.Key, shardCount)
				e.ApplyChange(shard, item)
				if position, found := wire.FindPart(previous.Parts, shard); found {
					containsKey := func(read *wire.RangeRead) bool { return isInRange(item.Key, read.Start, read.End) }
					isStale = isStale || slices.ContainsFunc(previous.Parts[position].Ranges, containsKey)
				}
			}
			formatResult := func(result *wire.QueryResult) string { return fmt.Sprint(result.Keys, result.Count, result.Cursor) }
			actual, expected := s.completeResult(e), formatResult(s.completeResult(s.newEvaluator(t, query)))
			if formatResult(actual) != expected || !isStale && formatResult(previous) != expected {
				t.Fatalf("seed %d, query %v: the result was %v and is %v, expected %v; isStale = %v", seed, query, previous, actual, expected, isStale)
			}
			previous = actual
		}
	}
}

func TestPageTakesOneRoundAndValidatesOnlyItself(t *testing.T) {
	const pageSize = 50
	s := newStore("v")
	for number := range 2000 {
		s.putObject(fmt.Sprint("k", number), fmt.Sprintf(`{"v":%d}`, number))
	}
	result := s.completeResult(s.newEvaluator(t, &wire.Query{Index: "x", Limit: pageSize}))
	if s.roundCount != 1 || s.itemCount > 4*pageSize || len(result.Keys) != pageSize {
		t.Errorf("%d keys took %d rounds and %d entries, expected %d in one round", len(result.Keys), s.roundCount, s.itemCount, pageSize)
	}
	validatedCount, keys := 0, slices.Sorted(maps.Keys(s.items))
	for _, part := range result.Parts {
		for _, read := range part.Ranges {
			validatedCount += len(s.scanRange(keys, &wire.ScanRequest{Shard: part.Shard, Start: read.Start, End: read.End, Limit: 2000}).Items)
		}
	}
	if validatedCount != pageSize {
		t.Errorf("the ranges have %d entries, expected the page's %d", validatedCount, pageSize)
	}
}
