// Package fleet has the function with which the dispatch board moves a load. `qgraph function deploy` installs it
// on any cluster. The servers of `qgraph demo` have it built in, so that the demo needs no Go toolchain.
package fleet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/function"
)

// MoveShipmentName is the name under which MoveShipment is called.
const MoveShipmentName = "board.move-shipment"

// DispatcherPrefix and the name of a depot form the name of a caller who may move loads only within that depot.
const DispatcherPrefix = "dispatcher:"

// freeCapacityCounter is a counter of each truck and depot.
const freeCapacityCounter = "free_kg"

func init() { function.Register(MoveShipmentName, MoveShipment) }

// move is the argument of MoveShipment. From and To are keys of trucks, or empty for an unassigned shipment.
type move struct {
	Shipment, From, To string
	IsSimulated        bool
}

// shipment has the members of a shipment's value that a move uses.
type shipment struct {
	WeightKg int64  `json:"weightKg"`
	IsManual bool   `json:"isManual"`
	Depot    string `json:"depot"`
}

// MoveShipment takes {"shipment": KEY, "from": KEY, "to": KEY}. It moves the shipment, and updates the free capacity of
// both trucks and both depots. It fails with the code "already_moved" if the shipment is not where the caller
// has seen it, with "other_depot" if a dispatcher names an object of another depot, and with qgraph.ErrBound if it does not fit.
func MoveShipment(tx *qgraph.Tx, argument []byte) ([]byte, error) {
	var m move
	isTruck := func(key string) bool { return key == "" || strings.HasPrefix(key, "board/truck/") }
	if json.Unmarshal(argument, &m) != nil || !strings.HasPrefix(m.Shipment, "board/shipment/") || !isTruck(m.To) {
		return nil, fmt.Errorf("%w: expected the keys of a shipment and a truck of the board", qgraph.ErrInvalid)
	}
	if err := checkCaller(tx, m.Shipment, m.To); err != nil {
		return nil, err
	}
	if truckKey, err := findOwner(tx, m.Shipment, "truck"); err != nil {
		return nil, err
	} else if truckKey != m.From {
		return nil, function.Errorf("already_moved", "%s is on %q, expected %q", m.Shipment, truckKey, m.From)
	}
	var weightKg int64
	err := qgraph.ModifyJSON(tx, m.Shipment, func(s *shipment) (err error) {
		if m.IsSimulated && s.IsManual {
			return function.Errorf("already_moved", "a user has moved %s", m.Shipment)
		}
		weightKg, s.IsManual = s.WeightKg, !m.IsSimulated
		if m.To != "" {
			s.Depot, err = getDepotName(tx, m.To)
		}
		return err
	})
	toShipment := qgraph.Ref{Label: "shipment", Key: m.Shipment}
	if err == nil && m.From != "" {
		err = errors.Join(addFreeCapacity(tx, m.From, weightKg),
			tx.RemoveRef(m.From, toShipment), tx.RemoveRef(m.Shipment, qgraph.Ref{Label: "truck", Key: m.From}))
	}
	if err == nil && m.To != "" {
		err = errors.Join(addFreeCapacity(tx, m.To, -weightKg),
			tx.AddRef(m.To, toShipment), tx.AddRef(m.Shipment, qgraph.Ref{Label: "truck", Key: m.To}))
	}
	return nil, err
}

// checkCaller confines a dispatcher to the objects of one depot. A call right alone allows every key. The error is the
// same for an absent object, so it reveals nothing about other depots.
func checkCaller(tx *qgraph.Tx, shipmentKey, truckKey string) error {
	allowedDepot, isDispatcher := strings.CutPrefix(function.GetCaller(tx), DispatcherPrefix)
	if !isDispatcher {
		return nil
	}
	for _, key := range []string{shipmentKey, cmp.Or(truckKey, shipmentKey)} {
		if depot, err := getDepotName(tx, key); err != nil && !errors.Is(err, qgraph.ErrNotFound) {
			return err
		} else if depot != allowedDepot {
			return function.Errorf("other_depot", "%s does not belong to %s", key, allowedDepot)
		}
	}
	return nil
}

func getDepotName(tx *qgraph.Tx, key string) (string, error) {
	value, err := qgraph.GetJSON[struct {
		Depot string `json:"depot"`
	}](tx, key)
	return value.Depot, err
}

// findOwner returns the key of an object's reference with label, or "" if it has none.
func findOwner(tx *qgraph.Tx, key, label string) (string, error) {
	object, err := tx.Get(key)
	for _, ref := range object.Refs {
		if ref.Label == label {
			return ref.Key, nil
		}
	}
	return "", err
}

// addFreeCapacity does not read the depot, so moves between its trucks do not conflict there.
func addFreeCapacity(tx *qgraph.Tx, truckKey string, deltaKg int64) error {
	depotKey, err := findOwner(tx, truckKey, "depot")
	if err != nil {
		return err
	}
	return errors.Join(tx.Add(truckKey, freeCapacityCounter, deltaKg, qgraph.Min(0)), tx.Add(depotKey, freeCapacityCounter, deltaKg, qgraph.Min(0)))
}
