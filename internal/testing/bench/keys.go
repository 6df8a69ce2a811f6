package bench

import (
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/dispatch"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

func (d *driver) getSchema() *dispatch.Schema {
	return &dispatch.Schema{
		Fleet: d.DataSet.Fleet, KeyPrefix: d.KeyPrefix, HasReferences: d.DataSet.HasReferences,
		HasGroups: d.DataSet.HasGroups, UsesCounters: d.Counters, UsesJSON: d.JSONValues,
	}
}

func (d *driver) formatKey(object fleet.Object) string { return d.getSchema().FormatKey(object) }

// parseKey is the inverse of formatKey.
func (d *driver) parseKey(key string) (fleet.Object, error) {
	object, err := d.getSchema().ParseKey(key)
	if err != nil {
		return object, fmt.Errorf("%w: %w", errViolation, err)
	}
	return object, nil
}

func (d *driver) findShard(key string) uint32 {
	return keyspace.FindShard(key, uint32(len(d.layout.Shards)))
}

// formatInitialDepotKey returns the key of the depot to which object belongs when it is loaded.
func (d *driver) formatInitialDepotKey(object fleet.Object) string {
	return d.formatKey(fleet.Object{Kind: fleet.Depot, Index: object.Index % d.DataSet.Trucks % d.DataSet.Depots})
}

// newRef returns a reference to object, labelled with its kind.
func (d *driver) newRef(object fleet.Object) txn.Ref {
	return txn.Ref{Label: object.Kind.String(), Key: d.formatKey(object)}
}

func (d *driver) isLinked(shipment int64) bool { return d.getSchema().IsLinked(shipment) }

func (d *driver) listInitialRefs(object fleet.Object) (refs []txn.Ref) {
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
