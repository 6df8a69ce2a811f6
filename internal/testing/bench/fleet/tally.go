package fleet

import (
	"errors"
	"fmt"
)

// Tally accumulates the invariants of a fleet in constant memory. The tallies of disjoint sets of
// objects can be merged, so several processes can share a check.
type Tally struct {
	ObjectCount int64 `json:"object_count"`
	// DepotCommits is the sum of the depots' fields.
	DepotCommits int64 `json:"depot_commits"`
	// WeightResidue is the sum, over all trucks, of a hash of the truck times the difference
	// between its field and the weights of the shipments that name it. It is 0 if all agree.
	WeightResidue uint64 `json:"weight_residue"`
	// ReferenceResidue is the same for the references between trucks and shipments.
	ReferenceResidue uint64 `json:"reference_residue"`
}

func hashTruck(truck int64) uint64 { return mixBits(^uint64(truck)) | 1 }

// AddObject counts object, whose field is given.
func (t *Tally) AddObject(object Object, field int64) {
	t.ObjectCount++
	switch object.Kind {
	case Depot:
		t.DepotCommits += field
	case Truck:
		t.WeightResidue += hashTruck(object.Index) * uint64(field)
	case Shipment:
		t.WeightResidue -= hashTruck(field) * uint64(GetWeight(object.Index))
	}
}

// AddReference counts a reference from a truck to a shipment or from a shipment to a truck. Each
// needs its reverse.
func (t *Tally) AddReference(from, to Object) {
	switch from.Kind {
	case Truck:
		t.ReferenceResidue += hashTruck(from.Index) * mixBits(uint64(to.Index))
	case Shipment:
		t.ReferenceResidue -= hashTruck(to.Index) * mixBits(uint64(from.Index))
	default:
	}
}

// Merge adds other to t.
func (t *Tally) Merge(other Tally) {
	t.ObjectCount += other.ObjectCount
	t.DepotCommits += other.DepotCommits
	t.WeightResidue += other.WeightResidue
	t.ReferenceResidue += other.ReferenceResidue
}

// Verify checks that t covers all of f and that every shipment is on exactly one truck.
func (t Tally) Verify(f Fleet) error {
	switch {
	case t.ObjectCount != f.CountObjects():
		return fmt.Errorf("found %d objects, expected %d", t.ObjectCount, f.CountObjects())
	case t.WeightResidue != 0:
		return errors.New("the trucks' weights differ from the weights of the shipments that name them")
	case t.ReferenceResidue != 0:
		return errors.New("the references from trucks to shipments differ from those from shipments to trucks")
	}
	return nil
}

// VerifyCommitCount checks that the stored number of commits is the acknowledged number, plus at
// most the number whose outcome is unknown.
func VerifyCommitCount(stored, acknowledged, unknown int64) error {
	if stored < acknowledged || stored > acknowledged+unknown {
		return fmt.Errorf("the store holds %d commits, but %d were acknowledged and %d have an unknown outcome", stored, acknowledged, unknown)
	}
	return nil
}
