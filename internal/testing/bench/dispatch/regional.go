package dispatch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

// moveBetweenTrucks moves the oldest shipment of the fuller truck to the other one, so that no truck or
// depot runs empty. It reads in two rounds, like reassignShipment.
func (r *Request) moveBetweenTrucks(tx *qgraph.Tx) (currentTrucks []int64, err error) {
	depots := r.DepotPair
	objects := [4]fleet.Object{
		fleet.OldTruckIndex: {Kind: fleet.Truck, Index: r.TruckPair[0]},
		fleet.NewTruckIndex: {Kind: fleet.Truck, Index: r.TruckPair[1]},
		fleet.DepotIndex:    {Kind: fleet.Depot, Index: depots[0]},
	}
	r.setKeys(objects)
	readKeys := r.Keys[fleet.OldTruckIndex:]
	if r.UsesCounters {
		readKeys = readKeys[:2]
	}
	copies, err := tx.GetMany(readKeys...)
	if err != nil {
		return nil, err
	}
	if !r.UsesCounters && !r.isRosterCurrent(copies[2].Refs) {
		return r.listTrucks(copies[2].Refs)
	}
	if len(copies[0].Refs) < len(copies[1].Refs) {
		slices.Reverse(copies[:2])
		slices.Reverse(depots[:])
		slices.Reverse(r.Keys[fleet.OldTruckIndex:fleet.DepotIndex])
		slices.Reverse(objects[fleet.OldTruckIndex:fleet.DepotIndex])
	}
	if len(copies[0].Refs) == 0 {
		return nil, fmt.Errorf("%s and %s have no shipment", copies[0].Key, copies[1].Key)
	}
	r.Keys[fleet.ShipmentIndex] = copies[0].Refs[0].Key
	shipment, err := tx.Get(r.Keys[fleet.ShipmentIndex])
	if err != nil {
		return nil, err
	}
	if objects[fleet.ShipmentIndex], err = r.ParseKey(shipment.Key); err != nil {
		return nil, err
	}
	if err = r.moveShipment(tx, objects, shipment, copies); err != nil || depots[0] == depots[1] {
		return nil, err
	}
	return nil, r.DeclareGroup(tx, shipment.Key, r.formatDepotKey(depots[1]))
}

// isRosterCurrent reports whether refs, which are those of DepotPair[0], agree with the request. An outdated
// roster of the other depot can name the same truck, whose second write would replace its first.
func (r *Request) isRosterCurrent(refs []qgraph.Ref) bool {
	hasTruck := func(index int) bool {
		return slices.ContainsFunc(refs, func(ref qgraph.Ref) bool { return ref.Key == r.Keys[index] })
	}
	isTransfer := r.DepotPair[0] != r.DepotPair[1]
	return int64(len(refs)) == r.RosterLength && r.TruckPair[0] != r.TruckPair[1] &&
		hasTruck(fleet.OldTruckIndex) && (isTransfer || hasTruck(fleet.NewTruckIndex))
}

// replaceTrucks draws other trucks from currentTrucks, which are those of DepotPair[0].
func (r *Request) replaceTrucks(currentTrucks []int64) {
	r.RosterLength = int64(len(currentTrucks))
	if r.DepotPair[0] == r.DepotPair[1] {
		r.TruckPair[1] = currentTrucks[rand.IntN(len(currentTrucks))]
	}
	for r.TruckPair[0] = r.TruckPair[1]; r.TruckPair[0] == r.TruckPair[1]; {
		r.TruckPair[0] = currentTrucks[rand.IntN(len(currentTrucks))]
	}
}

func (r *Request) listTrucks(refs []qgraph.Ref) ([]int64, error) {
	trucks := make([]int64, len(refs))
	for index, ref := range refs {
		truck, err := r.ParseKey(ref.Key)
		if err != nil {
			return nil, err
		}
		trucks[index] = truck.Index
	}
	return trucks, nil
}

// transferTruck moves the oldest truck of the larger depot, with its shipments, to the other depot.
func (r *Request) transferTruck(tx *qgraph.Tx) error {
	depots, err := tx.GetMany(r.formatDepotKey(r.DepotPair[0]), r.formatDepotKey(r.DepotPair[1]))
	if err != nil {
		return err
	}
	source, target := &depots[0], &depots[1]
	if len(source.Refs) < len(target.Refs) {
		source, target = target, source
	}
	const minTruckCount = 2
	if len(source.Refs) > minTruckCount {
		if err := r.regroupTruck(tx, source.Refs[0].Key, target.Key); err != nil {
			return err
		}
		target.Refs = append(target.Refs, source.Refs[0])
		source.Refs = source.Refs[1:]
	}
	now := time.Now()
	return errors.Join(r.AddToField(tx, &depots[0], 1, now), r.AddToField(tx, &depots[1], 0, now))
}

// regroupTruck puts a truck and its shipments into the group of a depot, if the fleet has groups.
func (r *Request) regroupTruck(tx *qgraph.Tx, truckKey, depotKey string) error {
	if !r.HasGroups {
		return nil
	}
	truck, err := tx.Get(truckKey)
	for _, ref := range truck.Refs {
		err = errors.Join(err, r.DeclareGroup(tx, ref.Key, depotKey))
	}
	return errors.Join(err, r.DeclareGroup(tx, truckKey, depotKey))
}
