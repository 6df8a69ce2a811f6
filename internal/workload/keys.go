package workload

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/workload/fleet"
)

// counterName is the counter that --counters adds to. An object's field is the sum of the number in
// its value and this counter.
const counterName = "n"

func (d *driver) appendKey(buffer []byte, object fleet.Object) []byte {
	buffer = append(append(append(buffer, d.KeyPrefix...), object.Kind.String()...), '/')
	return strconv.AppendInt(buffer, object.Index, 10)
}

// formatKey returns a key such as "bench/truck/7".
func (d *driver) formatKey(object fleet.Object) string {
	var buffer [64]byte
	return string(d.appendKey(buffer[:0], object))
}

// parseKey is the inverse of formatKey.
func (d *driver) parseKey(key string) (fleet.Object, error) {
	name, number, _ := strings.Cut(strings.TrimPrefix(key, d.KeyPrefix), "/")
	index, err := strconv.ParseInt(number, 10, 64)
	for kind := fleet.Depot; kind <= fleet.Shipment && err == nil; kind++ {
		if name == kind.String() {
			return fleet.Object{Kind: kind, Index: index}, nil
		}
	}
	return fleet.Object{}, fmt.Errorf("%w: %q is not the key of a fleet object", errViolation, key)
}

func (d *driver) findShard(key string) uint32 {
	return keyspace.FindShard(key, uint32(len(d.layout.Shards)))
}

// newRef returns a reference to object, labelled with its kind.
func (d *driver) newRef(object fleet.Object) qgraph.Ref {
	return qgraph.Ref{Label: object.Kind.String(), Key: d.formatKey(object)}
}

// isLinked reports whether a shipment and its truck refer to each other. In the full fleet only
// the first eight per truck do, so that a depot's traversal has the same size in every fleet.
func (d *driver) isLinked(shipment int64) bool {
	return d.DataSet.HasReferences && shipment < d.DataSet.Trucks*fleet.ShipmentsPerTruck
}

func (d *driver) listInitialRefs(object fleet.Object) (refs []qgraph.Ref) {
	switch {
	case !d.DataSet.HasReferences:
	case object.Kind == fleet.Depot:
		for truck := range d.DataSet.ListTrucks(object.Index) {
			refs = append(refs, d.newRef(fleet.Object{Kind: fleet.Truck, Index: truck}))
		}
	case object.Kind == fleet.Truck:
		for shipment := range d.DataSet.ListInitialShipments(object.Index) {
			if !d.isLinked(shipment) {
				break
			}
			refs = append(refs, d.newRef(fleet.Object{Kind: fleet.Shipment, Index: shipment}))
		}
	case d.isLinked(object.Index):
		refs = append(refs, d.newRef(fleet.Object{Kind: fleet.Truck, Index: d.DataSet.GetInitialField(object)}))
	}
	return refs
}
