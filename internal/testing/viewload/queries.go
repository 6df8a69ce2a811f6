package viewload

import (
	"errors"
	"math/rand/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Query is a txn.Query with the names of the TypeScript client.
type Query struct {
	Index string `json:"index"`
	Equal []any  `json:"equal"`
	Limit int    `json:"limit,omitempty"`
}

func (q Query) convert() txn.Query { return txn.Query{Index: q.Index, Equal: q.Equal, Limit: q.Limit} }

// newListScenario has an index of the objects that refer to a list. The first 80 alternate between those with a balance,
// which stay, and empty ones. Half of the writes transfer a balance, and the others move an empty object to or from the list.
func newListScenario(name string, readsCounts bool) *Scenario {
	const objectCount, busyCount = 2000, 80
	keys, lists := listKeys(name+"/", objectCount), [2]txn.Ref{{Key: "list"}, {Key: "other list"}}
	s := &Scenario{Name: name, ViewRate: 20, WriteRate: 500}
	s.Index = &wire.IndexDefinition{Name: name, Prefix: name + "/", Fields: []string{"*:ref"}, PartitionCount: 16}
	s.View.Queries, s.MinObjectCount = []Query{{Index: name, Equal: []any{lists[0].Key}, Limit: busyCount}}, busyCount
	if readsCounts {
		s.View.Counts = []Query{{Index: name, Equal: []any{lists[0].Key}}, {Index: name, Equal: []any{lists[1].Key}}}
		s.View.ExpectedCount = objectCount
	}
	var balanceKeys []string
	for index, key := range keys {
		if s.objects = append(s.objects, initialObject{key: key, value: "0", refs: lists[:1]}); index%2 == 0 && index < busyCount {
			balanceKeys = append(balanceKeys, key)
		}
	}
	s.DrawWrite = func(random *rand.Rand) Function {
		if source, target := drawPair(random, balanceKeys); random.IntN(2) == 0 {
			return func(tx *txn.Tx) error { return transferUnit(tx, source, target) }
		}
		key, list := keys[1+2*random.IntN(busyCount/2)], lists[random.IntN(len(lists))]
		return func(tx *txn.Tx) error {
			_, err := tx.Get(key)
			return errors.Join(err, tx.Put(key, formatBalance(0), list))
		}
	}
	return s
}
