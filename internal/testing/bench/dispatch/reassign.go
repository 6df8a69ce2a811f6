package dispatch

import (
	"errors"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

func (r *Request) reassignShipment(tx *qgraph.Tx) error {
	r.Keys[fleet.ShipmentIndex] = r.FormatKey(fleet.Object{Kind: fleet.Shipment, Index: r.Shipment})
	shipment, err := tx.Get(r.Keys[fleet.ShipmentIndex])
	if err != nil {
		return err
	}
	objects, err := r.ListObjects(fleet.NewReassignment(r.Shipment, r.DepotPair[0], r.TruckOffset), shipment.Value)
	if err != nil {
		return err
	}
	r.setKeys(objects)
	var others []qgraph.Object
	if !r.UsesCounters {
		if others, err = tx.GetMany(r.Keys[fleet.OldTruckIndex:]...); err != nil {
			return err
		}
	}
	return r.moveShipment(tx, objects, shipment, others)
}

// setKeys sets the keys of the trucks and the depot.
func (r *Request) setKeys(objects [4]fleet.Object) {
	for index := fleet.OldTruckIndex; index < len(r.Keys); index++ {
		r.Keys[index] = r.FormatKey(objects[index])
	}
}

// moveShipment takes the copies of the old truck, the new truck and the depot in others, unless it uses counters.
func (r *Request) moveShipment(tx *qgraph.Tx, objects [4]fleet.Object, shipment qgraph.Object, others []qgraph.Object) error {
	if r.UsesCounters {
		return r.moveWithCounters(tx, objects, shipment)
	}
	return r.moveWithReads(tx, objects, shipment, others)
}

// moveWithReads is the plain read-modify-write of all four objects.
func (r *Request) moveWithReads(tx *qgraph.Tx, objects [4]fleet.Object, shipment qgraph.Object, others []qgraph.Object) error {
	oldTruck, newTruck, depot := &others[0], &others[1], &others[2]
	if r.IsLinked(objects[fleet.ShipmentIndex].Index) {
		toShipment, toTruck := r.newLinks()
		shipment.Refs, newTruck.Refs = append(shipment.Refs[:0], toTruck), append(newTruck.Refs, toShipment)
		oldTruck.Refs = slices.DeleteFunc(oldTruck.Refs, func(ref qgraph.Ref) bool { return ref == toShipment })
	}
	deltas, now := fleet.ListDeltas(objects), time.Now()
	for index, object := range [...]*qgraph.Object{&shipment, oldTruck, newTruck, depot} {
		if err := r.AddToField(tx, object, deltas[index], now); err != nil {
			return err
		}
	}
	return nil
}

// moveWithCounters reads only the shipment. The servers evaluate the other changes.
func (r *Request) moveWithCounters(tx *qgraph.Tx, objects [4]fleet.Object, shipment qgraph.Object) error {
	if r.IsLinked(objects[fleet.ShipmentIndex].Index) {
		toShipment, toTruck := r.newLinks()
		shipment.Refs = []qgraph.Ref{toTruck}
		err := tx.RemoveRef(r.Keys[fleet.OldTruckIndex], toShipment)
		if err = errors.Join(err, tx.AddRef(r.Keys[fleet.NewTruckIndex], toShipment)); err != nil {
			return err
		}
	}
	deltas := fleet.ListDeltas(objects)
	for index := fleet.OldTruckIndex; index < len(r.Keys); index++ {
		if err := tx.Add(r.Keys[index], CounterName, deltas[index]); err != nil {
			return err
		}
	}
	return r.AddToField(tx, &shipment, deltas[fleet.ShipmentIndex], time.Now())
}

func (r *Request) newLinks() (toShipment, toNewTruck qgraph.Ref) {
	return qgraph.Ref{Label: fleet.Shipment.String(), Key: r.Keys[fleet.ShipmentIndex]},
		qgraph.Ref{Label: fleet.Truck.String(), Key: r.Keys[fleet.NewTruckIndex]}
}
