package sandbox

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestPatchJSONInAFunctionKeepsItsErrors(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, f.runTransaction(func(tx *txn.Tx) error { return tx.Put("tour", []byte(`{"x":1.10}`)) }))
	for patch, expected := range map[string]error{
		`[{"op":"add","path":"/y","value":2}]`: nil, `[{"op":"test","path":"/x","value":2}]`: jsonedit.ErrPatchFailed, `{}`: txn.ErrInvalid,
	} {
		if _, err := f.callFunction("patch-tour", patch); !errors.Is(err, expected) {
			t.Errorf("%s gave %v, expected %v", patch, err, expected)
		}
	}
	requireNoError(t, f.runTransaction(func(tx *txn.Tx) error {
		tour, err := tx.Get("tour")
		if expected := `{"x":1.10,"y":2}`; string(tour.Value) != expected {
			t.Errorf("got %s, expected %s", tour.Value, expected)
		}
		return err
	}))
}
