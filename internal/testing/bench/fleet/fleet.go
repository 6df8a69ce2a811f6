// Package fleet is the data model and transaction logic of the dispatch benchmarks. It is
// independent of any store, so that the drivers of other databases share it.
//
// Every object holds one integer field. A shipment holds its truck, a truck holds the sum of the
// weights of its shipments, and a depot holds the number of reassignments that it took part in.
package fleet

import (
	"fmt"
	"iter"
)

// Kind is the type of an object.
type Kind uint8

// The kinds of object, in the order of their IDs.
const (
	Depot Kind = iota
	Truck
	Shipment
)

// String returns the name of the kind as it appears in keys.
func (k Kind) String() string { return [...]string{"depot", "truck", "shipment"}[k] }

// Object names one object. Index counts from 0 within its kind.
type Object struct {
	Kind  Kind
	Index int64
}

// String returns a name such as "truck/7".
func (o Object) String() string { return fmt.Sprintf("%s/%d", o.Kind, o.Index) }

// Fleet is the size of a data set.
type Fleet struct {
	Depots    int64 `json:"depots"`
	Trucks    int64 `json:"trucks"`
	Shipments int64 `json:"shipments"`
}

// ShipmentsPerTruck is the mean number of shipments on a truck in every fleet except "full".
const ShipmentsPerTruck = 8

// FindPreset returns the fleet with the given name.
func FindPreset(name string) (Fleet, error) {
	switch name {
	case "tiny":
		return Fleet{Depots: 200, Trucks: 2_500, Shipments: 20_000}, nil
	case "small":
		return Fleet{Depots: 2_000, Trucks: 25_000, Shipments: 200_000}, nil
	case "large":
		return Fleet{Depots: 20_000, Trucks: 250_000, Shipments: 2_000_000}, nil
	case "full":
		return Fleet{Depots: 20_000, Trucks: 250_000, Shipments: 399_730_000}, nil
	}
	return Fleet{}, fmt.Errorf("unknown fleet %q: expected tiny, small, large or full", name)
}

// Validate reports whether the workloads can run on the fleet.
func (f Fleet) Validate() error {
	if f.Depots <= HotDepotCount || f.Trucks < f.Depots || f.Shipments < f.Trucks {
		return fmt.Errorf("fleet has %d depots, %d trucks and %d shipments: expected %d < depots <= trucks <= shipments",
			f.Depots, f.Trucks, f.Shipments, HotDepotCount)
	}
	return nil
}

// CountObjects returns the number of objects of all kinds.
func (f Fleet) CountObjects() int64 { return f.Depots + f.Trucks + f.Shipments }

// GetID returns the dense ID of object, in [0, CountObjects()).
func (f Fleet) GetID(object Object) int64 {
	return [...]int64{0, f.Depots, f.Depots + f.Trucks}[object.Kind] + object.Index
}

// GetObject is the inverse of GetID.
func (f Fleet) GetObject(id int64) Object {
	switch {
	case id < f.Depots:
		return Object{Depot, id}
	case id < f.Depots+f.Trucks:
		return Object{Truck, id - f.Depots}
	}
	return Object{Shipment, id - f.Depots - f.Trucks}
}

// GetInitialField returns the field of object before any reassignment.
func (f Fleet) GetInitialField(object Object) int64 {
	switch object.Kind {
	case Shipment:
		return object.Index % f.Trucks
	case Truck:
		var weight int64
		for shipment := range f.ListInitialShipments(object.Index) {
			weight += GetWeight(shipment)
		}
		return weight
	default:
		return 0
	}
}

// ListInitialShipments yields the shipments that start on truck, in ascending order.
func (f Fleet) ListInitialShipments(truck int64) iter.Seq[int64] {
	return iterateRange(truck, f.Shipments, f.Trucks)
}

// ListTrucks yields the trucks that belong to depot.
func (f Fleet) ListTrucks(depot int64) iter.Seq[int64] {
	return iterateRange(depot, f.Trucks, f.Depots)
}

func iterateRange(start, end, step int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for index := start; index < end && yield(index); index += step {
		}
	}
}

// GetWeight returns the pseudo-random, positive weight of shipment, at most 2^24.
func GetWeight(shipment int64) int64 { return int64(mixBits(uint64(shipment))>>40) + 1 }

// mixBits is the output function of SplitMix64.
func mixBits(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
