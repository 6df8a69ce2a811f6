package sandbox

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/client/jsonedit"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestPatchJSONInAFunctionKeepsItsErrors(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, f.runTransaction(func(tx *txn.Tx) error { return tx.Put("tour", []byte(`{"x":1.10}`)) }))
	for patch, expected := range map[string]error{
		`[{"op":"add","path":"/y","value":2}]`: nil, `[{"op":"test","path":"/x","value":2}]`: jsonedit.ErrPatchFailed, `{}`: txn.ErrInvalid,
		`[{"op":"add","path":"/x/y","value":2}]`: jsonedit.ErrPatchFailed,
	} {
		if _, err := f.callFunction("patch-tour", patch); !errors.Is(err, expected) || strings.Contains(fmt.Sprint(err), "1.10") {
			t.Errorf("%s gave %v, expected %v without the stored value", patch, err, expected)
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
