package dispatch

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

// decodedValue is the value of any fleet object. One of its first three fields is set.
type decodedValue struct {
	Commits *int64 `json:"commits,omitempty"`
	Weight  *int64 `json:"weight,omitempty"`
	Truck   *int64 `json:"truck,omitempty"`
	Updated int64  `json:"updated"`
	Notes   string `json:"notes"`
}

// AddToField writes object with delta added to its field, and with now as its update time.
func (s *Schema) AddToField(tx *qgraph.Tx, object *qgraph.Object, delta int64, now time.Time) error {
	if s.UsesJSON {
		return addToDecodedField(tx, object, delta, now)
	}
	field, err := fleet.ParseField(object.Value)
	if err != nil {
		return fmt.Errorf("%s: %w", object.Key, err)
	}
	return tx.Put(object.Key, fleet.EditValue(object.Value, field+delta, now), object.Refs...)
}

func addToDecodedField(tx *qgraph.Tx, object *qgraph.Object, delta int64, now time.Time) error {
	value, err := qgraph.DecodeJSON[decodedValue](*object)
	if err != nil {
		return err
	}
	field := cmp.Or(value.Commits, value.Weight, value.Truck)
	if field == nil {
		return fmt.Errorf("%s has none of the members commits, weight and truck", object.Key)
	}
	*field, value.Updated = *field+delta, now.UnixMicro()
	return qgraph.PutJSON(tx, object.Key, &value, object.Refs...)
}
