package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/dispatch"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// The subsets of the reassignments, as bits in the order of listReassignSubsets.
const (
	subsetHot = 1 << iota
	subsetCold
	subsetAffected
	subsetUnaffected
)

// wideObjectCount is the number of objects that a wide transaction writes.
const wideObjectCount = 1000

func (d *driver) listReassignSubsets() []string {
	if d.faultTargets == nil {
		return []string{"hot", "cold"}
	}
	return []string{"hot", "cold", "affected", "unaffected"}
}

func (d *driver) getDistribution() fleet.Distribution {
	return fleet.Distribution{HotFraction: d.HotFraction, Uniform: d.HotUniform, HotPeriod: d.HotPeriod, SingleDepot: d.SingleDepot}
}

// reassignShipment runs one reassignment.
func (d *driver) reassignShipment(ctx context.Context, request generator.Request) generator.Outcome {
	choice := d.DataSet.ChooseReassignment(request.Random, d.getDistribution(), request.Elapsed)
	input := &dispatch.Request{
		Schema: *d.getSchema(), Kind: dispatch.ReassignShipment,
		Shipment: choice.Shipment, TruckOffset: choice.GetTruckOffset(), DepotPair: [2]int64{choice.Depot},
	}
	return d.measureReassignment(ctx, d.chooseClient(request), input, request.Random, choice.Hot)
}

// measureReassignment runs input, and assigns its outcome to the subsets.
func (d *driver) measureReassignment(
	ctx context.Context, client *qgraph.Client, input *dispatch.Request, random *rand.Rand, isHot bool,
) (outcome generator.Outcome) {
	isAffected := d.faultTargets != nil && d.faultTargets.isSessionServerOf(client)
	if d.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.Timeout)
		defer cancel()
	}
	if d.Call {
		outcome = d.measureCall(ctx, client, input)
	} else {
		var stats qgraph.Stats
		err := client.Update(ctx, func(tx *qgraph.Tx) error {
			return d.executeWithRoster(input, random, func() ([]int64, error) { return input.Execute(tx) })
		}, qgraph.WithStats(&stats))
		outcome = convertStats(&stats, err)
	}
	if outcome.Err != nil {
		outcome.Err = d.pending.addIfPending(outcome.Err)
	}
	if outcome.Subsets = subsetCold; isHot {
		outcome.Subsets = subsetHot
	}
	isOnFailedLeader := func(key string) bool { return key != "" && d.faultTargets.ledShards[d.findShard(key)] }
	if isAffected || (d.faultTargets != nil && slices.ContainsFunc(input.Keys[:], isOnFailedLeader)) {
		outcome.Subsets |= subsetAffected
	} else {
		outcome.Subsets |= subsetUnaffected
	}
	return outcome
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
			if err := d.getSchema().AddToField(tx, &truck, 0, time.Now()); err != nil {
				return err
			}
		}
		return nil
	})
}
