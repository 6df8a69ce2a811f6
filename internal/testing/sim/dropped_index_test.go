package sim

import (
	"errors"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The front end refuses these commits by itself, so no leader tells it of the drop.
func TestDroppedIndexRefusesNoCommit(t *testing.T) {
	var refs []txn.Ref
	for _, target := range listNumberedKeys("target/", 20000) {
		refs = append(refs, txn.Ref{Label: "to", Key: target})
	}
	for _, test := range []struct {
		definition  *wire.IndexDefinition
		write       func(*txn.Tx) error
		expectedErr error
	}{
		{
			&wire.IndexDefinition{Name: "unique", Fields: []string{"slot"}, IsUnique: true},
			func(tx *txn.Tx) error {
				_, err := tx.GetMany("slot/a", "slot/b")
				return errors.Join(err, putSlot(tx, "slot/a", 1), putSlot(tx, "slot/b", 1))
			},
			txn.ErrUniqueViolation,
		},
		{
			&wire.IndexDefinition{Name: "large", Fields: []string{"to:ref"}},
			func(tx *txn.Tx) error { return tx.Put(strings.Repeat("\x01", keyspace.MaxKeyBytes), nil, refs...) },
			txn.ErrTooLarge,
		},
	} {
		t.Run(test.definition.Name, func(t *testing.T) {
			s := startClusterWithCache(t, 64<<20)
			indexes := &indexAdministration{simulation: s, pageSize: 4}
			indexes.runToCompletion("the build", &wire.IndexRequest{Create: test.definition})
			if err := s.runTransaction(s.servers[:1], 0, test.write); !errors.Is(err, test.expectedErr) {
				t.Fatalf("the commit with the index returned %v, expected %v", err, test.expectedErr)
			}
			indexes.runToCompletion("the drop", &wire.IndexRequest{Drop: &test.definition.Name})
			if err := s.runTransaction(s.servers[:1], 0, test.write); err != nil {
				t.Errorf("the commit after the drop returned %.200q", err)
			}
		})
	}
}
