package workload

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/workload/fleet"
	"github.com/dalmoor-freight/qgraph/internal/workload/generator"
)

// The subsets of the reassignments, as bits in the order of listReassignSubsets.
const (
	subsetHot = 1 << iota
	subsetAffected
	subsetUnaffected
)

// wideObjectCount is the number of objects that a wide transaction writes.
const wideObjectCount = 1000

func (d *driver) listReassignSubsets() []string {
	if d.faultTargets == nil {
		return []string{"hot"}
	}
	return []string{"hot", "affected", "unaffected"}
}

// reassignShipment runs one reassignment.
func (d *driver) reassignShipment(ctx context.Context, request generator.Request) generator.Outcome {
	distribution := fleet.Distribution{HotFraction: d.HotFraction, Uniform: d.HotUniform, HotPeriod: d.HotPeriod, SingleDepot: d.Workload == Hot}
	choice := d.DataSet.ChooseReassignment(request.Random, distribution, request.Elapsed)
	client := d.chooseClient(request)
	isAffected := d.faultTargets != nil && d.faultTargets.isHomeOf(client)

	var keys [4]string
	keys[fleet.ShipmentIndex] = d.formatKey(fleet.Object{Kind: fleet.Shipment, Index: choice.Shipment})
	outcome := measureTransaction(ctx, client.Update, func(tx *qgraph.Tx) error {
		shipment, err := tx.Get(keys[fleet.ShipmentIndex])
		if err != nil {
			return err
		}
		objects, err := d.DataSet.ListObjects(choice, shipment.Value)
		if err != nil {
			return err
		}
		for index := fleet.OldTruckIndex; index < len(keys); index++ {
			keys[index] = d.formatKey(objects[index])
		}
		if d.Counters {
			return d.moveWithCounters(tx, objects, &keys, shipment)
		}
		return d.moveWithReads(tx, objects, &keys, shipment)
	})
	if outcome.Err != nil {
		outcome.Err = d.pending.addIfPending(outcome.Err)
	}
	if choice.Hot {
		outcome.Subsets = subsetHot
	}
	if isAffected || (d.faultTargets != nil && slices.ContainsFunc(keys[:], func(key string) bool { return d.faultTargets.ledShards[d.findShard(key)] })) {
		outcome.Subsets |= subsetAffected
	} else {
		outcome.Subsets |= subsetUnaffected
	}
	return outcome
}

// moveWithReads is the plain read-modify-write of all four objects.
func (d *driver) moveWithReads(tx *qgraph.Tx, objects [4]fleet.Object, keys *[4]string, shipment qgraph.Object) error {
	others, err := tx.GetMany(keys[fleet.OldTruckIndex:]...)
	if err != nil {
		return err
	}
	values, err := fleet.Apply(objects, [4][]byte{shipment.Value, others[0].Value, others[1].Value, others[2].Value})
	if err != nil {
		return err
	}
	refs := [4][]qgraph.Ref{shipment.Refs, others[0].Refs, others[1].Refs, others[2].Refs}
	if d.isLinked(objects[fleet.ShipmentIndex].Index) {
		toShipment, toTruck := newLinks(keys)
		refs[fleet.ShipmentIndex] = []qgraph.Ref{toTruck}
		refs[fleet.OldTruckIndex] = slices.DeleteFunc(refs[fleet.OldTruckIndex], func(ref qgraph.Ref) bool { return ref == toShipment })
		refs[fleet.NewTruckIndex] = append(refs[fleet.NewTruckIndex], toShipment)
	}
	for index, key := range keys {
		if err := tx.Put(key, values[index], refs[index]...); err != nil {
			return err
		}
	}
	return nil
}

// moveWithCounters reads only the shipment. The servers evaluate the other changes.
func (d *driver) moveWithCounters(tx *qgraph.Tx, objects [4]fleet.Object, keys *[4]string, shipment qgraph.Object) error {
	if d.isLinked(objects[fleet.ShipmentIndex].Index) {
		toShipment, toTruck := newLinks(keys)
		shipment.Refs = []qgraph.Ref{toTruck}
		if err := errors.Join(tx.RemoveRef(keys[fleet.OldTruckIndex], toShipment), tx.AddRef(keys[fleet.NewTruckIndex], toShipment)); err != nil {
			return err
		}
	}
	deltas := fleet.ListDeltas(objects)
	for index := fleet.OldTruckIndex; index < len(keys); index++ {
		if err := tx.Add(keys[index], counterName, deltas[index]); err != nil {
			return err
		}
	}
	return tx.Put(shipment.Key, fleet.EditValue(shipment.Value, objects[fleet.NewTruckIndex].Index, time.Now()), shipment.Refs...)
}

func newLinks(keys *[4]string) (toShipment, toNewTruck qgraph.Ref) {
	return qgraph.Ref{Label: fleet.Shipment.String(), Key: keys[fleet.ShipmentIndex]}, qgraph.Ref{Label: fleet.Truck.String(), Key: keys[fleet.NewTruckIndex]}
}

// rewriteTrucks reads and rewrites wideObjectCount consecutive trucks, with a new update time.
func (d *driver) rewriteTrucks(ctx context.Context, request generator.Request) generator.Outcome {
	first, keys := request.Random.Int64N(d.DataSet.Trucks), make([]string, min(wideObjectCount, d.DataSet.Trucks))
	for index := range keys {
		keys[index] = d.formatKey(fleet.Object{Kind: fleet.Truck, Index: (first + int64(index)) % d.DataSet.Trucks})
	}
	return measureTransaction(ctx, d.clients.get(request.Random.IntN(d.ClientCount)).Update, func(tx *qgraph.Tx) error {
		trucks, err := tx.GetMany(keys...)
		if err != nil {
			return err
		}
		for _, truck := range trucks {
			field, err := fleet.ParseField(truck.Value)
			if err != nil {
				return err
			}
			if err := tx.Put(truck.Key, fleet.EditValue(truck.Value, field, time.Now()), truck.Refs...); err != nil {
				return err
			}
		}
		return nil
	})
}
