package query

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func validatesKey(result *wire.QueryResult, key string) bool {
	return slices.ContainsFunc(result.Parts, func(part *wire.Part) bool {
		return slices.ContainsFunc(part.Ranges, func(read *wire.RangeRead) bool { return isInRange(key, read.Start, read.End) })
	})
}

// The transaction gives each subset of the objects the stored value of k2.
func TestPagesIncludeDuplicatesInUniqueIndex(t *testing.T) {
	const objectCount = 5
	s := newStore("v")
	definition := &wire.IndexDefinition{Name: "x", Prefix: "k", Fields: []string{"v"}, PartitionCount: 16, IsUnique: true}
	s.catalog = index.MustCompileCatalog(&wire.IndexCatalog{
		Indexes: []*wire.CatalogIndex{{Id: 1, Definition: definition, State: wire.IndexState_INDEX_STATE_READY}},
	})
	for subset := range 1 << objectCount {
		var writes []*wire.Write
		entryKeys := map[string]string{} // of the objects that the transaction does not write
		for number := range objectCount {
			key := fmt.Sprint("k", number)
			changes := s.putObject(key, fmt.Sprintf(`{"v":%d}`, number))
			if subset>>number&1 == 0 {
				entryKeys[key] = changes[0].Key
			} else {
				writes = append(writes, &wire.Write{Key: key, Content: wire.Encode(&wire.Content{Value: []byte(`{"v":2}`)})})
			}
		}
		runQuery := func(query *wire.Query) *wire.QueryResult {
			e := s.newEvaluator(t, query)
			if err := e.ApplyWrites(writes); err != nil {
				t.Fatal(err)
			}
			return s.completeResult(e)
		}
		for variant := range 6 {
			isReverse, limit, cursor := variant%2 == 1, 1+variant/2, ""
			remaining := runQuery(&wire.Query{Index: "x", IsReverse: isReverse}).Keys
			for range objectCount/limit + 1 {
				query := &wire.Query{Index: "x", IsReverse: isReverse, Limit: uint64(limit), Cursor: cursor}
				page, expected := runQuery(query), remaining[:min(limit, len(remaining))]
				count := runQuery(&wire.Query{Index: "x", IsReverse: isReverse, CountsOnly: true, Cursor: cursor}).Count
				if !slices.Equal(page.Keys, expected) || int(count) != len(remaining) {
					t.Fatalf("subset %05b, query %v: keys %v and count %d, expected %v and %d", subset, query, page.Keys, count, expected, len(remaining))
				}
				for _, key := range page.Keys {
					if entryKey, isStored := entryKeys[key]; isStored && !validatesKey(page, entryKey) {
						t.Fatalf("subset %05b, query %v: the ranges omit the entry of %s", subset, query, key)
					}
				}
				remaining, cursor = remaining[len(expected):], page.Cursor
			}
		}
	}
}
