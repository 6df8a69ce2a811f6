package txn

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestOnlyAViewOfOneAtomicReadSkipsValidation(t *testing.T) {
	for _, test := range []struct {
		name                               string
		isAtomic, isReadWrite, usesGetMany bool
		reads                              [][]string
		expectedValidationCount            int
	}{
		{name: "one atomic read", isAtomic: true, reads: [][]string{{"a", "b", "a"}, {"b"}}},
		{name: "an item is too new", reads: [][]string{{"a", "b"}}, expectedValidationCount: 1},
		{name: "a second read", isAtomic: true, reads: [][]string{{"a"}, {"b"}}, expectedValidationCount: 1},
		{name: "a cached copy first", isAtomic: true, reads: [][]string{{"cached"}, {"a"}}, expectedValidationCount: 1},
		{name: "a cached copy afterwards", isAtomic: true, reads: [][]string{{"a"}, {"cached"}}, expectedValidationCount: 1},
		{name: "no traversal", isAtomic: true, usesGetMany: true, reads: [][]string{{"a"}}, expectedValidationCount: 1},
		{name: "an update", isAtomic: true, isReadWrite: true, reads: [][]string{{"a"}}, expectedValidationCount: 1},
	} {
		engine, runtime := newScriptedEngine(t)
		runtime.sessionServer.Cache.store("cached", body{version: 1}, false)
		runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
			response := &wire.Response{IsAtomic: test.isAtomic}
			for _, key := range append(request.GetRead().GetKeys(), request.GetTraverse().GetKeys()...) {
				response.Items = append(response.Items, runtime.setObject(key, "", 1))
			}
			return response, nil
		}
		err := engine.Run(t.Context(), Options{ReadOnly: !test.isReadWrite}, func(tx *Tx) error {
			for _, keys := range test.reads {
				read := func() ([]Object, error) { return tx.Traverse(Traversal{Roots: keys, Depth: 1}) }
				if test.usesGetMany {
					read = func() ([]Object, error) { return tx.GetMany(keys...) }
				}
				if _, err := read(); err != nil {
					return err
				}
			}
			return nil
		})
		if count := len(collectRequests(runtime, (*wire.Request).GetValidate)); err != nil || count != test.expectedValidationCount {
			t.Errorf("%s: got %v and %d validations, expected %d", test.name, err, count, test.expectedValidationCount)
		}
	}
}
