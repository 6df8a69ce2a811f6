package sandbox

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestModifyJSONKeepsOrNamesUnknownMembersInAFunction(t *testing.T) {
	f := newFixture(t)
	const leeds, york = `{"City":"Leeds","gate":1}`, `{"City":"York","gate":2}`
	requireNoError(t, f.runTransaction(func(tx *txn.Tx) error { return tx.Put("tour", []byte(`{"x":1,"Stops":[`+leeds+","+york+`]}`)) }))
	if _, err := f.callFunction("reverse-plain-stops", "tour"); err == nil || !strings.Contains(err.Error(), "Stops[0].gate") {
		t.Errorf("got %v, expected an error that names Stops[0].gate", err)
	}
	_, err := f.callFunction("reverse-stops", "tour")
	requireNoError(t, err)
	requireNoError(t, f.runTransaction(func(tx *txn.Tx) error {
		tour, err := tx.Get("tour")
		if expected := `{"x":1,"Stops":[` + york + "," + leeds + `]}`; string(tour.Value) != expected {
			t.Errorf("got %s, expected %s", tour.Value, expected)
		}
		return err
	}))
}
