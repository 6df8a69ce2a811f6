package fleet

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// Roster is what dispatchers know of the trucks of each depot. It may be out of date, so a transaction
// checks it against the depot. It is safe for concurrent use.
type Roster struct {
	fleet  Fleet
	trucks []atomic.Pointer[[]int64] // by depot
}

// NewRoster returns the roster before any truck has changed its depot.
func (f Fleet) NewRoster() *Roster {
	roster := &Roster{fleet: f, trucks: make([]atomic.Pointer[[]int64], f.Depots)}
	for depot := range f.Depots {
		roster.SetTrucks(depot, slices.Collect(f.ListTrucks(depot)))
	}
	return roster
}

// SetTrucks replaces the trucks of depot, which must be at least two.
func (r *Roster) SetTrucks(depot int64, trucks []int64) { r.trucks[depot].Store(&trucks) }

// CountTrucks returns the number of trucks of depot.
func (r *Roster) CountTrucks(depot int64) int { return len(*r.trucks[depot].Load()) }

// ChooseOtherDepot draws a depot other than depot.
func (f Fleet) ChooseOtherDepot(random *rand.Rand, depot int64) int64 {
	return (depot + 1 + random.Int64N(f.Depots-1)) % f.Depots
}

// ChooseTrucks draws two different trucks. Each belongs to its element of depots, which may be equal.
func (r *Roster) ChooseTrucks(random *rand.Rand, depots [2]int64) (chosen [2]int64) {
	trucks := *r.trucks[depots[0]].Load()
	chosen[0] = trucks[random.IntN(len(trucks))]
	trucks = *r.trucks[depots[1]].Load()
	for chosen[1] = chosen[0]; chosen[1] == chosen[0]; {
		chosen[1] = trucks[random.IntN(len(trucks))]
	}
	return chosen
}
