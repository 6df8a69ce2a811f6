package samplefunctions

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

// editFunction writes object with delta added to its field, and with a new update time.
type editFunction func(tx *qgraph.Tx, object qgraph.Object, delta int64, now time.Time) error

// newReassignment returns the transaction of the regional workload. Its argument is "TRUCK TRUCK DEPOT".
func newReassignment(edit editFunction) func(*qgraph.Tx, []byte) ([]byte, error) {
	return func(tx *qgraph.Tx, argument []byte) ([]byte, error) {
		objects, err := tx.GetMany(strings.Split(string(argument), " ")...)
		if err != nil {
			return nil, err
		}
		source, target, depot := objects[0], objects[1], objects[2]
		if !slices.ContainsFunc(depot.Refs, func(ref qgraph.Ref) bool { return ref.Key == target.Key }) {
			return nil, errors.New("the truck belongs to another depot")
		}
		if len(source.Refs) < len(target.Refs) {
			source, target = target, source
		}
		shipment, err := tx.Get(source.Refs[0].Key)
		if err != nil {
			return nil, err
		}
		shipment.Refs = []qgraph.Ref{{Label: "truck", Key: target.Key}}
		target.Refs, source.Refs = append(target.Refs, source.Refs[0]), source.Refs[1:]
		now, weight := time.Now(), fleet.GetWeight(int64(len(shipment.Key)))
		return nil, errors.Join(edit(tx, shipment, 1, now), edit(tx, source, -weight, now),
			edit(tx, target, weight, now), edit(tx, depot, 1, now))
	}
}

func editBinary(tx *qgraph.Tx, object qgraph.Object, delta int64, now time.Time) error {
	field, err := fleet.ParseField(object.Value)
	if err != nil {
		return err
	}
	return tx.Put(object.Key, fleet.EditValue(object.Value, field+delta, now), object.Refs...)
}

type truckValue struct {
	Weight  int64  `json:"weight"`
	Updated int64  `json:"updated"`
	Notes   string `json:"notes"`
}

func editWithEncodingJSON(tx *qgraph.Tx, object qgraph.Object, delta int64, now time.Time) error {
	var value truckValue
	if err := json.Unmarshal(object.Value, &value); err != nil {
		return err
	}
	encoded, err := json.Marshal(truckValue{value.Weight + delta, now.UnixMicro(), value.Notes})
	return errors.Join(err, tx.Put(object.Key, encoded, object.Refs...))
}

func editWithPutJSON(tx *qgraph.Tx, object qgraph.Object, delta int64, now time.Time) error {
	value, err := qgraph.DecodeJSON[truckValue](object)
	if err != nil {
		return err
	}
	return qgraph.PutJSON(tx, object.Key, truckValue{value.Weight + delta, now.UnixMicro(), value.Notes}, object.Refs...)
}

// editWithModifyJSON uses a type that lacks one member, so that ModifyJSON has to merge.
func editWithModifyJSON(tx *qgraph.Tx, object qgraph.Object, delta int64, now time.Time) error {
	type partialValue struct {
		Weight  int64 `json:"weight"`
		Updated int64 `json:"updated"`
	}
	if !strings.HasPrefix(object.Key, "depot/") { // ModifyJSON cannot change references
		if err := tx.Put(object.Key, object.Value, object.Refs...); err != nil {
			return err
		}
	}
	return qgraph.ModifyJSON(tx, object.Key, func(value *partialValue) error {
		*value = partialValue{value.Weight + delta, now.UnixMicro()}
		return nil
	})
}
