package bench

import (
	"context"
	"math/rand/v2"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench/dispatch"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// reassignInRegion runs one transaction of the regional workload: a reassignment or, rarely, a truck's
// change of depot. Both add one commit to the chosen depot.
func (d *driver) reassignInRegion(ctx context.Context, request generator.Request) generator.Outcome {
	choice := d.DataSet.ChooseReassignment(request.Random, d.getDistribution(), request.Elapsed)
	client, depot := d.chooseClient(request), choice.Depot
	if d.Dispatchers {
		client, depot = d.watchers.chooseDispatcher(request.Random, depot, choice.Hot)
	}
	input := &dispatch.Request{Schema: *d.getSchema(), Kind: dispatch.MoveBetweenTrucks, DepotPair: [2]int64{depot, depot}}
	if request.Random.Float64() < d.TransferFraction {
		input.DepotPair[1] = d.DataSet.ChooseOtherDepot(request.Random, depot)
	}
	d.chooseTrucks(request.Random, input)
	if request.Random.Float64() < d.TruckTransferFraction {
		input.Kind, input.DepotPair[1] = dispatch.TransferTruck, d.DataSet.ChooseOtherDepot(request.Random, depot)
	}
	return d.measureReassignment(ctx, client, input, request.Random, choice.Hot)
}

func (d *driver) chooseTrucks(random *rand.Rand, input *dispatch.Request) {
	input.TruckPair = d.roster.ChooseTrucks(random, input.DepotPair)
	input.RosterLength = int64(d.roster.CountTrucks(input.DepotPair[0]))
}

// executeWithRoster calls execute, and again with other trucks for as long as that corrects the roster.
func (d *driver) executeWithRoster(input *dispatch.Request, random *rand.Rand, execute func() ([]int64, error)) error {
	for {
		currentTrucks, err := execute()
		if err != nil || len(currentTrucks) == 0 {
			return err
		}
		d.roster.SetTrucks(input.DepotPair[0], currentTrucks)
		otherTruck := input.TruckPair[1]
		if d.chooseTrucks(random, input); input.DepotPair[0] != input.DepotPair[1] {
			input.TruckPair[1] = otherTruck // as in the deployed function: the other depot's roster has not changed
		}
	}
}
