package fleet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// HotDepotCount is the size of the hot set.
const HotDepotCount = 50

// hotSetStep is the number of depots that enter the hot set, at its top ranks, in each period.
const hotSetStep = 10

// zipfThresholds is the cumulative distribution of Zipf(1.0) over the hot set. rand.Zipf requires
// an exponent above 1.
var zipfThresholds = func() []float64 {
	thresholds, sum := make([]float64, HotDepotCount), 0.0
	for rank := range thresholds {
		sum += 1 / float64(rank+1)
		thresholds[rank] = sum
	}
	for rank := range thresholds {
		thresholds[rank] /= sum
	}
	return thresholds
}()

// Distribution says how reassignments choose their depot.
type Distribution struct {
	// HotFraction of the reassignments choose from the hot set by Zipf(1.0); the others choose
	// uniformly from the remaining depots.
	HotFraction float64
	// Uniform replaces Zipf(1.0), whose first rank has 22% of the choices, by 2% for each hot depot.
	Uniform bool
	// HotPeriod is the time between two moves of the hot set. Zero: it never moves.
	HotPeriod time.Duration
	// SingleDepot makes every reassignment choose depot 0.
	SingleDepot bool
}

// DefaultDistribution is that of the reassign workload.
var DefaultDistribution = Distribution{HotFraction: 0.05, HotPeriod: 10 * time.Second}

// Reassignment is the input of one transaction.
type Reassignment struct {
	Shipment, Depot int64
	// Hot reports whether Depot is in the hot set.
	Hot bool

	// truckOffset, in [1, Trucks), separates the new truck from the old one.
	truckOffset int64
}

// NewReassignment returns the input for which GetTruckOffset returns truckOffset.
func NewReassignment(shipment, depot, truckOffset int64) Reassignment {
	return Reassignment{Shipment: shipment, Depot: depot, truckOffset: truckOffset}
}

// ChooseReassignment draws the input of a transaction that arrives elapsed after the run's start.
func (f Fleet) ChooseReassignment(random *rand.Rand, distribution Distribution, elapsed time.Duration) Reassignment {
	choice := Reassignment{Shipment: random.Int64N(f.Shipments), truckOffset: 1 + random.Int64N(f.Trucks-1)}
	if distribution.SingleDepot {
		choice.Hot = true
		return choice
	}
	rank := HotDepotCount + random.Int64N(f.Depots-HotDepotCount)
	if random.Float64() < distribution.HotFraction {
		hotRank, _ := slices.BinarySearch(zipfThresholds, random.Float64())
		if distribution.Uniform {
			hotRank = random.IntN(HotDepotCount)
		}
		rank, choice.Hot = int64(hotRank), true
	}
	var shift int64
	if distribution.HotPeriod > 0 {
		shift = int64(elapsed/distribution.HotPeriod) * hotSetStep % f.Depots
	}
	choice.Depot = (rank - shift + f.Depots) % f.Depots
	return choice
}

// The positions of the four objects of a reassignment in the arrays of ListObjects and Apply.
const (
	ShipmentIndex = iota
	OldTruckIndex
	NewTruckIndex
	DepotIndex
)

// GetTruckOffset returns the number that is added to the old truck's index, modulo Trucks, to get
// the new truck's. It lets a driver find both trucks in one query.
func (r Reassignment) GetTruckOffset() int64 { return r.truckOffset }

// ListObjects returns the four objects that r writes, given the value of its shipment.
func (f Fleet) ListObjects(r Reassignment, shipmentValue []byte) ([4]Object, error) {
	truck, err := ParseField(shipmentValue)
	if err != nil {
		return [4]Object{}, fmt.Errorf("shipment %d: %w", r.Shipment, err)
	}
	return [4]Object{{Shipment, r.Shipment}, {Truck, truck}, {Truck, (truck + r.truckOffset) % f.Trucks}, {Depot, r.Depot}}, nil
}

// ListDeltas returns what a reassignment adds to the field of each of its objects.
func ListDeltas(objects [4]Object) [4]int64 {
	weight := GetWeight(objects[ShipmentIndex].Index)
	return [4]int64{objects[NewTruckIndex].Index - objects[OldTruckIndex].Index, -weight, weight, 1}
}

// Apply changes the values of objects in place to those after the reassignment, and returns them.
func Apply(objects [4]Object, values [4][]byte) ([4][]byte, error) {
	now := time.Now()
	for index, delta := range ListDeltas(objects) {
		field, err := ParseField(values[index])
		if err != nil {
			return values, fmt.Errorf("%s: %w", objects[index], err)
		}
		values[index] = EditValue(values[index], field+delta, now)
	}
	return values, nil
}
