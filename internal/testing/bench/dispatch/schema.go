// Package dispatch has the transactions of the dispatch benchmarks. The same code runs in a client and, as a
// deployed function, on the servers.
package dispatch

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

// CounterName is the counter that Schema.UsesCounters adds to. An object's field is the sum of the number in
// its value and this counter.
const CounterName = "n"

// Schema describes how a fleet is stored and changed.
type Schema struct {
	fleet.Fleet
	KeyPrefix                string
	HasReferences, HasGroups bool
	// UsesCounters replaces the read-modify-write of trucks and depots by server-evaluated operations.
	UsesCounters bool
	// UsesJSON decodes and encodes each value that a reassignment changes, instead of editing its bytes.
	UsesJSON bool
}

// FormatKey returns a key such as "bench/truck/7".
func (s *Schema) FormatKey(object fleet.Object) string {
	var buffer [64]byte
	key := append(append(append(buffer[:0], s.KeyPrefix...), object.Kind.String()...), '/')
	return string(strconv.AppendInt(key, object.Index, 10))
}

func (s *Schema) formatDepotKey(depot int64) string {
	return s.FormatKey(fleet.Object{Kind: fleet.Depot, Index: depot})
}

// ParseKey is the inverse of FormatKey.
func (s *Schema) ParseKey(key string) (fleet.Object, error) {
	name, number, _ := strings.Cut(strings.TrimPrefix(key, s.KeyPrefix), "/")
	index, err := strconv.ParseInt(number, 10, 64)
	for kind := fleet.Depot; kind <= fleet.Shipment && err == nil; kind++ {
		if name == kind.String() {
			return fleet.Object{Kind: kind, Index: index}, nil
		}
	}
	return fleet.Object{}, fmt.Errorf("%q is not the key of a fleet object", key)
}

// DeclareGroup puts key into the group of its depot, if the fleet has groups.
func (s *Schema) DeclareGroup(tx *qgraph.Tx, key, depotKey string) error {
	if !s.HasGroups {
		return nil
	}
	return tx.SetGroup(key, depotKey)
}

// IsLinked reports whether a shipment and its truck refer to each other. In the full fleet only
// the first eight per truck do, so that a depot's traversal has the same size in every fleet.
func (s *Schema) IsLinked(shipment int64) bool {
	return s.HasReferences && shipment < s.Trucks*fleet.ShipmentsPerTruck
}
