package sim

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The front end refuses these commits by itself, so no leader tells it of the drop.
func TestDroppedIndexRefusesNoCommit(t *testing.T) {
	t.Parallel()
	var refs []txn.Ref
	for _, target := range listNumberedKeys("target/", 20000) {
		refs = append(refs, txn.Ref{Label: "to", Key: target})
	}
	putPadding := applyToKeys(listNumberedKeys("padding/", 32), func(tx *txn.Tx, key string) error { return tx.Put(key, nil) })
	for _, test := range []struct {
		definition  *wire.IndexDefinition
		write       func(tx *txn.Tx, prefix string) error
		expectedErr error
	}{
		{
			&wire.IndexDefinition{Name: "unique", Fields: []string{"slot"}, IsUnique: true},
			func(tx *txn.Tx, prefix string) error {
				return errors.Join(putSlot(tx, prefix+"a", 1), putSlot(tx, prefix+"b", 1))
			},
			txn.ErrUniqueViolation,
		},
		{
			&wire.IndexDefinition{Name: "large", Fields: []string{"to:ref"}},
			func(tx *txn.Tx, prefix string) error {
				return tx.Put(prefix+strings.Repeat("\x01", keyspace.MaxKeyBytes-len(prefix)), nil, refs...)
			},
			txn.ErrTooLarge,
		},
	} {
		t.Run(test.definition.Name, func(t *testing.T) {
			s := startClusterWithCache(t, 64<<20)
			indexes := &indexAdministration{simulation: s, pageSize: 4}
			indexes.runToCompletion("the build", &wire.IndexRequest{Create: test.definition})
			commitThroughEachServer := func(expectedErr error) {
				for i := range s.servers {
					err := s.runTransaction(s.servers[i:i+1], 0, func(tx *txn.Tx) error { return errors.Join(putPadding(tx), test.write(tx, strconv.Itoa(i))) })
					if !errors.Is(err, expectedErr) {
						t.Fatalf("the commit through server %d returned %.200q, expected %v", i+1, err, expectedErr)
					}
				}
			}
			commitThroughEachServer(test.expectedErr)
			indexes.runToCompletion("the drop", &wire.IndexRequest{Drop: &test.definition.Name})
			commitThroughEachServer(nil)
		})
	}
}
